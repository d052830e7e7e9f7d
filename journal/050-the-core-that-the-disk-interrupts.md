# The core that the disk interrupts

2027-01-04

Plain connections missed their targets, and [where we had looked](048-where-the-tail-came-from.md) a generator had fallen behind. With
`--pin` edkv collapsed, while Redis and the floor did not. We blamed a task, a timer and a semaphore for each request, and feared a
fault in the server. Both guesses were mostly wrong.

All figures are from one 32-core virtual machine, with 768 connections, runs of 3 to 9 s, and the benchmark's scheduling group at a
raised priority (nice -15). Builds ran beside the profiles, but not beside the table.

## What a request costs a generator

A profile put 7 to 8 microseconds in `send`, which on loopback also does the receiver's TCP, and about one in `recv`. No read was wasted. Both
ends' sockets move between two cores for every request, and here a cache line takes 220 ns between most pairs of cores. Our own code
took roughly 4 more, and about twice that behind a backlog of cold tasks. The rest of the 26 that a generator has was polling.

So the rewrite could gain little. A request is now data in a queue, which a lasting task for each connection takes
([`pool.rs`](../testing/bench/src/driver/pool.rs)). With five generators, our code's share of the samples fell from 28% to 26%. We keep it because a backlog
no longer holds tasks and timers. It still makes a few small allocations. An event loop of our own was not built: it would save none of the kernel's part.

## Why pinning collapsed

Counting samples for each generator showed four with time to spare and one with none. That one was on core 31, and 18 to 23% of its
samples were the block layer's. The disk has one queue, and `/proc/softirqs` showed all 88 million of its completions on that core.
`--pin` took the last cores, so it always put a generator there. The floor has no disk, and Redis flushes once a second where edkv's nodes
together flush 3,600 times.

Nothing moves an unpinned thread that polls off that core either, which may explain some of the old bad seconds. We did not catch one in the act. Generators now keep off it, pinned or not.
The server's threads still may land there.

## A floor that sleeps is no floor

Its threads slept between requests, so the generators paid to wake them. It now polls as edkv does, on as many threads as the load
has generators. This also lowers the floor through our client, so older ratios to it were too kind to edkv.

## Surges

Eight generators cannot send twice Kestrel's load, and ten barely can, so a run with surges now gets twelve. The rest is the node's. Its
connections need about 1.5 threads, which is just where [the rota](041-a-rota-for-client-threads.md) lets the third go. A surge then finds two, and needs four.

| Rule | p99 of the first surge, ms |
|---|---|
| As it was | 6.8, 9.5, 11, 18 |
| Call threads early, by the load's rise | 5.4, 48, 86, 287 |
| That, and take stock every 3 ms | 164, 221, 249 |
| Call them early, with `--threads 4` | 1.3, 1.6, 2.1, 3.9 |
| Keep the third until the load is under 1.25, and poll at once | 0.9, 1.8, 3.2 |
| Until it is under 1.3 | 2.3, 6.1; without polling at once 1.8, 11 |

We had expected a quicker rota to win. It used more cores and the generators ran late: twelve of them, fifteen client threads and the lanes are more
than this machine has. A ceiling suits only a shared machine, so we keep the third thread, at 1.3. These trials held later threads back too. That showed
no gain at 1,000,000 puts a second, in two noisy pairs of runs, so only the third is held now. The losers were a few lines behind environment variables, and were not committed.

## Before and after

Three alternating runs of 5 s, or 8 with surges, against `af89dba`. "After" still held later threads back, and gave the floor two threads a node where it now has three.

| | Before: put p99, ms | Worst second | After: put p99 | Worst second | Most cores stolen |
|---|---|---|---|---|---|
| Kestrel's load | 1.1, 0.39, 40 | 8.0, 0.52, 47 | 0.48, 0.37, 0.64 | 1.2, 0.80, 8.4 | 0.06 |
| `--generators 8 --pin` | 0.60, 864, 934 | 2.2, 958, 1,049 | 30, 0.41, 0.26 | 44, 0.63, 0.29 | 0.07 |
| `--replicas 5` | 204, 0.39, 0.42 | 289, 0.45, 1.1 | 20, 0.54, 0.28 | 50, 2.8, 0.30 | 0.45 |
| `--surges` | 307, 465, 713 | 367, 514, 831 | 2.9, 14, 4.4 | 15, 36, 19 | 0.64 |
| The floor | 489, 17, 4.6 | 582, 35, 23 | 39, 0.55, 0.19 | 106, 2.7, 0.23 | 0.13 |

## What is not mended

**Surges still miss**, on a machine that also holds their load. The floor passed them in its one run, with a worst second of 0.39 ms.

The 30, 20 and 39 ms above fell within forty seconds of each other, with late generators and hardly any stolen time. Since the floor suffered too,
we suspect the host, but have not traced it.

The servers take 10.4 to 11.3 cores, where before they took 8.2 to 11.6: a run that happened to settle on two threads a node was cheaper. Most of their work
is the kernel's too. Two threads a node, with six generators, came to 8.2 cores and a p99 of 71 ms in one run beside builds. We found no way to 0.6 of Redis's CPU that keeps the tail.
