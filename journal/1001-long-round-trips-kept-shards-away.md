# Long round trips kept shards away

2027-01-08

## The problem

Once [returning followers yielded](bugs/995-catching-up-filled-a-link.md#what-it-costs), shards stayed away from home in `zone-loss`, and the median sync went from 31 to 85 ms. A trace of each follower's backlog, limit and round trip showed two causes.

- **Yielding cannot shorten a queue of packets.** Round trips stayed at 100 to 160 ms, and homes lost ground while they yielded. Where the queue is one of bytes, as in `lopsided-return`, round trips take 35 to 54 ms.
- **No follower was fit at such round trips.** A successor must have answered a message that was *sent* within half a lease. So the queue kept the shards away, and the shards kept the queue long. That rule was older, and holds on any long route.

## The options

Seeds 0 to 2 of `zone-loss`, with 63 shards. All but the last were switches in one build, and were not committed.

| Option | At home | Median sync, ms | `lopsided-return` |
|---|---|---|---|
| Before (seeds 0 and 1) | 59, 54 | 59, 81 | Caught up in 12.4 s, with a queue of 50 ms |
| Nobody yields | 63, 63, 63 | 33, 32, 32 | Throttles writers |
| Homes never yield (seed 1) | 57 | 66 | |
| Others keep half a tail, and homes never yield | 63, 63, 63 | 31, 32, 31 | 13,950 throttled |
| All stop yielding after 400 ms of long round trips | 63, 55, 33 | 32, 74, 87 | |
| A late follower is fit | 63, 56, 63 | 31, 81, 61 | |
| That, and homes never yield | 63, 63, 63 | 31, 28, 30 | 13.8 s and 72 ms, near the bounds |
| **That, and no home yields at round trips of over 75 ms** | 63, 63, 63 | 30, 30, 32 | Within its bounds. Its round trips are shorter than that. |

Seeds 3 to 7 of the last also had all shards at home, and medians of 30 to 31 ms. The price is that it throttles more writes than yielding did: 1,500 to 11,400, where the worst had been 4,500.

A follower's sign of life may now be as late as the quorum's, up to a lease in all. The new scenario `distant-return` shows that rule alone:

| Round trip | Shards at home, of 16: before | After |
|---|---|---|
| 80 ms | 16 | 16 |
| 100 ms | 0 | 16 |
| 140 ms | 0 | 16 |

Half of 64 shards had once stayed away at 80 ms, with real processes on a busy machine. A little more delay would explain that, so its known issue has gone, but we did not run it again.

## What is left

**One of three nodes** still throttles writers when it returns to nearly full links. In `lopsided-node-return`, one link must carry 17 MB a second of live entries, and 13 more before the homes alone gain, out of 33.
We guessed that the simulator's connections of 256 KiB were the cause. With 2 MiB, three seeds still throttled 2,700 to 3,000 writes. With homes that never yield, two seeds throttled 1,300 and 5,600.
With the chosen rule, seed 0 throttled 1,647, and five shards were not yet home after 15 s.

In `distant-return`, the 10 s after the return had up to three elections beyond the 16 handovers, and eight at 140 ms. The old rule had as many. We guess at split votes, but did not trace it.
