# A second reading of the last fixes

2027-01-10

The fixes that second readers had made were read by nobody else. Another second reader read them, and the move of the backup's loop into `edkv-copy`.

## A receipt of a key that lacks its prefix

[2665](2665-a-second-reading-of-marks-and-scans.md) left this without a test. A program sends `ED.GET trip`, puts `app:trip` through its library, and syncs `trip` from the get's receipt. The sync succeeds although the put is lost.

A program that follows the guide cannot meet it. It adds the prefix to its sync, and then gets `ERR` for the other shard's receipt. The recipes' `call` adds the prefix to every `ED.` command, and our clients have no prefix.
But the guide named only marks and syncs, and said that a forgotten prefix never confirms the wrong shard. That was false.

| Option | Why |
|---|---|
| Demand `WHOLE` in `ED.GET` and `ED.SET`, or in a sync from their receipts | It breaks the first example of the reference, `ED.SET` and then `ED.SYNC`, which is right even without the prefix |
| Refuse the sync if its connection has put a key that ends in the sync's key | It guesses, and with a cluster library the put takes another connection |
| **Say so in the guide, with a test that is expected to fail** | The node sees only a valid get and a valid sync |

## The changelog stood twice

`CHANGELOG.md` is merged by union. A commit that added one line beside a rewritten list brought the whole old list back, with certificates under "Lost data". No test noticed. The old lines are removed.

## Changed tests

| Change | Verdict |
|---|---|
| The simulator allows a late expiry beside wild clocks | The old check asked for more than the promises do: they cover bad clocks on a minority. The new one is wider than its subject line. It also excuses one wild follower while the other is down, which the reference documents for one wrong clock. It has no bound, and a clock that only ran fast counts too. Early expiry, and every seed without a wild clock, are checked as before. The cause of that seed is still inferred, and not traced |
| `xtask/tests/known_issues.rs` | As strict. The marked and the listed tests must still be the same set, and each row must now also name an entry that exists. Nothing checks that an entry has a test, as before |
| The strangers' checksums, the thousand failovers, the budgets of go-redis, the decision table, the death notice's welcome | Stricter, or they follow a documented change of the reply |
| `redis-cli`'s mark | It follows the refusal of a bare mark, and checks that too |
| The simulator's `backups` | The same check, and the same draws. Requests for points arrive at once only after healing, when that target takes no more |

## Read in vain

| Code | Why it holds |
|---|---|
| The order of a family's forwarded commands | A request waits only for requests that are on a line, so two lanes cannot wait for each other. A placement that lacks the child gives one lane for both halves |
| A pipeline's budget | It restarts from the last yield, and only once a reply has left. The library's timer started later |
| The last two stalls | Input can now seem younger than it is only if a whole pass has not read it |
| The import's marker | A lost marker, or a repeated removal, fails the key and never passes a part |
| `edkv-copy` | The position advances only after the sink has the writes. An append that is cancelled leaves the spool's length as it was. Any failed read ends the stream, and a split fails every shard |
| One format for backups and seeds | The variants keep their order, and a tuple is encoded as the two fields were. All four samples of stored data open, and the tests of backups pass |

No new fault was tried on `edkv-copy` beyond those of its existing tests.
