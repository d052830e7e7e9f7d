# Where the million's time goes, and what stands in the way

2027-01-10

## The figures

The nodes of `24a31d73` and of `b252b154` took turns, three times each, under the newer `edkv bench`, on an idle AMD EPYC of 32 cores with files in memory. The runs lasted 3 to 10 s, and not the 60 s that the targets ask for.
No answer was wrong. The host took under 0.05 cores, except in the two runs that are marked. Times are in ms. The large loads had `--keys 4000000 --syncs 10000 --generators 10`, and as many gets as puts.

| Load | Figure | 0.1.0 | Now |
|---|---|---|---|
| A million, six cores a node, after a warm-up of 2 s | Put p99 | 1,581 (1.8 stolen), 1.4, 1.6 | 0.69, 3.7 (0.9 stolen), 0.72 |
| | Missed | 17,653; 0; 0 | None |
| The same after 12 s | Put p99 | 1.6, 1.4, 1.2 | 1.1, 1.3, 0.81 |
| | Sync p99 | 14.5, 14.3, 14.0 | 14.5, 14.3, 14.3 |
| | Cores | 14.5, 14.5, 14.2 | 14.3, 15.2, 13.7 |
| A million, three cores a node, after 4 s | Put p99 | 950, 1,343, 15 | **88, 20, 5.2** |
| | Sync p99 | 82, 122, 34 | **24**, 20, 19 |
| | Writers held | 11,895; 12,773; 0 | None |
| | Cores | 8.5, 8.3, 8.7 | 8.9, 8.8, 8.8 |
| 650,000, three cores a node, after 14 s | Put p99 | 7.3, 5.2, 5.3 | **3.0, 2.6, 2.1** |
| | Sync p99 | 30, 20, 22 | 15.7, 15.5, 15.6 |
| Kestrel's | Put p99 | 0.61, 0.62, 0.60 | 0.58, 0.63, 0.60 |
| | Cores | 3.4, 3.4, 3.3 | 3.3, 3.5, 3.3 |
| The same on 768 plain connections | Put p99 | 2.8, 0.69, 0.58 | 0.41, 0.44, 0.45 |
| | Cores | 7.1, 7.9, 7.2 | 7.2, 7.1, 7.5 |

**The first row is no test of [3040](3040-a-core-for-a-heavy-log.md).** These runs deleted their files, so later runs could reuse pages that the host had already supplied. The runs of 3040 kept theirs, and always met new memory.
This machine was also quicker than the earlier ones of its kind, on which 700,000 puts filled three cores. No step that makes a put cheaper was built, so the gains here are from scheduling and flow control, including [2861](2861-one-role-for-each-core.md).

## Where the time goes

These are percent of one node's samples, sorted by the function's name, on a busy Intel machine whose host took 2.8 cores. Each column is one run. That machine has no counters of cycles or misses.

| | 600,000 puts, three cores | Kestrel's |
|---|---|---|
| Prefetching, which is waiting for memory | 18 | 12 |
| The store | 14 | 8 |
| The loops' system calls | 14 | 23 |
| Parsing, dispatch and replies | 13 | 10 |
| Rounds and Raft | 11 | 14 |
| Copies, checksums and allocation | 7 | 6 |
| The log's thread | 6 | 8 |
| Clocks, and spinning for a shard's lock | 6 | 3 |
| Checkpoints | 3 | 2 |
| The rest | 8 | 14 |

A request takes 6 µs there, and 4.4 on the AMD at the million, against 1.3 for a minimal store on another Intel machine. No function has over 7%. The worker waits for its core for a fifth of its time.

**What stands in the way is that several loops share each shard.** At the million on six AMD cores, a node's clients took 3.1 cores on four loops, each of which also spun for 8% of its time. While flow control made their batches large, about the same requests took 1.9.
Lanes would end the sharing for our client alone, and were not built.

## Tried, and not kept

| Idea | With | Without |
|---|---|---|
| Defer applying only on a loop that is half busy (`b1186720`). Kestrel's cores | 4.04, 3.81 | 4.09, 3.84 |
| Add a worker at 90% and not 75%. The million's sync p99, on six cores | 24, 20 | 18, 14 |
| The same: put p99 | 3.3, 1.7 | 3.6, 1.3 |
| The same at 650,000 on three cores: put p99 and sync p99 | 7.9, 23 | 4.0, 17 |
| Apply 64 entries in a step, beside the later worker: cores | 14.6 | 15.1, 15.2 |
| A beat of at most a quarter of a round trip. Cores for 30,000 durable puts | 4.7 | 3.0 |

The larger step had one run, and is worth more.

## The other findings of 2980

- **Kestrel's load** took 4 to 13% more CPU than 0.1.0 on three machines, and the same on the last. Exchanging the builds' benchmarks put the difference in the nodes, mostly in the clients' loop. Deferring is not the cause. It was traced no further.
- **The beat for durable puts** costs 72 connections that each wait for their put about a fifth of their rate: 10,900 a second against 13,700, as computed from how their backlog grew. It saves three quarters of the CPU: 1.7 cores against 6.5. The shorter beat won back none of that rate, so the rule stays.
- **A crash's gap** is in [3041](3041-one-shard-heard-of-the-check.md).

## Beyond capacity

On two Intel cores a node, 550,000 puts were offered and 525,000 carried. Of 800,000, 528,000 were carried, and no writer was held. So the rate holds when the cores are the limit.
What did collapse was the benchmark: a generator that was a timeout behind stayed there, and every request that it sent timed out. It now skips ahead by half a timeout. That change was not measured.

## Not built

- **Cells in a few sizes** would save about 6%, for 18% more memory.
- **A smaller record in the log.** A record has about 180 bytes, of which the value has 164 and the key 14, and the values cannot be compressed.
- **No second loop for one hot lock.** A saturated city already answers 28,400 searches beside 40,000 moves on 1.2 cores.
- Lanes, and fewer visits in a round. The flood was not raced against Redis again.
