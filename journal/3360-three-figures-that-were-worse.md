# Three figures that were worse than 0.1.0

2027-01-10

[3250](3250-longer-runs.md) found a slower flood, more CPU at Kestrel's load, and a longer gap after a crash. **The first two are now within a few percent of 0.1.0. The gap is still about 14 ms longer, and the flood is 3.3 times Redis, where the target is 4.**

## The figures

`24a31d73` took turns with this build on an AMD EPYC of 32 cores, by the commands of 3250, each with its own `edkv bench`. The race and the first three crashes ran on `06ffc84c`, and the rest on `770bc3c7`. No answer was wrong, and no request failed except at a crash. Times are in ms.

| Load | Figure | 0.1.0 | Now |
|---|---|---|---|
| Pipelined puts, one core a node | Thousands a second | 1,000; 949; 1,054 | 1,020; 1,054; 1,084 |
| | Redis 8.8.0 | 318, 322, 322 | 314, 323, 305 |
| | Ratio | 3.14, 2.95, 3.27 | 3.25, 3.26, 3.56 |
| | CPU for a put, in µs | 2.89, 3.05, 2.74 | 2.83, 2.74, 2.67 |
| | Stolen cores | 0.001 each | 0.001, 0.000, 0.001 |
| The same, with 0.1.0 alone under the new benchmark | Thousands a second | **1,104; 1,043; 1,101** | |
| Kestrel's | Put p99 | 0.63, 0.64, 0.62 | 0.63, 0.63, 0.61 |
| | The worst second's put p99 | 0.96, 0.69, 0.70 | 0.81, 0.93, 0.72 |
| | Sync p99 | 11.3, 11.7, 11.5 | 11.4, 11.3, 11.3 |
| | Cores | 3.40, 3.55, 3.49 | 3.40, 3.54, 3.35 |
| | Stolen cores | 0.003, 0.005, 0.006 | 0.004, 0.004, 0.003 |
| A million, six cores a node | Put p99 | 3.1, 8.4, 2.4 | 5.0, 6.6, 0.70 |
| | The worst second's put p99 | 15.7, 18.6, 3.8 | 16.9, 29.6, 0.98 |
| | Sync p99 | 19.8, 28.4, 16.8 | 20.1, 24.8, 13.1 |
| | Cores | 14.9, 14.7, 14.9 | 15.2, 15.0, 12.8 |
| | Stolen cores | 0.22, 2.08, 0.29 | 0.97, 0.93, 0.005 |
| A crash | Gap | 45, 54, 45, 49, 51, 46 | 59, 66, 58, 53, 77, 60 |
| | Put p99 | 1.2, 2.9, 0.8, 1.2, 1.8, 1.2 | 1.6, 3.8, 1.4, 3.9, 9.0, 2.7 |
| | Stolen cores | Up to 0.007, but 0.027 in the fifth | Up to 0.007, but 0.023 in the fifth |

**Part of the gain is the benchmark's.** The new one no longer burdens the nodes with the lab's fault library, and 0.1.0's still does. Under the same benchmark, 0.1.0's flood is about 3% faster than this build's. Kestrel's load was not repeated in that way.
The million's tail follows the stolen cores, so its runs compare nothing.

## The causes

- **The flood.** Side by side, two functions had grown, each by about 1% of a node: the marking of changed keys for [increments](2800-increments-of-checkpoints.md), and the one that runs a command. Marking looked each key up a second time, behind a branch that is a coin's toss. The second growth was not traced to any line.
- **Kestrel's load.** The loops took 0 to 6% more, most of it in prefetching and in running a command. In the worst runs, threads other than the usual two loops and the log took 0.3 to 0.5 cores more. The likely reason is that the clients' loop is near the 75% at which a second joins it. Switching off deferred applying or reserved seats changed nothing.
- **The crash.** Each [look for the link check's pass](3041-one-shard-heard-of-the-check.md) took one of the node's turns at retrying. By the arithmetic, those used up the burst, and the logs showed elections spread over 17 ms, against 2. The rest is the check's round trip and up to one look. The run of 77 ms was not traced.

## What each change gains

| Change | By itself |
|---|---|
| A held campaign takes one turn (`c7570f99`) | Gaps of 55, 56 and 60, against 58, 59 and 89, while 0.1.0 had 47, 47 and 46. With the six runs above, that proves little |
| No fault library in a benchmark without an event (`27a576db`) | Its opens took 0.9% of a flood's profile. 0.1.0's flood is 4 to 10% faster without it, though those runs also had no Redis beside them |
| Marking with no second lookup and no such branch (`7a6b629e`) | While changes are tracked, a follower's put takes 176, 191 and 207 ns, against 197, 214 and 224. Otherwise nothing |
| Turns of 300 µs for a class that has had a full loop to itself for a second (`60b2e194`) | CPU for a request falls by 4.5% in the flood, 9% with no pipeline, 5% for gets, and 6% on one hot shard |

The third row is from the store alone, on a busy Intel machine, with four builds taking turns in one program.
The last is from twelve turns of 1 s for the flood and three for the others, with the second's wait cut to 20 ms. Single turns of the flood varied by a quarter.

A quiet client ends the long turns, so a flood beside one gains nothing. Its put p99 was 3.2 and 2.0 with the rule, and 2.2 and 1.8 without. A client that sends less than once a second can wait 200 µs longer.

## Tried, and not kept

| Idea | Result |
|---|---|
| The slot's CRC in words of eight bytes | 2.0% of the profile, against 1.8 |
| That CRC by shifts, with no table (`3202a960`) | From 9 ns less to 7 more, of about 200 |
| A follower fetches the next key's way again, as a leader does (`0611cebd`) | From 2 ns less to 5 more |
| No yield between a checkpoint's chunks | 937 and 971 thousand puts, against 1,049 and 981 |
| No second prefetch of a shard under its lock | 736 and 865, while the machine was probably disturbed |

## Where a flood's time goes

These are from one profile on the AMD, before the last two changes. A put takes about 2.9 µs over the three nodes.

| Part | Percent | ns a put | The limit |
|---|---|---|---|
| The kernel: waking clients, and switching threads | 13 | 390 | One wake for each pipeline |
| The rest of the kernel: TCP and the disk | 20 | 580 | A read and a write for each pipeline, and four copies to peers |
| Prefetching, which is waiting for memory | 15 | 440 | About ten lines a key, on each of three nodes |
| Writing the record | 8 | 250 | Five loads that depend on each other, three times |
| Copies and checksums | 7 | 210 | 10 ns a pass, by [1040](1040-after-the-reply.md) |
| Parsing, dispatch, rounds, checkpoints and the rest | 37 | 1,030 | No function has over 5% |

A minimal store carried 4.5 million puts on an Intel machine, or 0.67 µs a put.

**Four times Redis needs a sixth less than today's 2.75 µs, and no local change that we found is worth a twentieth.** It would take fewer cache lines for each key, or fewer system calls for each pipeline. [Fat LTO and a guided build](1031-the-builds-profile.md) would give 3% and 6%.
Kestrel's load is nearly half kernel, since its loops sleep about 20,000 times a second. 2.4 cores need larger batches, which the put's budget of 1 ms has little room for.
The crash would gain a round trip if the check ran beside the pre-vote. That changes the rules of elections, and was not tried.

## Two seeds that failed

The simulator's `seeds_drawn_from_the_sources_pass` failed on a build of `06ffc84c`. Neither seed was replayed, so we do not know whether these changes have any part in them.

| Replay | Finding |
|---|---|
| `edkv-sim splits --replay 237818964410371` | `Durable`: n1 committed 8.106, in a log that parts from the one committed to 3.31 |
| `edkv-sim memory --replay 237818964410493` | `NeedlessElection`: with large packets dropped everywhere, shard 1 lost 5 puts |

Both were traced later, and by the code neither comes from these changes: see [3303](bugs/3303-a-forgotten-shards-number-was-given-out-again.md) and [3460](bugs/3460-a-check-was-smaller-than-what-blocked-the-link.md).
