# Any command, the feed and asyncio in our clients

2027-01-05

A dispatch service needs sorted sets, claims and the feed, and a scope's sync had to cover all of them. There were four decisions. The first three
were made by reasoning about which answers are right, and nothing was timed for them.

## A receipt for any command

| Option | For | Against |
|---|---|---|
| Mark the shard, then send the command | Needs nothing new | Two round trips. The mark is older than the command, so a loss cannot tell whether the command survived. |
| A new command that wraps any other | One request | A server change, which a client could not use during an upgrade |
| `MULTI`, the command, `ED.MARK`, `EXEC` | One round trip, and the exact index | Four requests to parse. A node treats every `EXEC` as a write, so a read waits behind a refused or throttled write. |

We took the third. Commands that have an `ED.` form keep it.

Whether a call may be sent again used to follow from the shape of its reply. Now it is stated apart, and [the rule](002-what-a-client-may-send-again.md) is the same.
`command` is always a write, even for `HGET`. `query` is sent again, so it accepts only a list of commands, which a test compares with the node's table.
A flag by which the caller vouches for a read was the alternative, but one wrong flag would repeat an `INCR` in silence.

## The snapshot with which a feed begins

The reader could hand over each page of the scan, and then the replay. That needs little memory, but the consumer would see a fare twice, and an old
value after a new one. So the reader builds the shard in memory, replays into that copy, and hands over a state that is exact at one id. It holds four shards at most.

The plain recipe (scan, sync, replay, and start over on a `copy`) had two faults.

- **A shard with steady `RENAME`s would never finish.** Now only the target of a copy is read again, in a round that takes about one sync. Keys that were renamed to each other
  in every round still kept the reader waiting, until every read was [applied at its receipt's index](006-bugs-found.md#clients-a-snapshot-never-ended-while-a-key-was-renamed-back-and-forth).
- **An expiry could be wrong.** Removing a hash's last field deletes the key with its expiry, and the feed has no `del` for that. In the replay a scanned hash can be
  empty when the real one was not, and the reverse. So the expiry is read after the fields, with a receipt, and applied at that index of the replay.

The reader also starts over after any change of leader, and not only after a loss, so as not to rely on a scan's cursor across leaders.

## One connection for each shard

A blocked `XREAD` holds its connection. In Rust each feed has a router of its own, so no feed waits behind another feed or a sync, and no put behind a snapshot.
A silent leader is noticed as for any call, counting from the end of the `BLOCK` of 250 ms.

## asyncio

| Option | Against |
|---|---|
| Generate one client from the other | Two copies to read, and a build step |
| The blocking client hands each call to an event loop in another thread | Two thread switches for each call, and a loop that does not survive `fork` |
| Write the logic as coroutines, and run them without a loop for the blocking client | A few more frames for each call |

We took the third: the blocking runtime never suspends, so one `send` runs a coroutine to its end. Only that option was built.

These figures are from `clients/python/tests/measure.py` against `edkv dev` (64 shards), without hiredis, on a shared machine with a load of 100 on 32 cores.

| | Before | After |
|---|---|---|
| Blocking puts a second, three runs in turn | 12,073, 12,321, 12,339 | 9,536, 7,380, 9,953 |
| The same, later and on other cores | 4,695, 4,990, 5,275 | 4,289, 5,088, 5,614 |
| asyncio puts a second, from 1 task and from 1,000 | | 5,500 and 5,200 to 7,500 |
| A feed of an idle cluster, blocking and asyncio | | 12% and 6% of a core |
| A feed of 5,000 puts a second | | Keeps up, with 132% and 97% of a core |
| A feed of 50,000 puts a second | | **Falls behind:** 18,700 and 17,300 changes a second |

A blocking put took 2% to 28% more processor time than before in five of those pairs, and 64% more in one. A Python consumer of a busy cluster must be several processes, each with some of the shards.

## Checking it

Under random writes of every kind, through a crash that loses puts and a pause, each snapshot is compared with the state that the whole feed gives at the snapshot's id, and
that state with plain reads. One run checked 462 snapshots and 128,824 changes. Without the second round for copies, the test fails.
Nineteen bugs were seeded in the Python client. The scenarios caught eighteen, and the other, a stream routed by the wrong word, got a scenario of its own.
