# Stepping aside lands

2027-01-10

[Stepping aside](2760-a-sick-node-steps-aside.md) was taken out because [two tests failed](2762-a-second-reading-of-stepping-aside.md#what-still-fails). A third reader traced those, and four more failures.

## Figures

`24a31d73` and `aeae9e80` took turns, three times each, on an otherwise idle AMD EPYC of 32 cores. Three nodes of two cores had real packets under Reno, an MTU of 1,500, and 150,000 puts and 3,000 syncs a second. Each spell lasted 5 s, and the last 7.
The p99s, in ms, are of zone a's shards from 2 s into the spell. Clients had no delay to any node. No answer was wrong.

| Fault in zone a | 0.1.0: put, sync | It led nothing after, s | Put p99 | Sync p99 |
|---|---|---|---|---|
| 50 ms more round trip | 1.4, 61 | 1.3, 1.3, 1.3 | 1.3, 1.7, 1.2 | 15, 19, 15 |
| Stopped for 30 ms in 100, as a relapse | 32, 41 | 0.8, 0.8, 0.8 | 1.2, 1.3, 1.1 | 14, 14, 14 |
| 2% loss, as a relapse | Timeouts | 0.8, 0.8, 0.8 | 1.2, 1.2, 1.3 | 14, 14, 14 |
| Two busy processes on each core, as a relapse | 5 to 6, 18 to 21 | 0.8, 0.8, 0.7 | 1.1, 0.9, 0.9 | 14, 13, 14 |
| 0.5% loss | Timeouts | It stayed, on its bundles | 1.4, 1.3, 1.3 | 17, 16, 16 |
| 50 ms more and 1% loss | Timeouts, and cut epochs in two runs | 1.6, **2.4, 2.1** | 2.8, **283**, 1.2 | 17, **272**, 15 |

The new build failed no request and cut no epoch. Its longest gap was 79 ms, except in the last row, where it was **0.8, 1.3 and 0.8 s**. Put p99 misses 1 ms in most rows, as 0.1.0's does with only a delay.
Links that are slow and narrow were run only in the simulator and in torture.

## What was mended

| Failure | Cause | Change |
|---|---|---|
| A stop in a flood cut an epoch | Silence ended the stopping leader's term, and it exited with its release still in the stall | It stays until a voter campaigns, as it did after stepping down by choice. A lone survivor that is stopped while it still leads takes 10 s, or ten leases if that is longer |
| `held-locks`, seed 95 | [Older](bugs/3061-a-lapsed-proof-kept-keys-too-long.md). Pulses had only shifted the draws | The leader waits for a report |
| `sick-nodes`, seed 291, left late with 77 ms of delay in one direction | Writers waited after the delay began, so the node took it for its own queue | A round trip that is the same in two readings, to a millisecond, is no queue of small writes, since flow control would be draining that |

The last rule first had no condition on the writes. An even overload of five replicas then moved every shard: large writes can keep a queue perfectly steady.

## Two failures that remain

**`node`, seed 102340.** The link carries 394 kB a second, once scaled, which is just over a crawl. So only the rule of 32 leases could end the term, and that rule is off for a whole inquiry once any entry has committed in it.
Counting from the last commit should mend the seed, and is the commit "Count a slow tail's wait from the last commit". But two seeds of four of `slow-five-bursts`, an even overload, then had an election, so it was taken back. With pulses the seed draws another story, and passes. The fault is still there, and loses nothing.

**`sick-nodes`, seed 389.** Two nodes of five turn slow and narrow at once. Both have their verdict after 0.6 s, and their tails have committed after 0.8 s. But they have no lease until 1.2 s, behind a queue of 350 ms that their tails cannot explain.
By its size that queue is checks of their links, at 32 KiB for each peer, which each begins because the other's leaders are silent. The packets were not traced.

## The gap when links are both slow and lossy

With 50 ms more and 1% loss under Reno, on a crowded machine, the gap was 1.4 and 5.4 s in two runs, and 2.6 s when the delay followed the loss. The verdict comes in time, and the tail must then cross. `ss` showed one connection, with a window of ten packets, and no bundle.
The kernel remembers the least round trip, 4 ms, for minutes. So a round trip of 58 ms passes for [a narrow path's queue](2940-a-second-reading-of-bundles.md#bundles-made-it-worse), on which further connections lose puts.
One connection cannot tell the two apart. It would take a trial, of whether a second connection adds throughput, and a wrong answer costs acknowledged puts. That was not built.

## Whether the tests had been weakened

| Narrowing | Verdict |
|---|---|
| `sick-nodes` drew delays only up to 80 ms | Wrong: it hid a fault of the system. It draws up to 90 ms again, and the known issue's test now passes |
| It runs only fixed seeds in CI | A real weakening, and it stays. Of 600 seeds only 389 fails, so 80 fresh ones would fail about one run in eight |
| A slow disk is no cause | Right. The followers commit without the leader's disk, and the rule for stalled leaders covers a disk that is a window behind |
| A backlog is no cause | Right for a node that is merely full. But a node whose links are only narrow keeps its shards, which is a known issue with a test |

## Busy machines

Many tests assume that a shard stays at home, and CI starves their nodes. By reading:

- Waits for a core are never compared among nodes that share their cores, as a test's nodes do.
- The limits are parts of a lease. Most end-to-end tests have one of 1.5 s, so a delay must be 150 ms, on both links, for 7.5 s.
- A lease under 200 ms made a node touchy: at 50 ms, a round trip of 5 ms was long. The limits now never fall below the default's.
- The thread that carries pulses was excused only its waits for a core. Now it is excused its latest waking, whatever the cause.
- One huge put on links that are all slow holds no writer, and so could pass for a delay. An old tail now counts as the node's own load.

The nodes' logs were then watched through 291 end-to-end tests, ten at once on four cores, and through 15 short runs of torture beside CI's five scenarios of the promises. Nodes waited for a core for up to 74% of the time.
Each of the eleven spells that were seen had a fault that its test had made. Two runs of `slow-handovers` could not fill their window, with no node aside, while three such floods shared the four cores. Run alone, it passed. The machine's memory was also nearly full then, so the cause is not proven.

## The older probes

None became needless. A link check and probation both send large messages, to find a path that drops those, and a pulse is small. They also serve clusters of version 3, which have no pulses.
