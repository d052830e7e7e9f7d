# Catching up in an overload

2027-01-04

> **Superseded** by [One flow control](078-one-flow-control.md).

[The second checker](023-independent-checks.md#under-overload-at-bef428c-and-8895eb5) had one run that failed: three nodes on three cores, offered
600,000 puts a second, were not ready 30 s after a cut had healed. No answer was wrong. But many shards had only two current copies for as long as
the overload lasted, and that is when another failure is likeliest.

## The cause

We watched `ED.STATUS` through the same fault. A typical shard's oldest speculative write was 500 to 800 ms old, and the worst over 3 s. The window's age
stops new writes at 250 ms, but by then a backlog of clients has filled it. So every link had a queue that never emptied, and three things followed.

1. Catching up waits while a link is congested, and a snapshot also waits for a prompt answer. Neither moment ever came.
2. A round visits shards in order, so the later ones found the link congested by the earlier ones' new writes.
3. A lane gave each peer 1 ms between rounds, however long those took. A lane that is late as a leader slows its clients. One that is late as a follower slows nobody, because
   the other follower makes the majority. So the busiest node fell ever further behind.

## Options

The usual cure is for a leader to keep pace with its slowest live follower. We did not build it: one bad disk would then set the speed of every shard that it holds,
and [a slow follower must cost nothing](../docs/guide/promises.md). We wanted a cure that does nothing unless the majority is slow as well.

Each row is one run of about 22 s, on a machine that was also compiling. A fault follows whenever all nodes are ready, so more faults mean quicker recoveries. One or two mean
that the cluster stayed behind until the load ended.

| Design | Faults | Oldest write, ms, in the typical shard | Puts a second |
|---|---|---|---|
| As it was | 1 | 450-850 | 456,000 |
| A narrow window, in the shard that has the straggler | 1 | 370-670 | 487,000 |
| Narrow windows on the whole node | 2 | 150-460 | 428,000 |
| The same at 25 ms, not 50 | 3 | 50-270 | 372,000 |
| Narrow windows, and stragglers first in each round | 2 | 130-290 | 379,000 |
| Stragglers first, alone | 1 | 120-840 | 399,000 |
| Stragglers first, and turns that grow with the rounds | 1 | 180-890 | 436,000 |
| **All three** | **5** | 50-220 | 328,000 |

Our first guess was that the shard with the straggler should slow down. But the queue is the link's, and the other shards filled it again. Our second was that
short queues would be enough, and only a lag that grew steadily on one node, while another stayed level, showed the third cause. We did not try the last row without stragglers
going first.

A window that is always 30 ms, or always 300 entries, recovered too, in runs of 8 s. That would throw away what the window is for, which is riding out a hiccup.

## What we chose

- A *straggler* is a voter that has answered for five leases without catching up. It goes first in a round, and may have a snapshot over a slow link.
- While a node has one, and for 10 s after, its windows are *narrow*: 50 ms. A healthy shard's oldest write is about 10.
- A lane listens to each peer for four times as long as its last round took, from 1 ms up to 25. At Kestrel's load that stays 1 ms.

The failed run, with its seed and limits unchanged, now passes: 17 faults in 70 s, with every node ready after each, and every promise kept. It carried 371,000 puts a second
where the old code carried 395,000, though it also went through four times as many faults.

The designs that lost were parts of this one, switched on and off in one throwaway build, so they have no commits of their own.
