# Torture at full load

Begun on 2027-01-04, and added to since.

Every scenario was played at 150,000 puts, as many gets and 3,000 charges a second, on 64 shards with zones 4-8 ms apart.
The machine had 32 virtual cores, and compilers and other tests were using it at the same time. "Machine idle" is the mean
over each run. Where the rate of puts is short of 150,000, the clients themselves could not keep their schedule.

**No run broke any of the five promises, charged for a vanished record, gave a false fate, or lost more than the window.**
But some runs failed other expectations, and the last of those [were explained later](038-why-slow-failed.md).
Every run at full load is accounted for here or there.

## First attempt, at cd4f3b2

`kill` with 3 replicas passed twice. `sigterm` lost 159 puts with 3 replicas and 1,325 with 5, so we stopped to find out why: see
"catching up a restarted node" in [bugs-found.md](006-bugs-found.md). With timers added to the lanes, `sigterm` with 3 replicas lost
nothing before the fix, but showed the long rounds; after the fix it lost nothing and showed none. With 5 replicas after the
fix, it lost 812 puts in one run, in which lanes were getting about a fifth of a core, and nothing in the next.

## All 28, at 6a9bdb6

| Scenario | Replicas | Seconds | Puts/s | Writes lost | `LOST` | Longest loss | Machine idle | Result |
|---|---|---|---|---|---|---|---|---|
| sigterm | 3 | 14 | 148,714 | 0 | 0 | 0 ms | 60% | passed |
| sigterm | 5 | 26 | 148,965 | 0 | 0 | 0 ms | 52% | passed |
| kill | 3 | 20 | 148,714 | 2,390 | 2,178 | 23 ms | 40% | passed |
| kill | 5 | 51 | 147,365 | 4,378 | 4,135 | 31 ms | 11% | passed |
| divergent-tail | 3 | 13 | 148,977 | 18,075 | 12,943 | 174 ms | 10% | passed |
| divergent-tail | 5 | 31 | 147,860 | 16,963 | 13,402 | 173 ms | 16% | passed |
| pause | 3 | 19 | 148,890 | 85 | 399 | 0 ms | 20% | passed |
| pause | 5 | 50 | 145,721 | 937 | 1,515 | 1 ms | 9% | passed |
| kill-all | 3 | 21 | 148,717 | 7,495 | 7,465 | 101 ms | 49% | passed |
| kill-all | 5 | 48 | 136,962 | 5,564 | 7,033 | 103 ms | 20% | passed |
| billing | 3 | 13 | 148,839 | 10,839 | 11,949 | 101 ms | 63% | passed |
| billing | 5 | 26 | 148,955 | 10,921 | 12,431 | 106 ms | 43% | passed |
| slow | 3 | 50 | 140,569 | 29,579 | 26,062 | 125 ms | 17% | passed |
| slow | 5 | 44 | 119,134 | 21,395 | 18,818 | 138 ms | 15% | **failed** |
| partitions | 3 | 17 | 147,836 | 5,796 | 4,374 | 157 ms | 13% | passed |
| partitions | 5 | 19 | 149,137 | 4,094 | 3,073 | 178 ms | 30% | passed |
| zone-cut | 3 | 12 | 148,738 | 19,242 | 14,019 | 176 ms | 32% | passed |
| zone-cut | 5 | 24 | 148,039 | 17,575 | 13,403 | 173 ms | 20% | passed |
| no-majority | 3 | 13 | 142,991 | 0 | 167 | 0 ms | 25% | passed |
| no-majority | 5 | 14 | 146,195 | 13,944 | 11,804 | 178 ms | 32% | passed |
| empty-disk | 3 | 16 | 145,461 | 5,643 | 4,377 | 174 ms | 38% | passed |
| empty-disk | 5 | 116 | 103,819 | 9,019 | 10,377 | 121 ms | 3% | **failed** |
| old-disk | 3 | 30 | 125,411 | 6,761 | 6,327 | 168 ms | 2% | passed |
| old-disk | 5 | 70 | 138,456 | 6,978 | 6,001 | 143 ms | 14% | passed |
| damaged-log | 3 | 18 | 129,054 | 7,019 | 5,850 | 106 ms | 1% | passed |
| damaged-log | 5 | 28 | 120,760 | 14,279 | 11,375 | 144 ms | 5% | passed |
| full-disk | 3 | 14 | 148,886 | 13,153 | 9,940 | 178 ms | 30% | passed |
| full-disk | 5 | 18 | 147,372 | 19,539 | 16,313 | 171 ms | 16% | passed |

## Eight more at b6be103, after the lanes began to send on a beat

| Scenario | Replicas | Seconds | Puts/s | Writes lost | `LOST` | Longest loss | Machine idle | Result |
|---|---|---|---|---|---|---|---|---|
| slow | 3 | 39 | 148,659 | 124,111 | 92,503 | 249 ms | 26% | passed |
| slow | 5 | 120 | 112,409 | 0 | 0 | 0 ms | 6% | **failed** |
| empty-disk | 3 | 5 | 143,454 | 228 | 188 | 0 ms | 17% | **failed** |
| empty-disk | 5 | 93 | 125,405 | 2,505 | 2,722 | 0 ms | 8% | passed |
| sigterm | 3 | 13 | 147,484 | 0 | 0 | 0 ms | 54% | passed |
| sigterm | 5 | 27 | 147,979 | 0 | 0 | 0 ms | 18% | passed |
| kill | 3 | 21 | 147,357 | 3,470 | 3,108 | 50 ms | 20% | passed |
| kill | 5 | 218 | 122,858 | 10,613 | 11,201 | 70 ms | 12% | passed |

The other 20 were not played: the machine was too busy to learn more. `empty-disk` with 3 replicas failed because the machine's
disk really did fill up. All three nodes exited and said so, as they should, and so nothing could be read back.

## A starved cluster held elections instead of only slowing down

`empty-disk` with 5 replicas at 6a9bdb6 never became whole in 90 s. The machine was 1-4% idle for that time, and some shards went through
150 epochs. It passed twice later, once at the same commit, which clears nothing: at b6be103 it needed 93 s in all, and `kill` with 5
replicas 218 s.

Heartbeats share a thread and a connection with the entries. So a lane that gets a fraction of a core, with 3 replicas to catch up or 4
to feed, misses its leases. Each election costs more work and can lose puts. Backpressure does not come first, because the default
window (250 ms) is longer than the lease (200 ms). A thread and a connection for heartbeats alone would probably end this. A connection
[has since been added](031-slower-not-leaderless.md), but no thread.

## `slow` with 5 replicas failed all four times

| Commit | One slow follower | The leader's death | Afterwards |
|---|---|---|---|
| 6a9bdb6 | **47,952 of 2.6 million puts failed** | lost puts, as it should | whole |
| 6a9bdb6 | **26,461 of 1.8 million failed** | lost puts, as it should | whole |
| 6a9bdb6 | **743 of 3.5 million failed** | **lost nothing** | whole |
| b6be103 | none of 3.5 million failed | **lost nothing** | **not whole in 90 s** |

In this scenario one node leads every shard, and with 5 replicas it has one lane. In each run the machine fell to 3% idle or less, and
in the second that lane was seen getting 14% of a core. That would explain the failed puts. But in three runs of the four, latency
began to climb 9 or 10 s in, which is about when the slow follower outgrows its buffer of 4 MiB. With 3 replicas it did not. We have not
ruled out a cause of our own, and it needs a quiet machine to tell.

Where the death lost nothing, no sync said `LOST` either, so the leader must have given up office in good order before it was cut off.
Our reading, not confirmed: one delayed connection of the relay carries about 21 MB/s, which is less than the load, and the heartbeats
queued behind the entries. If so it is the same weakness as above. The scenario has been left as it is.

## While [looking for the causes](031-slower-not-leaderless.md)

All with 5 replicas, and with probes in the nodes.

| Code | Scenario | Cores | Result |
|---|---|---|---|
| 5c1dacb | slow | 32 | **failed**: 1,315 of 3.5 million puts failed with one slow follower, and the leader's death lost nothing |
| 5c1dacb | empty-disk | 32 | passed, with 60 needless elections |
| with pulses | slow | 32 | passed |
| with pulses | empty-disk | 32, and 12 | passed both |
| 5c1dacb; with pulses, twice; with short turns too | sigterm | 8 | **none of the four had finished** when stopped, after 80 or 45 s |

## All 42, at a299739

Each was played once. The first three ran one at a time, and the rest two at a time.

| Scenario | Replicas | Seconds | Puts/s | Writes lost | `LOST` | Longest loss | Machine idle | Result |
|---|---|---|---|---|---|---|---|---|
| slow | 5 | 36 | 147,731 | 23,699 | 22,368 | 101 ms | 49% | **failed** |
| empty-disk | 5 | 16 | 143,884 | 7,024 | 5,623 | 177 ms | 69% | passed |
| sigterm | 5 | 24 | 148,964 | 0 | 0 | 0 ms | 64% | passed |
| kill | 5 | 43 | 149,062 | 2,732 | 2,501 | 25 ms | 42% | passed |
| slow | 3 | 40 | 148,788 | 4 | 2,994 | 0 ms | 43% | passed |
| empty-disk | 3 | 15 | 143,310 | 6,004 | 4,682 | 179 ms | 42% | passed |
| divergent-tail | 5 | 24 | 148,869 | 18,860 | 13,853 | 175 ms | 45% | passed |
| sigterm | 3 | 13 | 148,781 | 0 | 0 | 0 ms | 47% | passed |
| kill | 3 | 20 | 148,829 | 3,051 | 2,671 | 27 ms | 34% | passed |
| pause | 5 | 34 | 149,051 | 449 | 705 | 3 ms | 40% | passed |
| divergent-tail | 3 | 13 | 148,748 | 17,990 | 12,866 | 179 ms | 52% | passed |
| pause | 3 | 19 | 148,873 | 491 | 691 | 3 ms | 36% | passed |
| kill-all | 5 | 31 | 145,922 | 5,543 | 8,072 | 104 ms | 42% | passed |
| kill-all | 3 | 23 | 145,165 | 9,206 | 10,577 | 105 ms | 40% | passed |
| billing | 5 | 26 | 148,872 | 10,789 | 12,361 | 104 ms | 42% | passed |
| billing | 3 | 13 | 148,404 | 9,787 | 11,209 | 107 ms | 51% | passed |
| partitions | 5 | 18 | 148,913 | 4,057 | 3,051 | 179 ms | 42% | passed |
| partitions | 3 | 17 | 148,861 | 6,386 | 4,808 | 178 ms | 39% | passed |
| zone-cut | 3 | 12 | 148,531 | 18,324 | 13,377 | 177 ms | 32% | passed |
| zone-cut | 5 | 23 | 148,530 | 17,266 | 13,045 | 173 ms | 42% | passed |
| no-majority | 3 | 13 | 141,229 | 249 | 1,000 | 2 ms | 62% | passed |
| no-majority | 5 | 14 | 138,229 | 139 | 663 | 2 ms | 52% | passed |
| old-disk | 3 | 21 | 144,467 | 6,219 | 5,472 | 175 ms | 46% | passed |
| old-disk | 5 | 23 | 146,684 | 7,042 | 5,696 | 174 ms | 46% | passed |
| damaged-log | 3 | 14 | 142,094 | 6,360 | 5,286 | 179 ms | 48% | passed |
| damaged-log | 5 | 18 | 140,679 | 7,188 | 5,722 | 179 ms | 48% | passed |
| full-disk | 3 | 15 | 148,764 | 16,170 | 12,378 | 183 ms | 45% | passed |
| full-disk | 5 | 16 | 148,764 | 19,137 | 15,184 | 179 ms | 39% | passed |
| drain | 3 | 30 | 148,849 | 0 | 0 | 0 ms | 33% | passed |
| drain | 5 | 31 | 148,950 | 0 | 0 | 0 ms | 35% | passed |
| interrupted-moves | 3 | 19 | 147,707 | 6,222 | 5,378 | 104 ms | 39% | passed |
| interrupted-moves | 5 | 20 | 147,969 | 4,980 | 4,332 | 103 ms | 39% | passed |
| replace | 3 | 17 | 148,763 | 1 | 145 | 0 ms | 43% | passed |
| replace | 5 | 16 | 148,699 | 21 | 110 | 0 ms | 48% | passed |
| home | 3 | 17 | 148,803 | 15,405 | 11,671 | 106 ms | 48% | passed |
| backup | 3 | 11 | 148,821 | 55 | 106 | 0 ms | 40% | passed |
| home | 5 | 19 | 148,949 | 8,024 | 6,400 | 103 ms | 47% | passed |
| backup | 5 | 12 | 148,743 | 0 | 29 | 0 ms | 31% | passed |
| restore | 3 | 10 | 148,693 | 3,885 | 2,723 | 103 ms | 42% | passed |
| recover | 3 | 10 | 148,741 | 3,862 | 2,741 | 103 ms | 31% | passed |
| restore | 5 | 11 | 149,034 | 2,514 | 1,780 | 104 ms | 42% | passed |
| recover | 5 | 16 | 147,629 | 2,302 | 1,767 | 103 ms | 34% | passed |

## Open for a while: `slow` with 5 replicas, on a saturated machine

At a299739 the leader kept its shards, its death lost puts, and the cluster became whole. But 631 of 3.5 million puts failed while only one
follower was meant to be slow. Other work held the machine at 2 or 3% idle for 16 of the first 18 s, with about 48 threads ready to run on
32 cores. Our reading, not confirmed: the healthy replicas were starved too, so the window rightly filled; and a refused put of a hot key
fails at once if a later one overtakes it. The leader's one lane needs two thirds of a core here, and a second lane might leave more slack.
We did not play it again.

With 3 replicas the leader's death lost only 4 writes. The window is full for part of the time under a slow majority, so how much that
death loses may be a matter of luck.

## Open for a while: on an overloaded machine, the short form's faults may not bite

The short suite failed 3 of 44 with pulses, at a load average of about 75, and 6 of 44 with short turns too, at about 170. Those were `billing`,
`partitions`, `replace`, `interrupted-moves` and `kill-all`. No promise broke. Each time a fault lost no put, or stopped no charge. In one record,
the shards were already stalled before the first fault. To see whether the changes were to blame, we played the old and the new code side by side on
12 overloaded cores. With 40 clusters at once, the old failed 0 of the 9 runs that finished, and the new 2 of 10. With 32, each failed 1 of 16. With less
load, those first three scenarios passed 6 of 6 on both. At a299739, at a load average of about 40, the suite passed 44 of 44.

## All 44, at d81eede

Each was played once: `slow` alone, and the rest two at a time. **All passed.** The two failures above
[were closed](038-why-slow-failed.md) before this. An earlier `will` with 5 replicas, on 16 busy cores and not a release build,
was stopped without a verdict; it also passed alone, shortly before these.

| Scenario | Replicas | Seconds | Puts/s | Writes lost | `LOST` | Longest loss |
|---|---|---|---|---|---|---|
| slow | 3 | 40 | 148,821 | 22,212 | 18,017 | 249 ms |
| slow | 5 | 35 | 148,793 | 2,589 | 3,955 | 249 ms |
| will | 3 | 37 | 148,861 | 1,464 | 1,599 | 8 ms |
| will | 5 | 76 | 149,100 | 1,719 | 1,890 | 8 ms |
| kill | 3 | 24 | 148,833 | 3,422 | 2,995 | 27 ms |
| kill | 5 | 41 | 149,124 | 3,524 | 3,067 | 33 ms |
| sigterm | 3 | 14 | 148,821 | 0 | 0 | 0 ms |
| sigterm | 5 | 25 | 149,094 | 0 | 0 | 0 ms |
| pause | 3 | 18 | 148,883 | 1,131 | 1,152 | 16 ms |
| pause | 5 | 29 | 149,135 | 850 | 1,034 | 8 ms |
| kill-all | 3 | 26 | 144,892 | 9,158 | 10,969 | 112 ms |
| kill-all | 5 | 29 | 140,457 | 7,338 | 10,153 | 108 ms |
| divergent-tail | 3 | 13 | 148,828 | 18,400 | 13,197 | 179 ms |
| divergent-tail | 5 | 26 | 149,083 | 17,285 | 12,919 | 179 ms |
| billing | 3 | 15 | 148,820 | 11,360 | 12,328 | 109 ms |
| billing | 5 | 24 | 149,085 | 11,144 | 12,492 | 112 ms |
| partitions | 3 | 17 | 148,874 | 6,603 | 4,974 | 179 ms |
| partitions | 5 | 17 | 149,101 | 4,187 | 3,102 | 178 ms |
| zone-cut | 3 | 12 | 147,920 | 18,231 | 13,388 | 178 ms |
| zone-cut | 5 | 19 | 148,413 | 17,449 | 13,149 | 172 ms |
| no-majority | 3 | 13 | 136,779 | 548 | 1,217 | 26 ms |
| no-majority | 5 | 14 | 136,831 | 895 | 1,601 | 65 ms |
| empty-disk | 3 | 16 | 140,237 | 6,110 | 4,742 | 178 ms |
| empty-disk | 5 | 16 | 141,202 | 8,483 | 7,292 | 160 ms |
| old-disk | 3 | 21 | 144,856 | 6,701 | 6,217 | 178 ms |
| old-disk | 5 | 22 | 141,289 | 7,302 | 6,062 | 175 ms |
| damaged-log | 3 | 16 | 140,472 | 6,246 | 4,653 | 179 ms |
| damaged-log | 5 | 15 | 139,915 | 7,220 | 5,736 | 177 ms |
| full-disk | 3 | 15 | 148,836 | 15,007 | 11,500 | 182 ms |
| full-disk | 5 | 16 | 149,112 | 18,693 | 14,292 | 179 ms |
| drain | 3 | 40 | 148,780 | 0 | 0 | 0 ms |
| drain | 5 | 42 | 148,690 | 0 | 0 | 0 ms |
| interrupted-moves | 3 | 22 | 146,689 | 7,405 | 6,935 | 133 ms |
| interrupted-moves | 5 | 24 | 145,789 | 6,741 | 6,211 | 113 ms |
| replace | 3 | 18 | 148,736 | 207 | 327 | 7 ms |
| replace | 5 | 19 | 148,785 | 267 | 354 | 19 ms |
| home | 3 | 18 | 148,838 | 13,456 | 10,351 | 108 ms |
| home | 5 | 20 | 149,073 | 9,044 | 7,278 | 121 ms |
| backup | 3 | 12 | 148,825 | 161 | 200 | 5 ms |
| backup | 5 | 12 | 149,098 | 142 | 130 | 3 ms |
| restore | 3 | 10 | 148,545 | 3,967 | 2,857 | 105 ms |
| restore | 5 | 10 | 149,086 | 2,570 | 1,819 | 110 ms |
| recover | 3 | 11 | 148,729 | 4,088 | 2,872 | 105 ms |
| recover | 5 | 12 | 148,552 | 2,539 | 1,836 | 111 ms |

## `replace` lost puts only by luck

Its short form with 3 replicas failed once, at e837079: every promise was kept, but no write was lost. The script healed the cut just after
the kill, so the relay could deliver what the dead node had sent, and the followers store it before they held an election. Then only puts that had
not yet been sent are lost. That is inferred, not traced in the record. The table above shows it too: that scenario's losses span 7 and 19 ms, where a cut of 100 ms should show. The script now
heals after the failover, with the same times, load and expectations. Its first runs lost 44 and 68 writes, over 94 and 100 ms.
An independent review, by reading, found the new script as strict and the cause plausible, though it could not
rule out another. It noted that the replacement's crash may now come a little later in the moves. So the script now waits for the failover,
and heals, before it starts the replacement. From there on it is as it first was. Its first runs in that form lost 63 and 40 writes, over 105 and 97 ms.
At full load with 3 replicas (22bb891, a development build, one run) it lost 2,993 over 105 ms, and passed.

## `will` did not show that a will was used

It would have passed with no executor at all. Timing a failover from outside would assert a speed, so each replica counts the terms that it stands for
while only a will frees it from its promise, and the scenario demands one. If there is none it goes through its faults again, ten times at most, because a
busy machine can make every will late. The faults and their times are as they were. At 22bb891, with `EDKV_NO_EXECUTOR=true`, the short form counted 0 in 120
faults, and failed as it should. At full load with 5 replicas (a development build on 32 cores, one run) it counted 86, and passed in 75 s. That does
not clear [the run with no verdict](023-independent-checks.md#will-under-load), which had half the cores.

## Again, with the express thread and lanes that size themselves

At 8895eb5, a release build, all 22 scenarios passed at the first try with 3 replicas and with 5. But for `slow`, they ran two at a time. In ten of the
44 the clients reached only 139,000 to 147,000 puts a second.

At f801fcc, with narrow windows and the new rules for elections, all 44 passed at the first try again, run in the same way. In twelve the clients reached only 137,000 to 147,000.
And so did all 44 at 0a9bd3e, ten of them at 138,000 to 147,000.

## What the checking costs

`kill` with 3 replicas recorded 8 million operations in 21 s. The whole command took 28 s, with the start, the reading back and the
check, and no process of it grew past 1.5 GiB.
