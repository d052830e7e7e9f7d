# What a put costs after its reply

2027-01-08

**The aim** was to halve everything that follows a put's reply. **We took off a twentieth to a tenth,** and removed three cliffs: the first three changes below.

The machine and its disk were shared, and one binary gave 1,900 to 3,500 ns a put within ten minutes. So most figures are shares of one node's CPU, each from one profile of 3 s.
There are three nodes of one core, 4,000,000 keys, values of 100 bytes and pipelines of 32. A hundredth is about 19 ns a put, over the three nodes.

## The budget

| Stage | Before, % | What it does | The minimal store |
|---|---|---|---|
| Applying | 25 | About 500 instructions and 11 cache lines in five allocations, on each follower | 4 lines in two |
| The log thread | 10 | Two checksums and a copy. 110 to 380 flushes a second, each of which sleeps at least three times | A copy, and one system call |
| Rounds | 8 | 109,000 instructions for each shard and round, in twelve visits | One frame |
| Peers' sockets | 5 | Two copies in the kernel for each follower | The same |
| Checkpoints | 6 | Half a byte for each byte of log | None |
| Packets | 5 | A copy and a checksum at each end, for each follower | About the same |
| Validating | 2 | Decodes each change once more | None |
| Settling the undo | 0.5 | | None |

One core reads cold memory at about 13 GB a second, so each pass over a put's bytes takes 10 ns, whatever the pass does. Only leaving out a pass gains anything.

## What was changed

| Change | Its own gain |
|---|---|
| A batch that is finished before the next is no queue | Four turns each: 1,429 to 1,525 thousand puts a second before, and 1,505 to 1,662 after. In six later turns each, on a worse disk, none |
| A full batch hurries no flush | A hot shard's leader flushes 155 times a second, against 340 |
| Packets share their runs, and leave by `writev` | About 1%. Once packets passed 512 KiB their buffers were regrown in each round, which took 6% more in one profile |
| The log sums, copies and seals 8 KiB at a time, and writes up to 2 MiB | About 1% |
| Tight loops over a run's table and its changes | About 1% |
| A segment's holes are searched in three steps of five | A follower's put of changing size takes 2.0 to 2.6 times a plain one, against 2.5 to 3.2 |
| A follower fetches one line of the list of blocks for a move | That put takes 343, 424, 446 and 489 ns, against 443, 456, 517 and 537 |

[An earlier page](960-clients-first-workers-last.md#what-is-left) left the first row untested beside syncs. These are three turns of 1 s, beside 3,000 syncs a second and a quiet client, with no delay between zones.

| Lag that is no queue | Thousand puts a second | Sync p99, ms | The quiet client's put p99, ms |
|---|---|---|---|
| None, as before | 1,044, 1,141, 1,290 | 11.7, 13.8, 17.0 | 3.5, 2.5, 1.8 |
| 5 ms | 1,157, 1,209, 1,467 | 12.5, 11.4, 11.4 | 2.0, 1.9, 3.0 |
| **10 ms** | 1,311, 1,220, 1,312 | 17.6, 11.7, 10.4 | 2.2, 1.9, 1.9 |
| All of it | 1,336, 1,375, 1,187 | 12.5, 28.6, 10.6 | 2.7, 2.2, 1.8 |

The overload simulator has the same rule, and its tests passed unchanged. A follower that is short of processor may now be 10 ms further behind before writers wait for it.

## What lost

All were throwaway switches.

- **Followers that apply in larger batches.** With 32, 256, 2,048 and 8,192 puts for each shard, a put took 164-197, 174-180, 153-156 and 158-176 ns. We had expected a third. A tenth is not worth a later failover.
- **Decoding the next batch while this one's memory arrives.** A put took 135 to 164 ns, against 136 to 155. The waits between the steps looked like latency, and are probably bandwidth.
- **Rounds every 20 ms on a full core,** with half of the shards in each batch, saved about 1% and would double the puts at risk.
- **One flush for each batch** halved the flushes, and gained nothing that we could measure.
- **A longer beat.** At 300,000 requests and 3,000 syncs a second, beats of 2, 2.5 and 5 ms took 1.80, 1.74 and 1.62 cores, and sync p99 was 8.1, 9.0 and 12.5 ms (medians of three). Real zones add 4 to 8 ms, and a million puts a second are at the budget already.

## What is left

- **Fewer checkpoints in a flood** were not built. A log of four times the data would save 3% and a sixth of the disk's writes. It would take 5.5 times the data on disk instead of 3.5, and twice as long to replay.
- **A round is still flat.** Copying takes 9% of its instructions, prefetching 11%, and no other function 5%.
- **A run is often copied when it is sealed,** under the leader's lock, because its buffer was sized by the round before. That is 0.3% on one core.
- **The disk is near.** Three nodes at 1.5 million puts a second write about 850 MB a second. Here they shared one disk with other work, and its flushes sometimes took 100 ms for many seconds.
