# A second reading of writes with ids

2027-01-10

A second reader took `ED.ONCE`, its use by our clients and the recipes, late durable jobs, and the changes to replica addresses.

## Found and fixed

Each has a test that failed first.

| Symptom | Cause | Fix |
|---|---|---|
| On a healthy leader, a durable write that never arrived got `Lost`, with the words for a restore. That fails its scope for good | The question names the client's last receipt. One that had not committed counted as never issued | A receipt of the present epoch counts as committed, since only its epoch matters |
| A plain `BLPOP` of a key that is not durable lost its job in a stall, if the push had an id | The pushed key is hidden, so the pop waits for durability. The rule for late jobs knew only durable keys | A hidden key counts as one that may wait |
| A user who may only read could store replies for a week, with `MULTI`, `ED.ONCE`, `GET`, `EXEC` | Only the short form demanded a write | So does a transaction |

## Checked in vain

- Six workers added to fares in both forms, pushed and popped with ids, repeated old ids, and gave up on replies after as little as 10 ms. Readers watched the fares, and four Python clients made durable claims.
  Two runs, one before the fixes and one after, had 59 faults: kills, kills of every node, partitions, pauses, restarts and 10 splits.
  In 27,000 rounds no reply was wrong, and no fare went back. Of 53,650 claims, 25 got `Lost` and were absent, and none got `Unknown`.
- A promoted standby has the ids of its first copy and of later writes. That is now a test.
- The short torture scenarios `kill`, `sigterm`, `sick-leader` and `split` pass. So do the tests of the clients, and those of the recipes' pops.
- Five of the six mutants of ids were tried against the store's tests, and each fails one. The sixth is not in the store. All but `child-without-ids` were tried against an end-to-end test, and fail it too.

## Changed tests

| Test | Verdict |
|---|---|
| A recipe's pop that is too large | Its sizes rose with the documented limit. It no longer says which of two limits is met, and still demands that every job stays |
| The wait for a recipe's pop | It now looks at `write_ids`, since a read of the queue is withheld. As strict |
| A user without `SET` may not pop | Reversed, as the manual now says |
| `ED.CLIENT`'s reply, tracking on a replica address | They follow documented changes |
| The late pop of redis-py, and redis-cli's mark | Stricter |

## Open, and only reasoned

- `Lost` can still be said of a write that never arrived: if the client has no receipt of a shard that was once cut, or only one from before a split. The write is absent in either case.
- Every increment of a checkpoint holds all ids. At thousands of ids a second and the default lifetime, that is most of its size.
- A pop's id holds the job, so a full node lets recipes drain only a 64th of a shard in 10 minutes. Plain pops are not limited.
