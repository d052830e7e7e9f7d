# A second reading of deadlines and handshakes

2027-01-10

A second reader read 5e98d6dd, 35346f18, 2b5467b6, 94c0171c, 8c2290ed, b53e1206 and 6f53347d, and changed no code. The real nodes ran an existing debug build from before b53e1206, on a busy machine.

## Found on real nodes

Both runs had three nodes and one shard. One node was stopped, and a follower's two clocks jumped two hours while `SET lock 1 PX 20000` was uncommitted. The leader postponed the lock by those two hours. Each was run once, and neither has a test yet.

- **Taking back can expire a key early.** The follower's wall clock was then set to one second ahead. Lifetimes are allowed in that much doubt, and nothing is taken back in it. `PEXPIRE lock 600000 GT` answered 0. The third node returned, and the lock expired after its first 20 s. [The refusal of absolute deadlines](2740-fast-clocks-and-postponed-deadlines.md#deadlines-around-a-paused-leader) misses this case. `GT` should be refused too. To refuse every lifetime would stop a shard's puts after a short real pause.
- **An idle shard takes nothing back.** The lock was still two hours late 5 s after the third node had returned, although the leader had neither changed nor logged a stall. We think that the shard slept: sleep counts as a gap, and `review_postponed` forgets a postponement after any gap.

## Found by reading only

- A loss of under half a second between two comparisons is stored as a slowness of up to a tenth. If the next comparison comes ten minutes later, it overlooks a restore of 66 s, and not 6.5 s. Both ends must have stored that slowness. The promises now say so.
- A postponement that exceeds the limit of an effect is dropped in silence. That takes a write within about 1% of 16 MiB, since a changed deadline is padded, and a copy may have a longer key.
- Nothing is taken back from a key that was renamed or copied after its postponement, nor by a split's child.
- Sixteen idle callers fill the accepting thread's places, so honest handshakes then run at the helpers' low priority.

## Tried in vain

| Trial | Result |
|---|---|
| b53e1206 against 94c0171c | A gap is longer than `longest_gap`, so every measurement from before it still needs the proof. One that passes can hide only a harmless jump. Both pinned seeds pass |
| 300 seeds each of `clock-jumps` and `sleep`, from 29,600,000 | No failure |
| 17,905 puts with `PXAT` and idle spells, through pauses, kills, a restart and throttling | None was refused, and no deadline moved. Twelve were gone. None was synced, so we could not tell those from the losses that a failover allows |
| One TLS node with three helpers, 600 idle callers, and 15 threads each of honest, revoked, outdated and guessing clients, for 25 s | All 3,220 honest logins passed, the slowest in 0.26 s. All 6,584 others got `WRONGPASS`. The idle callers were closed within 13 s |

## The changed tests

None is weaker. Three lost their mark of an expected failure, and kept their checks. The test of a leader that stops now has to pass, and a new one holds the crash as a known issue. The reader ran none of them.

## Afterwards

Both proposed patches were applied, each with a test that failed before: `GT` is refused while a postponement may be taken back, and such a shard does not sleep.
