# Lanes

2027-01-10

## The problem

A million puts and a million gets a second on three cores a node had a put p99 of 7 to 106 ms, on 8.2 to 8.8 cores. [3042](3042-where-the-million-goes.md) blamed the shards that two loops share.

## Where the slow requests' time went

A trial build had a switch for each design, and one running cluster took turns of 3 s between them. Each loop also recorded what it did while a request waited for over 0.6 ms.
The machine was a busy Intel one, of which the run had 16 cores. Its six generators were at their own limit, so the clients' percentiles are partly the benchmark's. The shares and the cores are the nodes' own.

| At the million | Cores | Put p99 in each second, ms | Bytes that waited over 1.2 ms in the node | Of the slow ones' time: locks | Applying | A worker | Off the core |
|---|---|---|---|---|---|---|---|
| As before | 8.52 | 7.7, 12, 63, 55 | 26% | 6% | 7% | 20% on one loop | 5% |
| [One worker](3881-one-worker-beside-two-loops.md), and clients' loops help later with applying | 8.46 | 5.9, 3.2, 16, 15 | 14% | 7% | 12% | 0 | 3% |
| One worker, and a `batch_time` of 300 µs | 8.60 | 2.9, 6.0, 4.3, 13 | 17% | 7% | 11% | 0 | 3% |
| One worker, and lanes | 8.69 | 2.5, 2.4, 2.6, 2.6 | 8% | 4% | 16% | 0 | 3% |
| **One worker, lanes, and 300 µs** | 8.10 | 2.8, 8.1, 2.6, 2.5 | 6% | 7% | 12% | 0 | 5% |
| One loop for all clients | 6.42 | 214 to 1,130 | 96% | 0 | 0 | 0 | 0 |

The rest of a slow request's time, about three quarters, went to other clients' requests. **So the tail is a queue at loops that are nearly full, and no one stall.**
From those rows, a connection's turn costs about 11 µs. A request costs a further 2.1 µs on a shared shard, and 1.7 in a lane. Spinning for locks fell from 6% of a loop to 2%.

## The design

- **The node divides its shards by their sampled load,** twice a second, and moves as few as it can. It has lanes only while each loop runs 120,000 commands a second, and none if one shard is too hot for an even division.
- **The lane is an eighth column of `ED.SHARDS shard ...`.** Both clients of 0.1.0 already ignore further columns. A node that shows none gets one link, as before.
- **The client says nothing.** The node moves a connection that has ended 24 turns in one lane. A loop sheds such a connection only after 200 ms of surplus, and the connection then returns ever more rarely.
- **A shard's queue changes links only with nothing in flight,** as at a change of leader. A lane's link is used only once it is open, and a failure to open it makes no node suspect.
- **A lane holds calls for twice `batch_time`,** so two lanes send as many packets as one link did.

## What was not chosen

| Option | Why not |
|---|---|
| No word in the protocol: a busy client always divides its shards in two | A client cannot tell the million from Kestrel's load by its own rate. On a node with one loop it would pay the longer hold, or twice the packets, for nothing. Not built |
| Lanes by a hash of the shard | Of 21 shards, one lane would typically have a fifth more than the mean. Not built |
| A lane for each of four loops, on six cores a node, with ten calls in a `batch_time` | Put p50 0.85 and p99 2.3 to 4.1 ms on 15.0 cores, against 0.38 and 1.1 on 15.1 without. That is one turn each. So a third lane needs 20 such calls, and a fourth 36, which no run has tried |

## The result

`6eb4aff7` and this work, with [3881](3881-one-worker-beside-two-loops.md), took turns on a quiet AMD EPYC of 32 cores. The host took under 0.03 cores. No request was missed, and no answer was wrong.
The command was `edkv bench --start --data /dev/shm/t --node-cores 3 --keys 4000000 --syncs 10000 --generators 10 --warm-up 11s --duration 8s --puts N`. Times are in ms.

| Puts a second | Figure | Before | After |
|---|---|---|---|
| 1,000,000 | Put p50 | 4.2, 0.67, 0.75 | 1.8, 0.64, 0.45 |
| | Put p99 | 80, 10, 61 | **18, 5.3, 3.5** |
| | Sync p99 | 24, 17, 21 | 20, 16, 15 |
| | Cores | 8.94, 8.87, 8.85 | 8.91, 8.79, 8.56 |
| 750,000 | Put p50 | 1.06, 0.46, 0.38 | 0.71, 0.46, 0.42 |
| | Put p99 | 70, 4.0, 2.6 | 4.5, 2.4, 2.0 |
| | Sync p99 | 33, 16, 15 | 16, 15, 14 |
| | Cores | 8.82, 8.75, 8.55 | 8.86, 8.48, 8.34 |

Both builds got quicker from run to run, and the new one always went second. But its worst run at the million beats two of the old one's.
An earlier comparison on such a machine was spoiled, since its host took 3 to 19 cores.

On the busy Intel machine at 750,000 puts, lanes took 7.59 cores against 7.83. The clients saw no gain there: put p99 was 1.2 to 15 ms with lanes, and 1.5 to 9 without, apart from a stall of the generators.

At 550,000 puts, lanes followed a machine's death, a crash, two returns, six splits and changes between two and three loops, with no wrong answer. That was one run of each, of the trial build, and the final build repeated the faults.
The client of `6eb4aff7` on new nodes, and the new client on its nodes, each carried that load with no miss and no wrong answer.

## What it costs elsewhere

These took turns on the busy Intel machine, in runs of 4 to 6 s.

| Load | Figure | Before | After |
|---|---|---|---|
| Kestrel's | Put p99 | 0.78, 0.62, 0.66, 0.53, 0.57, 0.60 | 0.72, 1.18, 0.77, 0.54, 0.58, 0.61 |
| | Cores | 2.95, 3.06, 2.86, 2.73, 2.83, 3.22 | 2.92, 2.87, 3.09, 2.74, 2.69, 3.02 |
| The same on plain connections, whose generators were 2 ms late | Put p50 | 0.15, 0.16, 0.14 | 0.14, 0.15, 0.15 |
| | Put p99 | 24, 25, 5.1 | 4.3, 234, 14 |
| | Cores | 5.25, 5.65, 5.38 | 5.38, 5.24, 5.32 |
| A flood of pipelines without lanes, on three cores a node | Million puts a second | 2.10, 1.97, 1.87 | 2.34, 1.89, 2.01 |

The tails on plain connections are too noisy to compare, and the 234 was not traced. A client on lanes pays up to 0.15 ms more for its hold.

## What stands in the way

**The budget is missed, and so are seven cores.** The three cores are still 95% busy. On the Intel machine, with lanes, a node's 2.6 cores were these:

| Work | Cores |
|---|---|
| 667,000 requests, at 1.5 to 1.7 µs | 1.1 |
| 40,000 turns of connections | 0.4 |
| Applying as a follower | 0.5 |
| Rounds | 0.35 |
| The log, and checkpoints | 0.2 |

The last three rows are more than their one core, so the clients' loops apply 0.1 to 0.2 of a core of entries. A checkpoint was running for half of the slow requests, and for a fifth of the time.
No arrangement of the threads that we tried changes that. Requests and applying must get cheaper.

The Python clients and stock libraries have no lanes.
