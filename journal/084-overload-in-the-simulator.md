# Overload in the simulator

2027-01-05

It follows [One flow control](078-one-flow-control.md), which had been measured only where the processor is what is full.

## The problem

The worst overloads had been those of the network: [a stall of 2.2 s](052-waiting-out-a-full-link.md) among a thousand nodes, shards that were out for 8 to 11 s behind throttled
links, and [13% of writes refused](023-independent-checks.md#two-checks-failed) beside two slow disks. Flow control does no I/O, so [`edkv-sim overload`](../docs/internals/simulator.md#overload) can put it to all of them.

## Results

*Old* is the code before `3ad0222`. *First* is flow control as it was at `1cb31ad`, before this page's changes. *Now* is `73dad16`. The figures are for seed 0, and seeds 1 and 2 agree unless noted.

    cargo run --release -p edkv-sim -- overload
    git checkout 3ad0222^ && git show fecf86e:benchmarks/old-overload.patch | git apply    # for the old column

| Scenario | Figure | Old | First | Now |
|---|---|---|---|---|
| `narrow-links`: 12 s at a quarter of the load | Longest outage of a shard | 5.4 s | 1.2 s | 1.3 s |
| | Least share, of an equal part | 50% | 93% | 89% |
| `rebuilding-follower`, with hiccups of 50 ms | Puts refused | 1,623 | 0 | 0 |
| `slow-follower`, `slow-disks` | Puts refused | 0 | 0 | 0 |
| `catch-up-by-log`, `-by-snapshot`: links 90% full | Time to catch up | 3.7 s, 2.1 s | 3.7 s, 2.2 s | 4.0 s, 2.1 s |
| `catch-up-overloaded`: links too narrow | Time to catch up | Not in 20 s | Not in 20 s | 3.8 s (up to 6.4) |
| `zone-return`: 21 elections needed | Elections; refusals | 21; 699 | 21; 94,378 | 21; 751 |
| `zone-rebuilt`: the same with empty disks | Elections; refusals | 21; 690 | 21; 145,433 | 21; 731 |
| `zone-loss`: 42 needed, one machine short of packets | Elections; longest outage | 67; 2.1 s | 88; 4.7 s | 42; 0.35 s |
| `stall` | Longest outage; shards over 1 s | 2.4 s; 63 | Not run in this form | 0.46 s; none |
| `trickle`: 300 puts a second for each node | Packets for each put | 1.82 | 0.94 | 0.69 |
| | Typical loss: a shard's mean uncommitted tail | 2.9 puts, 7 ms | 5.1, 14 ms | 5.1, 14 ms |
| `calm`: 150,000 puts a second | Typical loss | 23 puts, 9.5 ms | 25, 10.3 ms | 25, 10.2 ms |

The *first* figures for the zone scenarios are of shorter runs. The refusals that remain at a zone's return are of about the number that its handovers cause under the old code too.

**The stall.** Three machines hold 21 nodes each. A zone is lost, and after the failover one survivor passes only 7,000 packets a second, for 2 s. The old code then does as the real cluster did: the
link's queue reaches 420 ms, there is no needless election, and shards stop for 2.4 s. We chose that rate and that length to match, since equal machines were not what stalled. So the run shows
what each design does behind such a link, and not why the real link was slow. Now the queue stays under 160 ms, and the longest outage is little more than the failover's 0.32 s.
While the design was being chosen, we tried other rates:

| Packets a second | 12,000 | 10,000 | 9,000 | 8,000 | 7,000 | 6,000 |
|---|---|---|---|---|---|---|
| Old | 0.36 s | 1.1 | 1.8 | 2.0 | 2.4 | 2.6 |
| With the bound on packets | 0.32 s | 0.32 | 0.32 | 0.32 | 0.50 | **1.8** |

## What flow control had wrong

1. **It bounded bytes, and the link was full of packets.** A leader sent every round to a follower that was answering none, and a pulse with each late heartbeat. Now a follower whose answers are overdue
   gets one round for each heartbeat, and pulses are rationed unless they are seen to overtake entries. Entries also stand in for a heartbeat, which takes `trickle` from 0.94 packets to 0.69.
2. **Twice the tail was too large a share for catching up.** It filled the link, the tail grew with the queue, and the share with the tail. In `zone-rebuilt`, shares of 2, 1.5 and 1.25 tails gave 8,626, 871 and 950 refusals.
3. **Snapshots kept to no limit.** With all else mended, whole parts of 256 KiB still gave 187,000 refusals. Parts are now cut to the limit for catching up.
4. **In an overload, a follower never gained.** More bytes in flight are no use on a connection that is already full. To admit writes at the slowest follower's rate would let one bad disk set the speed. Instead writers
   get half of the *quorum's* rate, for three seconds in four, and only while they are waiting anyway and a voter lags. In `catch-up-overloaded` that costs 5% of the puts carried in 20 s. Beside a follower that can never
   catch up, a flood loses three eighths.
5. **A limit grew fourfold in a lull of 100 ms**, and the queue then overshot the window. In `flood`, the quiet client's put p99 fell from 118 ms to 0.4 once an unused limit had to wait. With seed 1 it is 3.4.

Two more ideas gained nothing that lasted, and were never committed: to hold back all of a shard's rounds while a quorum is overdue, and to set a limit at the first late answer. The second raised the refusals of `zone-return` tenfold.

## On real processes

Old is `0699a59`, with `7e07741` and `benchmarks/old-events.patch` of `fecf86e` applied to its benchmark. Each figure is one of three runs, taken in turn on a machine with a load average of 35 to 110, so latencies are left
out. No answer was wrong. The new build also has the other changes of this release. Add each row's flags to `edkv bench --start --gets 0`.

| Flags | Figure | Old | New |
|---|---|---|---|
| `--event narrow --leader-zones a --shards 16 --puts 8000 --keys 20000 --threads 1 --duration 21s` | Longest gap, s | 6.5, 6.5, 6.5 | 0.84, 0.76, 0.77 |
| | Puts answered within 2 s, a second | 5,980-6,030 | **4,620-4,670** |
| `--event slow-disks --replicas 5 --leader-zones a,b,c --shards 4 --puts 20000 --keys 25000 --duration 12s` | Writes held or refused | 2,526, 2,625, 2,718 | 0, 0, 0 |
| `--event hiccups --leader-zones a,b`, with the same load | The same | 368, 349, 528 | 0, 0, 0 |
| `--event wipe --duration 18s`, at 150,000 puts a second | Ready after, s | 0.37, 0.45, 0.50 | **0.72, 0.79, 0.62** |
| `--event wipe --puts 700000 --syncs 1000 --threads 1 --duration 24s`, an overload | Ready after, s | 2.5, 2.1, 2.3 | 1.8, 1.7, 1.9 |
| `--event restart --duration 15s`, at 150,000 | Elections, for 22 shards and the registry to leave and return | 46, 46, 46 | 46, 46, 46 |
| `--shards 3 --puts 900 --keys 2000 --duration 10s` | Packets for each put | 1.47, 1.49, 1.38 | 0.53, 0.53, 0.53 |
| The same with 64 shards | | 1.51, 1.51, 1.49 | 0.58, 0.58, 0.58 |

The run that refused 13% was made by a checker that is not in this repository, so `slow-disks` rebuilds it from its record: five replicas, four shards, two disks at 1.5 s, and syncs of about 170 ms in the rest. At 1,000 puts a
second neither build holds a write. Typical loss was measured only in the simulator.

## What it costs

- A follower that starts from nothing is ready about 0.3 s later, since its limit starts at 4 KiB. We take that for a zone's return that refuses nothing.
- Behind narrow links, fewer puts are acknowledged. The new figure is what the link carries. The old code took more in bursts, probably those that it could replicate only once the link was back.
- A follower whose flushes take 1.5 s falls behind at 10 MB a second, where the old code kept it current in memory. Flushes above 4 MiB count as a queue.
- In the runs with `--event restart`, sync p99 was 20, 22 and 21 ms, against 13, 15 and 134. We have not traced that.
- Syncs over a full link still take 100 to 250 ms.

## Can the tests fail?

We broke the policy in seventeen ways, one at a time, such as never throttling, going by the slowest follower, and never lifting a limit. Four breaks at first passed the tests in `tests/replica/flow.rs` that were meant for them, and
those tests are now stricter. One break still passes: pacing even when no writer has waited. It differs only between a limit's last use and its lifting.

**One test was wrong, and was replaced.** `overload-ends` is to show that pacing stops with the overload. It failed in four seeds of eight, with up to 76 refusals, and gave the same figures with pacing off and with pacing
that never stops. Its lagging follower answered too late to cause any pacing. And its link recovered to only 12 MB a second for a load of 10, so clients were still sending their backlog when the measurement began: every failing seed carried
more puts than were offered. The links now carry 2 MB a second (from 1) and recover to 24. The times, the load, the seed and the assertions are the same. All eight seeds pass, and with pacing that never stops all fail, with 100,000 refusals.
