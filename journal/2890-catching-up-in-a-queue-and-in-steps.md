# Catching up in a queue, and in steps

## The problem

A node that returned cost the *bystanders*, the shards whose home was sound, more than its death had.

- All shards caught up at once, 4 KiB at a time. While any follower was behind, every response of the other follower caused a round too.
  The shards left the rota, the loops filled, and flow control took that for an overload by clients.
- One poll encoded up to 2 MiB of a snapshot, on a loop that serves clients.
- Moves ran two at a time, at 25 MiB a second each.

## The design

[`flow/catching_up.rs`](../crates/edkv-core/src/flow/catching_up.rs) has one queue for each peer and need, and one budget of time, for each thread.
The permits for snapshots became places in that queue. [The manual](../docs/internals/flow-control.md#catching-up) has the rules.

| Choice | Instead of | Why |
|---|---|---|
| Steps of 64 KiB, one for each poll | A background thread with its own connections | Steps bound the follower's loading and the batches of old entries too, and the simulators run them unchanged. The thread was not built. |
| A budget for each thread | One for the node | It protects a loop's time, and needs no lock. |
| The thread calls the next shard | The next shard finds out at its turn | A turn can be 100 ms away, so eight permits would serve 80 shards a second. |
| A permit has the bytes of up to 16 waiting shards | A fixed large batch | The sum in flight on a narrow link is no more than before. |
| A snapshot that commits need goes first | It needs no permit | When a second zone fails, all are needed, and each doubles a shard's memory. |
| Defaults of 1 GiB a second and eight moves | Removing `move_rate` | Operators may still want a cap. |

`ED.RESUME shard` also scanned all of a session's standing refusals. It now looks only at that shard's family. That was not measured by itself.

## What failed

At first, a shard waited for a permit even while its clients flooded it. In the simulator's `catch-up-overloaded`, the waiting shards' writers then outran the follower,
and catching up never ended, against 1.6 s before. Now a shard whose writers have just waited needs no permit.

## Figures

**The queue and the steps of entries by themselves,** in the simulator's `many-shards-return`, with 1,024 replicas a node, seed 0:

| | Writers held | Sync p99, ms | Longest outage, ms | Caught up after |
|---|---|---|---|---|
| Without | 290 | 74 | 210 | 0.9 s |
| With | 0 | 15 | 37 | 3.7 s |

**Everything together,** against `24a31d73`, which also lacks the other changes since. Three runs each, in turn. Three nodes of two cores each ran behind a wire that delays real packets, with Reno.
Three such clusters shared one machine of 32 AMD EPYC cores, which had 5 to 24 s of stolen time in a run of a minute. So even calm seconds missed the budget: put p99 was 1.2 to 2.7 ms with a hot shard, and up to 16 in the runs with many shards.
No answer was wrong, and no synced put was lost. Times in ms are the bystanders' p99 in the worst second.

| Case | `24a31d73` | Now |
|---|---|---|
| Return, 102 replicas, 250,000 puts a second: put | 6, 21, 26 | 5, 30, 9 |
| 819 replicas: put | Timeouts in all | 59, 60, 46 |
| The same: sync | Timeouts in all | 111, 97, 134 |
| The same: bystanders' failed requests | 133,000, 85,000, 241,000 | 0, 0, 0 |
| 2,048 replicas: bystanders' failed requests | 1,183,000, 248,000, 409,000 | **178,000, 284,000, 263,000** |
| Return beside a hot shard: put | 25, 10, 25 | 7, 4, 17 |
| The same: sync | 78, 41, 45 | 21, 24, 30 |
| The same: seconds until home | 2.5, 2.0, 2.3 | **3.3, 3.1, 3.1** |
| Rebuild beside a hot shard: put | 13, 12, 16 | 13, 4, 5 |
| The same: sync | 32, 32, 39 | 38, 18, 23 |
| The same: seconds until home | 1.45, 1.24, 1.36 | **1.50, 1.56, 1.81** |
| Adding a node, MB a second | 35, 35, 35 | 101, 126, 122 |
| The same: put | 3.9, 2.0, 2.7 | 4.9, 2.2, 3.6 |

## What is left

- **No target is met in full.** 819 replicas fail no request, but are not as good as 102. Bystanders miss their budget, a rebuild is a fifth slower, and moves reach 60% of 200 MB a second.
- **2,048 replicas still collapse.** This is not traced. Sync p99 jumps in the second of the first contact, which the queue does not cover.
  Thousands of writers then wait. By reading, a shard whose writers wait, or whose tail is 150 ms old, leaves the queue, so a general slowdown switches the queue off.
  Next, pace the first contact and the handovers home, and tell a flood from a busy thread.
- A follower that waits for a permit for five leases counts as one that does not store, as it already did while it waited for a snapshot.
- The overload simulator's known issues about homes and full links are all still there.
- A second fault soon after a return was tested only in one group, without load.
