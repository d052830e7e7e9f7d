# Where a slow put spends its time

2027-01-08

It follows [Clients on the first loops](960-clients-first-workers-last.md), and supersedes the pacing in [What a call costs](802-what-a-call-costs-the-client-and-the-node.md#packets).

Put p99 missed 1 ms on nine nodes, at 500,000 puts and at a million. **Now 500,000 is in budget. The million is at the edge, and only on a calm host. Nine nodes still miss.**
Times are in ms. Each figure is one run of 3 to 12 s, on one of three virtual machines of 32 cores, here called A, B and C. Most large runs kept their data in `/dev/shm`.
Puts and rounds also got cheaper between B and C. **The comparison of old and new, in turns, [was spoiled](#the-comparison-that-was-spoiled).**

## The trace

The commit "bench: trace where each slow put spends its time" records each slow put, each write of the client, each turn of a loop, and each wait for a shard's lock. Its script `blame` joins those with `perf`'s record of the scheduler.
These are the shares of the time of puts that took over 0.9, on A, in percent.

| Load | Sent late | Held in the client | Waiting for the loop | The loop's turn | Waiting for the generator |
|---|---|---|---|---|---|
| Kestrel's | 19 | 31 | 22 | 13 | 15 |
| On nine nodes | 23 | 22 | 8 | 5 | **42** |
| 500,000 | 8 | 23 | **42** | 19 | 8 |
| A million | 12 | 23 | **31** | 19 | 16 |

Most of the waiting is behind a loop that is running, since a stall leaves a backlog. So we counted the stalls themselves. At a million on B, a client loop spent 16% of its time waiting for locks,
and 6% in long waits behind another loop on the same core.

## What we changed

| Cause | Change | Evidence |
|---|---|---|
| Linux woke loops on each other's cores | A busy loop pins itself, and leaves when it has to wait. Nodes on one machine claim cores by the names of sockets | On B, Kestrel's load went from 3.4 cores to 3.1, and nine nodes from a p99 of 1.18 to 1.00. With a longer spin for locks too, 500,000 went from 0.90 to 0.74, and from 7.0 cores to 6.3 |
| Ten seconds after its start, a node released about 750 idle blocks in a row | A pause of 1 ms after each | At 500,000, that second's p99 was 2.4 to 3.3 on B, and 0.7 with pauses on C. We suppose that each release interrupts every core |
| A hold of 250 µs lasted until the generator's third turn | `batch_time` is 150 µs | Kestrel's p99 went from 0.81 to 0.66 on A, for 0.2 to 0.45 of a core. At 500,000 it went from 0.61 to 0.50 on C, with trimming off too |
| At a million from eight generators, a node went between three and four loops seven times in a second. Those seconds had 2.1 and 3.7, and the others 0.7 to 1.2 | After one wrong step down, a pool needs more room for the next. A loop that leaves gives each connection to the idlest | Unit tests only |
| A hiccup of 5 ms in the client turned its batching off for a second | Only callers that wait for each other do that. All of a client's links share one pace | Unit tests only. On nine nodes the shared pace **lost** at 250 µs: 1.19, against 1.04 with no holding. At 150 it had 0.86 against 1.00 |

**One change is the benchmark's own.** A generator now times the answers that have come before it writes again. That gained 0.03 at Kestrel's load, and nothing on nine nodes. Generators that poll, as at 500,000 and above, are unchanged.

## The million on C

All these runs had seats. All but one had the polling that is described below, and none had the steadier pools.

| Switches | Put p99 | Sync p99 | Cores | Cores that the host took |
|---|---|---|---|---|
| On the disk | 2.08 | 17.5 | 15.0 | 0.48 |
| None | 3.50 | 18.6 | 14.6 | 1.19 |
| Traced | 1.17 | 14.9 | 14.9 | 0.07 |
| Eight generators | 1.00 | 13.8 | 14.0 | 0.02 |
| No trimming, as in all rows below | **52.7** | 69.6 | 15.4 | 0.33 |
| `--batch-time 150us` | 1.03 | 14.3 | 15.5 | 0.21 |
| **No polling** | **0.76** | 13.8 | 12.9 | 0.04 |
| Workers up to 88% busy | 0.84 | 13.7 | 14.6 | 0.07 |
| A link counts as slow after 5 ms | 1.23 | 14.6 | 14.9 | 0.19 |

Without seats, it was 2.2 to 7.1 on A and 6.2 on B. **The 52.7 is not explained.** It lasted four seconds, in which one node moved its connections all the time, and added no loop.

## What lost

The code is in "server: try seats, polling and other slices for the loops", and the commits after it.

- **Polling for 60 µs before a sleep.** On B it seemed to be what brought the million under 1 ms. On C it only cost two cores. Polling for 300 µs, counted as work, took 18 cores and gave 48.
- **Another loop at half load.** The million went from 2.6 to 7.8, since more loops met on the same cores.
- **A longer time slice for workers** still left client loops behind them for 4% of the time.
- **Writes on a fixed grid** did what a shorter `batch_time` does.

## What is left

- **Nine nodes had 0.86 on B, and 1.13 to 1.38 on C.** The four generators are 97% busy, and a quarter of a slow put's time goes to their waking the nodes' cores. Eight generators gave 1.03.
- **Seats may hurt plain connections.** Those had 0.58 and 1.13 (traced) without seats. With seats they had 3.1 and 0.89, 0.46 with polling, and 7.1 with a fourth loop.
  A seated loop cannot avoid a flush or a checkpoint that has taken its core. "server: try keeping the background threads off the seats" is ready for a calm machine.
- **No target for cores is met.** At a million a request takes 4 µs, of which about two fifths are in functions that first touch a shard's or a key's lines.

## The comparison that was spoiled

`3d7d7654` and the new build took three turns each at five loads, on a fourth machine. Its host took 9 to 14 cores in 35 of the 45 runs. Both builds then fell seconds behind at a million and on plain connections.
No pair had two calm runs. The new build's only calm run was on nine nodes, with 1.64. The old build's had 0.78 at Kestrel's load, 0.96 and 1.22 at 500,000, and 24.8 at a million.
