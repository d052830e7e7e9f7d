# What is left of the million's cycles

2027-01-10

The aim was a million puts and a million gets a second on 7 cores, from 8.6. **That was missed: two changes took off 4%.**

The machine was a virtual Intel Xeon, whose other 16 cores were overloaded by compilers. The host took under 0.03 cores, but one binary's rate varied by a third from second to second. Files were in memory.

## What each change gains

| Change | Its own gain |
|---|---|
| [Cheaper moves](3900-cheaper-moves.md) | 145 ns on the leader and 90 on each follower, in the store alone |
| Empty durable rules are compared without `memcmp` | That function fell from 0.96% of a node to 0.16%. Every step of every replica compared two pairs of empty strings, and a masked load from a dangling address is very slow |

The second row is from one profile before and one after, at 750,000 puts a second.

## Whole nodes

The build that was timed also passed over busy shards, which [was then taken out](#what-lost). The builds took turns, and no answer was wrong or missed. The million had `--node-cores 3 --keys 4000000 --puts 1000000 --syncs 10000 --generators 7`, for 6 s after a warm-up of 12.

| | `6eb4aff7` | Now |
|---|---|---|
| The million: cores | 8.69, 8.52, 8.58 | **8.34, 7.99, 8.38** |
| Put p99, ms | 1,581, 643, 1,196 | 721, 264, 305 |
| Resident MiB | 3,329, 3,315, 3,324 | 3,304, 3,328, 3,291 |

Both builds were far beyond the budget for latency there. The generators' own lateness was not recorded, and in a like run it was nearly all of the tail.

The races send plain pipelined commands to nodes of one core. Each figure is the new build's CPU for a command, over the old one's in the same round.

| Shape | Rounds | Median | Range |
|---|---|---|---|
| `sizes` | 9 | **0.88** | 0.67 to 1.05 |
| `uneven+sizes` | 4 | **0.89** | 0.76 to 0.92 |
| `set` | 11 | 1.04 | 0.76 to 1.28 |
| `hset` | 16 | 0.95 | 0.78 to 1.23 |
| `get` | 39 | 1.05 | 0.65 to 1.38 |

The last three are within the noise, and a loss of a twentieth on gets or on puts of one size is not ruled out. In one profile of both builds' gets, the lookahead and the store took no more beside the parser, which is unchanged.
`sizes` took 6 to 9 µs a put against 2.5 for `set`. Much of that is the first touch of new memory, as the values grow, which is slow on this machine.

## Where the time goes

These are percent of three nodes' samples at 750,000 puts, sorted by the function's name. The second profile lacks the last step of the cheaper moves, and has the last two attempts below.

| | Before | After |
|---|---|---|
| The loops' system calls and wake-ups | 17.4 | 17.2 |
| Finding what to prefetch | 11.9 | 12.2 |
| Waiting for prefetches | 9.7 | 8.8 |
| Parsing, serving and replies | 9.0 | 10.4 |
| The table | 8.2 | 8.1 |
| The rest of the store | 5.5 | 5.7 |
| Raft and the shard | 6.9 | 7.7 |
| The server's loops and rounds | 5.8 | 6.0 |
| Spinning for locks, and clocks | 5.8 | 4.4 |
| Copies, comparisons and allocation | 7.5 | 6.4 |
| The log's thread, and checkpoints | 7.1 | 7.4 |
| The rest | 5.2 | 5.7 |

**What stands in the way is the leader's cost for each visit of a shard.** The two loops for clients take 64% of a node, or 3 µs a request, and the store alone needs 0.5 for the same mix.
At this pace a loop has only a request or two for each shard at a time. Each visit takes the shard's lock five times, and fetches lines that the other loop wrote last.
If no record ever moved, the million would save only another half of a core. So 7 cores need fewer and larger visits, and 5.2 need fewer packets and rounds as well.

## What lost

| Idea | Result |
|---|---|
| Fetch a key's cells while the command three places before it runs, so that the wait overlaps computing ([the patch](attempts/3901-cells-fetched-beside-earlier-commands.patch), for the store only) | Against the old build, a follower's put of 100 bytes took 227 ns for 189, and a get 225 for 202. With Kestrel's sizes the gain of cheaper moves fell from 15% to 5% on a follower, and a get took a third longer |
| Prefetch into the second cache only | 729 and 486 ns, against 708 and 494 |
| A put adds its own step to the index of last writes, while its line is at hand ([the patch](attempts/3901-a-put-indexes-its-own-undo.patch)) | That function took 0.75% of a node, against 0.74% |
| A lookahead passes over a shard whose lock is busy, and comes back to it ([the patch](attempts/3901-pass-over-a-busy-shard.patch)) | Spinning and clocks fell from 5.8% to 4.4%, and parsing and serving rose by as much. It was not timed alone, and the other two changes account for the million's whole gain |

We think that the first lost because a prefetch that misses the TLB holds up the instructions behind it, so only a tight loop has many pages translated at once.

## Not built

- **Fewer pages for a move.** The index's reference count, the list of holes and two pages' counts are 2.6 of its nine pages of memory. We reckon 2% of a node, and the pages' counts need `unsafe`.
- **A run's buffer** is often regrown, or copied when it is sealed. That was about 1%.
- **Fewer visits in a round,** and fewer copies between the socket and the log. No single copy took over 0.3%.
