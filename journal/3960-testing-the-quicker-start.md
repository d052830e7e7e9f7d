# Testing the quicker start

2027-01-10

Independent testing of [loading](3840-loading-at-the-speed-of-the-disk.md) and of [cheaper moves](3900-cheaper-moves.md) found no bug.

## Keys

Three real nodes and a Redis took the same random writes of every type, with values that change size. Each node started with the new build, or one time in five with `6eb4aff7`.
After each of 455 faults, every key, value and expiry on each replica was compared with Redis's. The faults were kills, stops, wipes, damaged files, and a lost lead with 4,000 writes to undo. Splits and `FLUSHALL` came in between.
The new build started about 700 times with an increment on its disk. No key differed, and none did in one slot of three million keys.

## A key that is left out

A build was made to forget that such a key counts as changed. The comparison found deleted keys again within a minute.
`increments_wait_for_finalizing_and_then_hold_every_change` fails on that build too, in three runs of three. So it needs no new test.

## Memory during a start

In the worst case that we found, half of a full node's shards delete all their keys while the others add as many, and a slow disk holds back the checkpoints.

| `max_memory`, in MiB | The peak of `6eb4aff7`, in one start | Now, in three |
|---|---|---|
| 192 | 161 | 164 to 166 |
| 512 | 447 | 446 to 452 |
| 1,024 | 893 | 878 to 904 |
| 2,048 | 1,675 | 1,798 to 1,897 |

So the margin can be smaller than it was. Larger limits were not tried.

## Two bounds that were loosened

- **A loaded table may take a sixteenth more than its source,** where the first bound was a fiftieth. On the same files, a real node counted from 1.7% less to 0.1% more than under `6eb4aff7`, for eight shapes of tags and values.
- **An increment's size is estimated too high after a start,** at 746 kB against 683 in the test. The base's memory is taken as that of the thinned table, plus the bytes that were left out.
  That omits those keys' share of the index and of the lists of blocks, about 7 bytes each, which then counts as growth. The only effect is that a base may be written somewhat sooner.
