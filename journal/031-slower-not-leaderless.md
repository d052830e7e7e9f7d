# An overloaded shard should get slower, and keep its leader

2027-01-04

> **Superseded in part** by [Replacing a leader that makes no progress](071-replacing-a-stalled-leader.md): keeping a leader that is stalled.

[At full load](022-torture-at-full-load.md), `slow`, `empty-disk` and `sigterm` failed with 5 replicas. Leaders that were alive were
being replaced. To see why, we logged every change of role, every long round or long gap between rounds with the processor time
that it used, every long flush, and every snapshot. Those probes were never committed. All runs below had 5 replicas, on a
machine with 32 virtual cores that other work shared.

## First cause: heartbeats waited behind entries

In `slow`, the leader gave up all 65 of its groups in one second, with no stall of its own in the seven seconds before. After the
cut in `empty-disk` healed, leaders stepped down 60 times in two seconds, and no lane had a round longer than 30 ms. So the time went
in the connections. A heartbeat follows the entries, an answer follows the entries of the shards that its sender leads, and a
connection holds megabytes. Each election then sent its tail again, which made the queue longer.

| Option | Why, or why not |
|---|---|
| A longer lease | Every real failover would pay for it, and a longer queue would beat it again. |
| Heartbeats first in the lane's own queue | Most of the backlog is in the kernel and the network, where nothing can be passed. |
| Every heartbeat and answer on a second connection | A heartbeat that passes entries looks like a gap in the log. And answers would no longer share packets with entries. |
| **A pulse on a second connection, only when a heartbeat goes unanswered** | Chosen, and the only one built. It costs an idle connection, and no packet while all is well. |

A pulse renews the promise and the lease. It commits nothing, so the window fills and writers wait, as they should. It does not make
a follower fit for a handover or a snapshot: only an answer that came the log's way shows that the way is clear. Canvasses and votes
take the second connection too. With pulses, no leader stepped down in `slow`, nor after the healing in `empty-disk`.

## Second cause: a lane's turns were measured in bytes

Then we confined the whole of `sigterm`, clients included, to 8 cores, where it asks for 16. Lanes got about a fifth of a core.
Reading 256 KiB from each of four peers took 10 to 50 ms of processor, so 60 to 250 ms passed between rounds, and a pulse waits out
several such gaps on its way there and back. Now a peer's turn ends after a millisecond.

Each pair below ran at the same time, on 8 cores each, until we stopped it. None had finished the scenario by then.

| Stopped after | Code | Leaders that stepped down | Gaps over 60 ms between rounds |
|---|---|---|---|
| 80 s | before | 1,299 | not counted |
| 80 s | pulses | 436 | not counted |
| 45 s | pulses | 193 | 249 |
| 45 s | pulses, and turns of 1 ms | 49 | 12 |

## What it costs a put

Four runs of `edkv bench`, 4 s each at 150,000 puts a second with 3 replicas, old and new by turns. Runs this short cannot rule out a cost of
some tens of microseconds.

| | Put p50 | Put p99 | Sync p99 |
|---|---|---|---|
| 5c1dacb, with the probes | 0.156 and 0.149 ms | 0.393 and 0.343 ms | 10.6 and 9.9 ms |
| a299739 | 0.152 and 0.167 ms | 0.405 and 0.417 ms | 10.1 and 10.6 ms |

## Wrong guesses

We suspected snapshots of the climb in latency 9 s into `slow`. But none is sent to the slow follower while it is slow: it does not
answer quickly enough to be offered one.

## What is left

- A turn that is measured only by the clock can be [too short](038-why-slow-failed.md).
- 49 is not 0. A lane that stalls for longer than a lease still loses its shards; here single rounds took 140 ms. A thread for pulses
  alone should do better, at the price of a second way into every shard. It was [built later](045-a-thread-that-keeps-leaders.md).
- An election needs two flushes in a row, and its first time limit is 50 to 100 ms. When flushes take longer than that, it takes
  several terms for the limits to grow. Pulses keep a leader through this, but do not help to find one.
- Before the change, `slow` once refused 1,315 puts while one follower was slow, at a moment when every node's lane stalled. Flushes
  were not being timed in that run, so we do not know the cause.
