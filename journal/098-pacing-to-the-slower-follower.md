# Pacing to the slower follower

2027-01-05

[An independent check](023-independent-checks.md) found that under a flood one follower of each shard stayed up to 290,000 entries behind, and that a restarted node
never became ready. The loss of the other follower would then stall syncs.

ed-raft's bound of 2 MiB in flight was the bottleneck. Entries queued in the leader, where no round trip showed the queue. So no limit was set, no writer counted as
throttled, and the old pacing, which needed throttled writers, never began. Writers used all of the quorum's capacity, and a follower that was no faster never gained.

## Options

Each cell is one run of `edkv-sim overload`, seed 0: thousands of puts carried, and the share of the time in which every replica was ready.

| Design | `busy-cores` | `shared-cores` | `catch-up-overloaded` |
|---|---|---|---|
| As it was: halve the rate, on a schedule | 255, 49% | 388, **0%** | 259, 86% |
| Wait for a follower as long as for the quorum (`cb5b6c98`) | 266, 83% | 363, **0%** | 277, **0%** |
| Halve the rate while the follower gains (`fa613213`) | 252, 64% | 316, **0%** | 276, **0%** |
| **Take credit from each voter that is at least half as fast** (`4575f456`) | 226, 35% | 290, 44% | 264, 85% |

Only the last design catches up in all three, because only that design waits for the follower's own responses. It is the worst of the four in `busy-cores`.
A full window now counts as an overload too. [Flow control](../docs/internals/flow-control.md#the-rules) has the rule.

The two workloads changed while these designs were tried: from 60,000 puts a second for 10 s, to 40,000, and then, with the last design and its test, to 100,000 for 15 s.
The test asks for 25%, and the longer run matters. Over 10 s the last design gave 3% and 23% at 100,000, 3% and 46% at 40,000, and 44% and 51% at 60,000. The follower always caught up, after 3.6 to 9.1 s.
The first workload is tested again, as `briefly-busy-cores` and `briefly-shared-cores`.

These are the tests in `floods.rs`, on real processes (`cargo xtask slow floods`). The machine was shared and very busy, so the rates are rough.

| | Before | After |
|---|---|---|
| A node restarts in a flood of 250-byte values | Not ready in 90 s | Ready in 2 to 10 s |
| The same with 128 KiB | Not ready in 90 s | Ready in 2 to 8 s |
| One shard, whose followers flush in 40 and 55 ms | Never keeps up; 22 MB/s | Keeps up; 11 MB/s |
| The same with 40 and 400 ms | Left behind; 15 MB/s | Left behind; 13 MB/s |

## What it costs

- A flood goes at the speed of the slower follower: a quarter less in `shared-cores`.
- In an overload a tail is at most 1.3 MiB, so one hot shard with slow round trips loses up to a third. With 2 MiB the last two rows were 18 and 24 MB/s,
  but `shared-cores` was ready for 3% of the time. With 1.3 MiB only for a follower that lags it was 20 to 53% over six seeds, against 37 to 60%. We kept the lower bound.
- A load that the quorum can carry, but that a voter of over half the quorum's speed cannot, may stay paced after an overload. That follows from the rule, and was not measured.
- `edkv bench --flood 1000000` was run in five pairs. On one core the median rate was 515,000 before and 578,000 after, but the quiet client's median put p99 went from
  3.9 to 6.5 ms, and its sync p99 from 22 to 29. On two cores the rates were 343,000 and 366,000, and sync p99 33 and 32 ms. Single runs varied by a factor of four or more.

## What is not mended

[Going home in a flood](110-going-home-in-a-flood.md) later mended this, and measured the load that stays paced.

`edkv home` did not finish behind full links, because no follower responded to an append within half a lease. `871ff9d6` compares a follower with the quorum
instead, which mends the simulator's `narrow-handover`. On real processes, with six shards, values of 1 MiB and links of 5 MB/s, the command **still does not finish in 90 s**. We saw four causes.

1. A writer of large values counted as light after 100 ms of waiting, and so passed every limit. That is mended.
2. Such values arrive too rarely for speeds to be compared over one lease, so pacing comes and goes.
3. The new home's responses wait behind the entries of the shards that it already leads. It then seems too slow for a snapshot or a transfer.
4. A release waits behind entries for longer than the transfer may take, and the old leader is elected again.

We tried pacing to a new home at any speed, and tolerating its late responses. Three changes of home finished in 4 runs of 15 over six variants, and in 1 of the last 6.
Tolerating late responses from every paced follower, with no credit for the home, caused 39 elections in `narrower-home`. The commit "flow: remove the pacing to a new home"
takes all of that out, with its failing test. `edkv-sim overload narrower-home` still shows the failure. A cure probably has to send responses and releases ahead of entries.

## Later the same day: one byte for every three

`briefly-shared-cores` began to fail after unrelated changes, with all replicas ready for 20% of the time where the test asks for 25%. Twelve seeds showed the same spread before and after
those changes. So the test had passed by luck, and catching up was too slow. Each cell gives the range over seeds 0 to 11 of `edkv-sim overload SCENARIO --seed N`.

| | `briefly-shared-cores`: ready | Carried, thousands | `briefly-busy-cores`: ready | Carried |
|---|---|---|---|---|
| One byte for every two | 8 to 56% | 193 to 202 | 20 to 63% | 143 to 153 |
| **One for every three** | 35 to 55% | 196 to 201 | 18 to 71%, with one seed under 29 | 139 to 146 |
| One for every four | 36 to 71% | 193 to 203 | 31 to 72% | 135 to 143 |
| One for every eight, only during a snapshot | 30 to 68% | 193 to 203 | 0 to 70% | 144 to 152 |
| Keep pacing down to an eighth of the quorum's speed | 8 to 63% | 193 to 203 | 0 to 69% | 142 to 152 |
| Begin pacing at a quarter of the quorum's speed | 17 to 51% | 193 to 199 | 0 to 63% | 144 to 151 |

One for every four paused a shard for 506 ms in `catch-up-overloaded`, which allows 500. With three, a flood loses about 4% while a follower catches up, and one run of 24 is still too slow. Each loser was one changed number, and is not committed.
