# Fetching keys side by side

2027-01-04

With 4,000,000 keys, three nodes carried about 400,000 puts a second, and the target is 1,500,000. A profile at that load
showed little kernel and little computing. The top lines were all the first touch of something: a leaf's place, an
`Arc`'s count, the key in a record, the allocator's next free block. A miss takes about 300 ns on these virtual machines,
one put had five or more in a row, and it is applied three times and then copied into three checkpoints.

All runs below are of 4,000,000 uneven keys with no gets, on 32 cores that also held the load and the relay. Each is a
**single run** of 6 to 15 s. Machines differed from one group of runs to the next, so compare only within a table.
[A later page](113-earlier-figures.md#the-figures-of-0a9bd3e) has repeated runs of the outcome.

## Options

- **Followers apply only when they must.** It saves two thirds of the work, but a new leader would have to build its
  table before serving. Not built.
- **Records in append-only blocks**, with no allocation or count for each. This avoids the problem, and is what we would
  do next. It needs a cleaner, half as much memory again or more, and a log of other entries than `Arc<[u8]>`. Not built.
- **Overlap the misses.** One key's cannot overlap, but a follower knows a whole batch of entries, and a session a whole
  pipeline of requests. Built: [`prefetch.rs`](../crates/edkv-store/src/table/prefetch.rs).
- **Make misses cheaper**, with huge pages, or **rarer**, with an allocator that reuses the block freed last. Both tried.

At 500,000 puts a second, without polling:

| | Put p99, ms | Cores | Of which lanes | Resident, MiB |
|---|---|---|---|---|
| Before (`b0cd7ca`); the host stole 0.8 cores | 2.08 | 12.9 | | 3,594 |
| Prefetching in two steps, branches of four (`ee8db00`) | 1.38 | 12.8 | 4.9 | 3,323 |
| That with huge pages, never given back | 0.99 | 11.5 | 4.0 | 3,533 |
| That with jemalloc instead | 1.10 | 12.3 | 4.3 | 3,367 |
| jemalloc with huge pages | 0.90 | 11.4 | 3.8 | 3,500 |

So the first attempt **saved no CPU**. The time had only moved to the walk that finds what to prefetch. We had given
branches four children instead of sixteen so that they would all stay in the cache, and they did not: three nodes and the
load share it. `b7226d2` went back to sixteen, and asks for one *level* at a time for all the keys. With the load generator
[made lighter](033-feeding-ten-times-the-load.md) too, the nodes then carried 1,000,000 puts a second on 14 to 15 cores, and
kept up with 1,500,000 on 18 to 19, though only with hundreds of milliseconds of queue.

Three smaller things followed from later profiles: the counts of a run of entries are asked for before it is cloned or
dropped (`f8421f2`); a leader frees what a commit displaced after letting go of the lock (`a2c74bf`); and a checkpoint
reads records in place instead of cloning each.

jemalloc was not taken. At 1,000,000 puts a second and more its nodes held 3.9 to 4.6 GB, and the cold blocks were still
there, since a leader allocates on one thread and frees on another. [Huge pages](026-huge-pages.md) stay off: a tenth less CPU
is not worth a stall of 8 ms for every 10,000 new keys.

## The allocator was giving memory back on client threads

At 1,000,000 puts a second some runs had a put p99 of 80 to 660 ms, and we blamed the disk. Timing every turn, round and
flush showed that no flush was that slow. The next run, with mimalloc told never to give memory back, had a p99 of 1.7 ms.
That is one pair, and the first of it was also the first on its machine. But a restart had shown
[the same cause](036-where-a-pause-goes.md) under `strace`. Never giving memory back cost 60 to 160 MiB at Kestrel's load, so
`afe372c` does it every ten seconds, from a thread of its own.

## Then the disk

A million puts a second are 560 MB/s of log on three nodes, and there were as many bytes of checkpoints. They share a
disk that overwrites 1.7 GB/s and extends files at 0.9. With the data in memory instead, the same run had a put p99 of
0.79 ms and a sync p99 of 16 ms, against 1.7 and 26.

- The log may now grow to **twice** the checkpoints (`cf57744`), which halves their writing. Three and six times were no
  better in short runs, because the log was then still growing into new files, and they lengthen a restart.
- Checkpoints are **written over old ones** (`7935ecb`), as segments already were. Before, slow flushes of the log
  coincided with deletions of 10 to 27 ms. In the first run after, no flush took 10 ms.

## A wrong guess about lanes

Sync p99 then stayed at 50 to 190 ms with no slow flush, and "eight lanes" did not help. Our switch had only raised the
ceiling, and the benchmark's nodes were getting two, both saturated. The scheduler's accounts showed it at once, and we
should have looked there first. A lane for every client thread (`914a81c`) took 7.6 cores where two a node had taken 5.8,
on different machines; `4783a8e` settled on half as many, up to six. [Lanes that size themselves](046-lanes-that-size-themselves.md) would be better than either.

## Also tried, and dropped

Spinning for some tens of microseconds on a shard's lock before sleeping. At 1,500,000 puts a second the spinning took 1.3
cores, and no run showed a gain. At a lower load [it did](048-where-the-tail-came-from.md#threads-slept-on-locks), and it came back.
