# One role for each core

2027-01-10

## The problem

On a full node of three cores, three loops, the log and the checkpoints all wait behind each other. And flow control took a worker that never rested for a queue.
So at 550,000 puts a second, writers were held 21,000 times in five seconds while every loop had time to spare.

## The method

**Every figure is one run of 3 to 5 s,** on a 32-core AMD EPYC virtual machine, with files on its disk. One build had a switch for each change, so "before" is that build with all of them off, and not 0.1.0.
Three cores of this processor do not carry a million puts. The loads are `edkv bench --start --node-cores 3 --keys 4000000 --syncs 10000 --generators 10 --puts N`, with as many gets. Times are in ms. No answer was wrong.

## What each change gains

| At 550,000 puts | Put p50 | Put p99 | Worst second | Sync p99 | Cores | Stolen |
|---|---|---|---|---|---|---|
| Before | 36.6 | 872 | 1,100 | 60.9 | 8.1 | 0.30 |
| Followers defer applying | 1.11 | 12.7 | 17.3 | 32.3 | 8.8 | 0.06 |
| And reserved seats, with clients on the worker's loop as a last resort | 0.65 | 6.9 | 9.4 | 26.4 | 8.7 | 0.02 |
| And a lag for each task | 0.66 | 7.5 | 9.4 | 25.7 | 8.7 | 0.02 |
| That, and checkpoints rest three times as long as each step | 0.77 | 9.7 | 14.0 | 26.6 | 8.7 | 0.04 |
| Or checkpoints at niceness 10 | 0.67 | 7.2 | 10.3 | 23.0 | 8.8 | 0.02 |
| The niceness, and a yield to the kernel after each step of applying | 0.66 | 7.7 | 11.3 | 26.4 | 8.8 | 0.03 |
| The niceness, and clients never on the worker's loop | 0.64 | 4.2 | 5.1 | 20.0 | 8.8 | 0.02 |
| **As built,** on another machine | 0.78 | 6.6 | 8.5 | 24.1 | 8.7 | 0.17 |

| At 700,000 puts | Put p50 | Put p99 | Worst second | Sync p99 | Stolen |
|---|---|---|---|---|---|
| Before, with 28,000 misses | 19.5 | 1,660 | Timeouts | 46.3 | 0.01 |
| The first three changes, and the niceness | 1.37 | 19.2 | 26.9 | 37.9 | 0.01 |
| And clients never on the worker's loop | 0.55 | 9.9 | 16.1 | 26.1 | 0.00 |
| **As built** | 2.21 | **82.9** | 143 | 77.8 | 0.46 |

| Other loads: put p99, sync p99, cores | Before | The first three changes | As built |
|---|---|---|---|
| 100,000 puts on plain connections, three cores a node | 0.39, 17.3, 5.3 | 0.36, 14.1, 5.5, with the niceness | Not run |
| 150,000 of those | No calm run | Not run | 0.78, 15.6, 7.0 |
| Kestrel's | 0.66, 13.1, 4.1 | 0.71, 13.1, 4.2 | 0.62, 12.9, 3.6 |

| 30,000 durable puts, with the first three changes | p50 | p99 | Cores |
|---|---|---|---|
| No beat | 6.9 | 10.0 | 8.4 |
| No beat, and no interval that grows with the load | 6.7 | 9.5 | 8.2 |
| A beat of 1 ms | 7.4 | 10.4 | 3.8 |
| **The beat that the cost of rounds chooses,** here 2 ms | 8.5 | 12.2 | **2.8** |

Before any of these changes, that load took 6.9 cores on another machine.

## The choice

- **A deferral is bounded by time.** A bound of entries for each shard alone would let a node with many shards owe seconds of work at a failover.
- **Clients never join a full worker's loop, but may join one that has room.** Loops that serve pipelines look full long before they are, since their batches grow. Plain connections do need the third core.
- **The lag for each task gained nothing by itself** at 550,000. It is kept because every run at 700,000 that held no writer had it. That is no proof.
- **Checkpoints have no share of their own.** Resting lost. The niceness gained about 3 ms of sync p99, but would leave checkpoints a tenth of a core beside any other busy program. Neither switch was kept as code.
- **The beat for rounds is at most half a round trip,** so that clients on a fast network that wait for each put do not lose most of their rate.

## What is left

- **The budget is not met at either rate.** The cliff is gone, but the nodes are 96% busy, so they need cheaper puts and rounds. Fewer visits in a round, and one loop at Kestrel's load, were not tried.
- **Beside a flood, light clients are out of budget.** With 100,000 timed puts and `--flood 2000000`, the flood carried 1.53 million, and the others had put p99 71 and sync p99 71. The host stole 0.52 cores. There is no run from before.
- **A crash left a gap of 76 ms,** in one run at Kestrel's load, where [2712](2712-what-ending-the-losses-cost.md) had 45 to 55. Elections have since gained a check of the links, and the two causes were not told apart. A core test shows no longer failover in simulated time.
- **The comparison in turns was spoiled.** The builds with and without all this took three turns at 550,000 puts, a crash and the flood, while the host stole 5 to 12 cores. Both fell seconds behind. The crash's gaps were 118, 291 and 176 ms without, and 137, 223 and 101 with.
- A mutant in which a new leader serves with deferred entries was not caught in a short search, and is not kept. Deferrals probably end before the simulator's elections do.
