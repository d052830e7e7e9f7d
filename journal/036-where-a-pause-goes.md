# Where a handover's pause goes, and a sync's

2027-01-04

All of this was measured on a machine that was busy with other work, so the medians mean more than the tails. The
timelines come from throwaway builds that logged each step.

## A handover

It needs two and a half round trips, which is 10 ms between the nearest zones, and `edkv bench --start --event handover`
showed 21 to 28. There were three causes besides the network.

**The client waited.** A refused call rested until the next tick of 5 ms. And in the middle of the handover both the old
leader and its successor said that there was no leader, which sent the client to a survey, at most one in 15 ms. Now a
voter redirects to the candidate that it has voted for, a candidate says to try again, and the client does so every
millisecond at first. In most timelines it had its answer within about a millisecond of the settle. Holding the call at
the node would need no polling, but replies come in order, so it would hold up that node's other shards.

**The allocator stalled the node.** The longest gap was often not a handover at all. A second after the restart, mimalloc
gave back the 140 MB that recovery had freed, on whichever thread was allocating: the one client thread, for 20 to 35 ms.
`strace` showed the calls. The node now gives that memory back before it serves.

**Three flushes in a row**: the candidate's vote, a voter's, and the settle entry. Each may wait for one that is under
way. These remain.

In three pairs of runs at Kestrel's load, the worst of 44 handovers went from 22.4, 24.6 and 23.6 ms to 15.9, 20.3 and 16.4.
Seven other runs of the new code, mostly with the machine busier still, gave 17 to 25, and once 61.

Not built:

- *The old leader votes without being asked*, just behind its release. That would save a round trip and a flush. But it
  must leave its term to vote, and could then never send a lost entry again. A planned stop would lose puts to a broken
  connection. ([Built later](090-shorter-gaps.md#a-handover), without leaving the term.)
- *The candidate asks before its own vote is on disk.* That saves one flush, but a restart could then count the votes for
  a shorter log. They would have to name the log that they were given for.
- *Letting the successor catch up first.* The last entries already travel with the release, and cost no time.

A wrong guess: we took the client for the whole of it. Mending the client alone left the figure at 21.7 ms.

## A sync

The benchmark's `sync` was a get and a sync together, with any lateness of its own. That is 0.2 to 0.4 ms more than the
sync at the median, so it now reports the sync alone as well.

At the median, a sync spends 0.2 ms beyond the delay on its way out and 0.2 on its way back, much of it in the relay.
The follower takes 0.55 ms, of which the flush is 0.3. Those are needed. The wait for [the quick beat](029-when-to-send-and-flush.md)
was not: a lane gets a sync every 2 ms, so a beat of 0.5 ms seldom gathered two.

One run changed between three rules every 70 ms, so that all met the same noise. This is the median time at the leader,
in milliseconds:

| A sync is sent | A majority 4 ms away | 6 ms away |
|---|---|---|
| On the next multiple of 0.5 ms | 5.51-5.57 | 7.61 |
| **At once, unless one was sent in the last 0.5 ms** | 5.35-5.36 | 7.38 |
| At once | 5.24-5.27 | 7.28 |

We took the second, which keeps the bound on packets in a burst. In the two quietest runs afterwards, the p99 of the sync
alone was 8.96 and 9.86 ms, and in noisy ones 15 to 58.

## A burst of syncs

No gain was found. A get and a sync cost a client thread roughly 6 to 9 microseconds, so a node's third of 5,000 is 10 to 15 ms
of work for a thread that is already more than half full, and it takes as long to pass connections to another. We suspected
the client's [connection for each waiting shard](009-keeping-one-shard-from-delaying-another.md). Two to a node saved a
quarter of that thread's time. But the p99 was 37 and 37 ms against 42 and 37, which is no reason to let one shard delay
another.
Five later runs of `--burst 5000 --generators 8 --duration 11s` gave 22, 24, 25, 32 and 63 ms.
