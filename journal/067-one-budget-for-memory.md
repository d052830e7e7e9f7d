# One budget for memory

2027-01-05

> **Superseded in part** by [Keeping to `max_memory`](095-keeping-to-max-memory.md): how the shares are enforced.

## The problem

`max_memory` counted a node's keys, and only a leader looked at it. Every buffer had a cap of its own, and nothing capped the number of buffers. With `max_memory = "256MiB"`, a
node peaked at 1,265 MiB under half-sent requests, at 2,518 under `EXPIRE` of large values, and at 855 in a restart.

## The options

- **A cap for each buffer.** That is what we had. The sum of the caps was gigabytes, and the next buffer would have been forgotten too.
- **Only the process's total,** as Redis's `maxmemory` has it. Nothing is forgotten, but the total names no offender: one client's unread replies would stop everybody's writes.
- **Shares charged by owner, checked by the total.** We built only this one, so the other two have no figures beyond the old code's.

Connections and replicas are charged for what they hold. Two totals catch the rest. The allocator counts the heap, in each thread, and adds to the shared figure every 128 KiB. If the heap is too
large then windows shrink, backups are dropped, and a large shard whose snapshot is being read holds its writes. The kernel's count of resident pages says when to give memory back, and what cannot
be given back comes out of the keys' share. [docs/sizing.md](../docs/operations/sizing.md#memory) has the rules.

Some choices within that:

- **A reply asks before it grows.** Charging after each poll is too late: a thread would build a reply for each of a hundred connections before the first that was evicted ran again. So the
  `Writer` asks, and it alone has the limit of 256 MiB, which the store and `KEYS` each had and `CLIENT GETNAME` in a `MULTI` had not.
- **Greed is bytes times time without progress.** By bytes alone, three thousand stalled requests of 100 KB would each outrank an honest one of 1 MB.
- **A follower drops entries; it does not stop reading.** The same connection carries the answers for the shards that its node leads, and a leader with a slow disk needs those to hand over.
- **Keys get five eighths.** At a half, 32 MiB would not hold sixteen values of 1 MiB.
- **The registry has no budget,** or a full cluster could not raise `max_memory`.

## Measured

Three nodes on one machine, in the dev build, with data in memory and flushes slowed on purpose. The machine was busy, with a load average of 30 to 65 on 32 cores. Before each attack the keys were
filled until `OOM`, with values just over a power of two, which the allocator rounds up most. A bystander wrote and read 20 KB every 10 ms. Figures are the highest peak of any node, in MiB, from one
to three runs.

| Attack | Before, at 256 | At 256 | At 1,024 | At 64 (budget 100) |
|---|---|---|---|---|
| 200 half-sent requests of 4 MB | 1,265 | 261-302 | 1,003 | 106 |
| 3,000 half-sent requests of 100 KB | | 289-308 | | |
| 300 connections that leave replies of 4 MB unread | | 277-293 | 1,014 | 114 |
| Open transactions; names; `KEYS`; replies behind syncs | | 249-286 | | |
| 15,000 idle connections | | 253 | | |
| Overwrites of 1 MiB in 64 shards, flushes of 100 ms | 1,218 | 264 | 859 | |
| Overwrites of 256 KiB in 1,024 shards, the same | | 288 | | 106 |
| `EXPIRE` of values of 4 MB, the same | 2,518 | 242 | | |
| One follower's flushes take 300 ms | | 292 | 1,011 | 117 |
| The same, with twelve threads and not two | | 356 | | |
| One follower is paused, and then caught up | | 316 | 1,002 | 127 |
| One shard only, and a follower that is sent its snapshot | | 313-334 | | 108-122 |
| Nine keys in ten deleted, and refilled with larger values | | 230 | | |
| A restart | 855 | 200-207 | 673 | |

The old code held more keys, 256 MiB and not 160. So a full node under attack passes a small budget by a quarter or more, and we say so. Memory that was freed stays resident until the monitor next
looks, and an evicted connection frees nothing until its thread runs it.

Against greedy connections the bystander lost no connection, and had two writes refused in some thousands. Under heavy overwrites with slow disks it met `TRYAGAIN`: in up to 30% of its writes at 256 MiB or more,
against 3% before, and in up to 70% with one shard or at 64 MiB.

**Whom a snapshot holds up** is a trade of memory against writes. We tried three rules, with 64 shards, twelve threads, a full node of 256 MiB and one follower's disk hung:

| A shard whose snapshot is being read holds its writes | Peak | The bystander's writes that were refused |
|---|---|---|
| as soon as the heap passes its shares (`75491df`) | 297 | 38 of 45 |
| once the heap passes them by a third of the overhead (not committed alone) | 281-298 | 33 of 90 |
| the same, and only if the shard is over 1/16 of `max_memory` | 337-346 | 0 of 1,221 |

We took the last: one sick follower should not stop a healthy majority. With a few large shards it still slows the leader to the pace of the transfer.

**The put path.** `EDKV_LINGER=0s edkv bench --start --rtt 0ms --lease 2s --threads 1 --gets 0 --syncs 0 --duration 6s --warm-up 1s`, in release builds. In four turns each, all three nodes took
12.2-13.0 µs of processor for a put before, and 12.7-14.2 after. Those runs saw different loads, so we also ran the two side by side under `perf record`: the client thread took 2% more samples, and the
replication workers 2-3% more. The machine has no counter of instructions. Latency was not measured on a quiet machine.

## Wrong guesses

- **That the allocator's rounding was an eighth.** It is a quarter for a value of 64 KiB and a header. Counting the bytes asked for (`ec14d88`), the rounding looked like fragmentation, and the keys' share
  swung between 106 and 160 MiB under load. Counting whole blocks (`75491df`), it stayed at 155 or more. The keys themselves are still counted with an eighth.
- **That a lower cap on a peer's queue was harmless.** Four parts of a snapshot can take 16 MiB, and a dropped part is never sent again. Entries are bounded by the windows anyway, so only a link that is stuck is cut short.
- **That a client that reads nothing costs only the node.** The kernel took megabytes of replies for each, which is probably why, with 2,000 of them, a new connection got no answer in five seconds. `TCP_NOTSENT_LOWAT` now bounds that. We ran it again with only 1,000.

## Not done

A follower keeps its old keys while a snapshot arrives. To drop them it would have to be able to load them again, if the transfer failed and a later leader caught it up from the log. Moves are planned without
regard to memory. The simulator gives its replicas no budget, so holding and dropping for want of memory are tested only by scripts and real processes. Once, by a patch that was not kept, we gave every replica a tight
budget for a third of the time: 3,000 seeds of the node simulator broke no rule.
