# A takeover beside a starved survivor

2027-01-10

**The fourth change was taken out again,** and is kept as [a patch](attempts/3820-no-reprieve-after-a-lone-silence.patch). With it, a stall of all replicas that begins 160 to 200 ms into a leader's own silence
could lose a tail that the reprieve keeps. The runs on real processes below still had it. [3980](3980-the-work-on-speed-measured.md) has the figures without it, on separate machines.

## The problem

A dead zone's last shard should serve again within 0.45 s. On twelve servers, every shard with two sound survivors did, in 0.24 to 0.32 s.
Every slower shard had a starved survivor. Beside one that was level, the last took 0.45 to 1.14 s. Beside one that was 200,000 entries behind in each shard, half took over 29 s.
That node stored 200,000 entries a second, and only a tenth of those were for the shards that were down.

One machine shows the same if one survivor is stopped again and again. These are the phases of the old build, in ms from the death, for half and for the last of the shards. Each row is one run, on four busy cores.

| The third node | Pre-vote won | Elected | Settled |
|---|---|---|---|
| Is sound | 207, 209 | 217, 225 | 233, 238 |
| Was frozen for 4.7 s, and then runs for 30 ms in 70 | | 1,235, 1,533 | 1,757, 2,880 |
| Runs for 10 ms in 100 | 1,121, 1,445 | 1,242, 4,270 | Only 22 of 69 within 6 s |
| Has links of 4 MB a second | 201, 208 | 222, 253 | Only 4 of 35 within 6 s |

The limit is a lease and an election, 0.22 s, or else the survivor's lag divided by the rate at which it can store.

## Why the last were last

1. **The leader did not know that it needed the lagging voter.** [It counted on its dead predecessor](bugs/3821-a-new-leader-counted-on-the-dead.md), so the shard queued for a permit like any other.
2. **A needed voter got what clients left over.** The limit for catching up starts at 4 KiB a round trip, and takes 25 ms of jitter for a queue. A starved node always has that much.
3. **A needed snapshot waited for others' permits,** and had the same small window.
4. **A late pre-vote passed for a shared stall.** [The reprieve](1620-an-election-waits-for-a-live-leader.md) then cost up to a lease, and a second pre-vote.
5. **A starved follower takes its own backlog for the leader's narrow link.** The dead leader's bytes go on arriving late, so the follower puts off the election until 0.5 s after the last of them. This is not changed.

These were not causes. A follower acknowledges before it applies. With sound survivors, 34 elections at once settle within 5 ms of the median one, and clients add about 30 ms on one machine.

## What each change gains

The overload simulator's `Takeover`, as the longest outage in ms with seeds 0 and 1. Each column adds one change to the one before. A blank is no change.

| The third node | Shards | Before | 1. The quorum rule | 2. A batch in flight | 3. Snapshots | 4. No reprieve |
|---|---|---|---|---|---|---|
| Was away for 2.9 s, stalls for up to 40 ms, and is 40 ms further | Lost | 2,966; 2,060 | **1,120; 1,051** | 1,152; 1,051 | | |
| Was away for 2.9 s, and is 20 ms further | Lost | 531; 531 | 471; 471 | 470; 470 | | Not run |
| | Others | 174; 174 | 252; 252 | **107; 120** | | Not run |
| The same with stalls, and needs snapshots | Lost | 1,127; 1,243 | | | **995; 855** | Not run |
| | Others | 521; 589 | | | **335; 251** | Not run |
| Stalls once for 120 ms, just before the elections | Lost | 469; 469 | | | | **291; 291** |

The second change is the least certain. In three other runs it made 600 to 800 writes wait, where none had, and in one the last shard took 529 ms in place of 417.
On real processes, its gain by itself was within the noise.

All four together, on real processes. Each cluster had three nodes and its benchmark on four cores, and old and new ran side by side and swapped cores. The third node was stopped with signals. No answer was wrong.

    edkv bench --start --shards 102 --keys 500000 --puts 90000 --gets 20000 --syncs 1000 --timeout 8s --faults 5s:die:a0

| The third node | The lost shards' longest gap in ms: `6eb4aff7` | Now |
|---|---|---|
| Is sound | 234, 240, 244 | 235, 246, 252 |
| Is stopped for up to 100 ms, and runs for up to 50 | 501, 501, 622, 628, 705, 1,073 | 268, 320, 333, 373, **1,073, 1,213** |
| Was frozen for 4.7 s, and then runs for 30 ms in 70 | 2,752, 2,759, 3,191 | 2,101, 2,284, 2,289 |
| The same, but 30 ms in 120 | Over 5,000 in all three | 3,477, 3,544, 4,354 |
| 30 ms in 70, with six shards | 1,069, 1,103, 1,157 | 979, 992, 1,057 |
| The same: the other shards | 752, 845, 1,020 | 495, 552, 586 |
| Has links of 1 MB a second, and of 15 from a second before the death | 2,026, 2,389, 3,409 | 1,768, 2,857, 3,102 |
| The same: thousands of missed requests | 0.4, 57, 70 | **42, 143, 176** |
| Has links of 5 MB a second, which cannot carry the load | Over 6,000 in all three | The same |
| The same: thousands of missed requests | 472, 483, 490 | **550, 597, 607** |

**On narrow links nothing is gained, and more requests are missed.** The likely cause is the second change, whose batches queue ahead of the shards that serve. Twelve smaller runs, with and without it, varied too much to tell.
It stays because of the twelve servers, where a needed shard gained 200 to 300 entries a second, which is 4 KiB in each round trip.

None of this was run on separate machines.

## Beside the bound on a lifted limit

Together with [that bound](bugs/3861-a-lifted-limit-admitted-a-whole-backlog.md), `shards_that_cannot_commit_send_their_lagging_voter_whole_batches` failed: the other shards paused for 227 ms.

Once a window is full, writers are paced to the survivor. If it has no limit of its own, it may have one and a half times the quorum's limit in flight. With a lifted limit that was 2 MB, so the whole lag left at once.
The bound cut the limit to the recent commits of a shard that could not commit, 25 to 60 kB. Only the floor of 256 KiB was left, and a lag of 1.6 MB took seven round trips.
So the figure of 107 ms owed something to both: the floor before writers wait, and the share after that.

The bound is meant for writers, and now holds for them alone. A paced follower's share comes from the lifted limit again. The exception for shards that send a snapshot had the same cause, and is gone.

| Design | The other shards' longest outage in ms, with seeds 0 to 3 | The lost shards', with seed 0 |
|---|---|---|
| With the bound | 226 (seed 0 only) | 497 |
| With the bound, and pacing to silent followers as it once was | 234 (seed 0 only) | 532 |
| With the bound, and no floor of 256 KiB | 304 (seed 0 only) | 1,361 |
| No bound on a lifted limit | 108, 120, 174, 106 | 470 |
| No bound while the shard lacks a quorum | 113, 120, 124, 108 | 452 |
| **The bound holds for writers, and not for shares** | 114, 111, 111, 181 | 471 |

The fifth row has the best worst case. It lost because it is one more exception, and it lets writers add most where nothing commits. The test uses seeds 0 and 1, and its 150 ms do not hold for every seed.

## What was not built, and what lost

| Option | Verdict |
|---|---|
| Bound the third replica's lag in calm times | Only a lag of a fifth of a second of that node's speed meets the target. Every writer would then go at the speed of the sickest follower, although nothing has failed. |
| Serve before the settle entry commits | A put that was shown as lost could come back. Writes would fill the window after 250 ms anyway. |
| [A third limit, for needed voters,](attempts/3820-a-limit-of-its-own-for-needed-voters.patch) that allows a queue of 100 ms | It falls to 4 KiB in a queue that other shards have made. With a simulated link of 16 MB a second, half of the shards were down for 6 s, against 1.9 s with a floor of 256 KiB. Above that floor, the controller showed no gain. |
| The follower tells its other leaders to stop | The exact cure for a node that many leaders share, but it needs a new message. A needed shard now only outweighs the others, whose limits fall. How well that works with eight leaders is not measured. |

We had guessed that the limit was the whole cause. The first attempt at it changed no figure in the cases with a slow processor, which is how the first cause was found.

## What stands in the way

- **The wait for a leader's late bytes.** In the frozen node's runs, the median shard was elected only after 1.0 to 1.3 s. The runs of over a second beside the level node were not traced, and fit this too.
  To the follower, its own backlog looks like a narrow link of a live leader, whose tail an election would lose. The lateness of *other* nodes' messages could tell the two apart.
- **The lag itself.** A node that cannot store the load falls behind without bound, and after the death nothing commits until it has caught up.
- **A starved node does not step aside once a zone is down,** by reading: it needs a majority of all its peers to be sounder, and half are dead.
- Uneven survivors were not worked on. No slow takeover on twelve servers came from them.
- A leader that can send but not receive still costs 0.5 to 0.7 s. By reading, that is a lease and a half until it steps down, and as long again for its claim, which protects its tail.
