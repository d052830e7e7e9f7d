# Splitting a shard

Kestrel could not get more shards without stopping its writers. A split had to pause for under 50 ms with five million keys, lose no put, and cost nothing while unused.
[The rules](../docs/internals/splits.md) differ from our first design in five places. The options here were reasoned about, and only the chosen ones were built.

## What changed from the first design

| First design | Now | Why |
|---|---|---|
| A parent's snapshot carries the child's, for a follower that missed the entry | The drain reaches **every voter**, so each can bear the child from its own log | Two snapshots that install together would join transfers, memory limits and two shards' locks. Starting that follower's child empty is no answer: with no failed disk, the child could be left on one. |
| A split is never cancelled | The parent's log may **decline** it | It needs every voter, and pins the shard. A dead voter would block its own repair. |
| The child serves from its birth | The child serves once the placement **lists** it | A recovery then never has to settle a split. An unlisted child has no writes of its own, and is just a part of its parent's seed. The price: if the meta group fails in that moment, half a shard waits for it. |
| Two rules order checkpoints and deletions, in both directions | **One write** has the parent's mark and the child's birth | A replay never bears again, so a child can be deleted at any time. Only the parent waits. |
| The parent goes on in its term | The entry **ends the term** | Watches, blocked pops, caches and cursors already handle that. It costs the parent two more round trips, which the child needs anyway. |

## Dividing the table

Segments change hands whole. The trouble was the table's totals, which only a walk over every record could divide exactly.

| Total | Choice |
|---|---|
| Keys with an expiry | Each segment counts its own, in what was padding. A put pays one branch, and stores only if the count changes. |
| Bytes of records in pages | A count in each segment would be written by every put that changes a size. So the halves take the cells' bytes instead. That overstated memory by 20 KB in 744 MB, with values of two sizes. |

Dividing five million keys of 100 bytes took 3.7 to 4.6 ms in four runs, with or without a snapshot that shared them.

## The pause

Three nodes shared four cores and one disk, with a round trip of 6 ms, in the optimised development build. One shard had five million keys, and no other load. Two connections each sent `INCR` to one half. The figures are their longest waits.

| Run | Parent's half | Child's half |
|---|---|---|
| 15 s after loading | 34 ms | 39 ms |
| The same | 37 ms | 54 ms |
| The same | 70 ms | 86 ms |
| 10 s after loading | 342 ms | 353 ms |

No put failed or was lost. **The goal of 50 ms is met only at best.** Eight splits of 0.6 to 2.5 million keys took 33 to 66 ms in six cases, and 140 and 325 ms in the two that followed the worst run.
The pause is four round trips, each with a flush, and the first waits for the slowest voter. We suspect slow flushes in the worst runs, and have not shown it.

## What the checks found

The model has 6,368 states, and breaks without any one of nine rules. It was written after the code, from the same reasoning, and found nothing new. The simulator found four bugs:

- A wiped node counted as ready while its unlisted child still lacked data. A second wipe then stopped the child.
- A node could not adopt a refounded cluster with another number of shards, and `edkv recover` panicked when it described such a node.
- A recovery dropped a child's origin, so its parent seemed to lack half its keys.

Reading found the worst one. The layout of `5e345bc4` numbered the meta group after the last shard, and a start renamed whatever had that number. So a crash during a split would have put the child in the meta group's place.
The simulator had opened logs without that step, and now takes it.

Five of twelve seeded bugs escaped 32 random seeds. Eight aimed trials now catch each within seconds.
Several only use up a loss that the shard can survive, which no client sees until a second fault. So the simulator checks directly that a child lacks data only on a failed disk.
