# Sweeps before the release

2027-01-10

## The problem

CI draws 21,000 new seeds whenever the simulated code changes, and three of five draws had failed. One draw takes about half an hour of one core, and we had about four cores for an hour.

Most old failures came from two trials: a sick leader, and a slowness that all machines share. So a temporary patch skipped every seed that has neither. That runs the same seeds as CI would, at a fraction of the cost.
Another patch drew the sick leader's defect again until it was of a chosen kind. Its seeds do not replay without it.

## The sweeps

The seeds begin between 35,900,000,000 and 35,990,000,000. "Every target" is in CI's proportions, and each such sweep was cut short in its last draw.

| Code | Sweep | Seeds | Failed |
|---|---|---|---|
| `8d84b748` | Every target | 51,050 | 2 |
| `8d84b748` | The two trials: `memory` and `node` | 46,000 | 12 |
| With [3460](bugs/3460-a-check-was-smaller-than-what-blocked-the-link.md), [3591](bugs/3591-a-narrow-leader-took-tail-after-tail.md) and a first try at [3590](bugs/3590-a-stall-went-unreported.md) | The two trials: `memory`, from the same seed | 29,000 | 8 |
| With 3590 | The same | 67,000 | 4 |
| The same | The two trials: `raft`, `node` and seven more | 61,400 | 2 |
| With two fixes of [3594](bugs/3594-three-faults-of-the-simulator.md) | Every target | 16,602 | 0 |
| The same | 1,525 forced trials of narrow links | 30,000 | 1 |
| The same | 460 forced trials of the narrowest links | 56,000 | 4 |
| With [3592](bugs/3592-an-idle-leader-without-a-lease-stayed.md), and all of 3594 | 973 such trials | 120,000 | 11 |
| The same | Every target | 13,800 | 0 |
| With [3593](bugs/3593-one-report-passed-for-a-stall.md), but not its sibling | The two trials: CI's fixed seeds | 10,600 | 0 |
| The same | The two trials: `raft`, `node` and `memory` | 162,500 | 3 |
| With every fix | Every target | 35,204 | 0 |
| The same | `cluster`, `splits`, `rewind` and `sleep` | 4,962 | 0 |

The failures on the narrowest links that outlast 3592 are [3596](bugs/3596-a-link-too-narrow-for-a-release.md), which is open. We traced five of them.

The 37 property tests that draw from the sources passed with 17 or more other seeds each, set by `PROPTEST_RNG_SEED`.
The overload tests have fixed seeds, but any change to the protocol shifts their course. Two failed on the way, as 3590 and 3593 tell. All 45 of CI's pass with every fix, and the simulator catches the 22 mutants of leases, stalls and handovers.

## Two that are left

`memory` seed 35915300212 stops a shard for 20 leases, and loses nothing. The leader's disk is slow, and another shard's unflushed writes hold its memory. It crashes after seven leases, just before it would have resigned.
It has then forgotten its disk's fault, wins the next election, and takes eight leases more to resign.
Seed 35963200244 is the same story with links that drop large messages. In both, the shard had no tail at the crash, so its replica was not on probation.

`memory` seed 35962000547 stops a shard for 19 leases, and loses nothing. Each of the leader's flushes takes four leases, which is under the deadline. After each flush two other shards write, and the third gets no write in. By the trace it waits for memory, but we did not confirm that.

Those were three of over 100,000 seeds of `memory`, and the last two fail at `8d84b748` too. No fix was tried, so neither has a mark, and a draw that meets one fails.

## The chance that a draw fails

Before, by these rates, it was about 40%: a tenth each for `memory`, `cluster` and `raft`, and a fifth for the variants of `node`. All but the first rest on one to three failures.

Those two causes account for about 1% of draws. But the last rounds of the two trials still found two new causes, and the targets that run whole clusters have had only about five draws in all.
So causes that nobody has met may still fail one draw in ten, or more.
