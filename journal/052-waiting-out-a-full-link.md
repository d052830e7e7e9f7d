# Waiting out a full link

2027-01-04

Losing a zone of a thousand nodes at peak [had failed](044-a-thousand-nodes-at-peak.md#losing-a-zone). We removed one cause, ran the test again, and **it failed again**,
with far fewer elections and a longer gap. That run showed a second cause. Its fix has not been tried at that size.

## Before the run: a leader that nobody can replace

In the old logs, 270 of the 276 needless elections while the zone was away were won by the leader that had just stepped down. With the third replica gone, nobody else could win.

| When its only follower is late, a leader | |
|---|---|
| Steps down after a lease and a half | As it was. The stall is then followed by an election, over the same full link. |
| Counts from when an answer came, not when its question went | That helps with a queue, but not with a link that stops. And a leader that is always slow would stay for ever. Not built. |
| Has a longer lease | Every real failover would pay. Not built. |
| **Waits ten leases, if its followers were no quorum without it** | Chosen (`92c1765`). It serves nobody without a lease, so no promise depends on this. |

The price is in a double fault. If the missing follower is alive, and the other can hear the leader but not answer it, the failover takes 2 s and not 0.3.

With `edkv dev --rtt 4-8ms`, we did `kill c`, and then four times `cut a b` for half a second. The 64 shards had 292, 314 and 260 elections before the change, and none in three runs after.
The last run of each was under 20,000 puts a second, and its longest gap fell from 407 ms to 367.

We also found that a node which was only waiting [its turn](043-taking-turns-after-an-outage.md) counted as a [straggler](049-catching-up-in-an-overload.md), so that
a zone's return would have narrowed nearly every window. That time is now excused (`3d0dd91`, and peer by peer in `f801fcc`).

## The run

The build was `2f05405` with the changes of `92c1765` to `3d0dd91`. The machines were new, and of the same number and kinds. Nodes, shards, load, commands and the times of the
faults were as before. We added one thing: each machine of zone a sent each of zone b ten datagrams a second, to time the network by itself. It was run once.

| Build | Longest gap | Shards over 1 s | Needless elections | Of those, while the zone was away | Checker |
|---|---|---|---|---|---|
| `cad5cef` | 1.3 s | 9 | 388 | 276 | All kept |
| This | **2.2 s** | **68** | **47** | None | All kept |

- The 1,000 nodes were ready 0.8 s after starting. The 341 elections of the loss fell within 0.2 s of each other, and the median gap in zone c's shards was 0.31 s.
- The checker saw 150,500 puts a second, 7.2 million reads and 307,000 syncs and durable puts. 7,598 writes were lost, 5,473 answers said `LOST`, and every key was read back.
- The benchmark missed 24,305 requests and had no wrong answer. Over the whole run, faults included, its put p99 was 412 ms.
- The zone was ready 10.4 s after its restart, so the last turns came just after the load had ended. Lanes stalled 100 times in all, for up to 335 ms.
- All 47 elections came at the return. Three machines lost 24 leaders when their links queued, and got them back.

## Why it failed

The long gaps were on three pairs of machines. The test deals its nodes round the machines, so the shards at home on one machine nearly all have their followers on the same two others.
This is the datagrams' round trip from one machine, in ms, every 0.3 s from just before the cut:

| To | | | | | | | | | | |
|---|---|---|---|---|---|---|---|---|---|---|
| Its partner | 7 | 176 | 682 | 580 | 673 | 662 | 601 | 572 | 287 | 16 |
| Another machine | 13 | 11 | 22 | 13 | 14 | 11 | 17 | 15 | 15 | 22 |

None was lost. For two seconds the way to those shards' only majority was longer than a lease, and so they could not serve.

The question is why the queue lasted, when its shards were taking no puts. One of the two machines then sent 9 MB a second, where it had sent 22. But it still took in 48,000 packets and
sent 44,000, against 58,000 and 51,000 when it served. **A shard that had stopped drew nearly as many packets as one that worked.**

We did not trace those packets, but the client's code accounts for them. It sent a refused call again every 5 ms, and asked the shard's replicas who led every 15, and it gathers neither.
That is over 300 requests a second for each shard from each client. With five clients and 21 shards, it is over 30,000 for the machine.

So **a client now backs off** (`2f48c91`). It pauses for an eighth of the time that the shard has already lost, up to 100 ms, and tries a new leader at once. A shard that has stalled for a
second is sent ten calls in the next, not 200, and asked about ten times. A service may resume up to that pause later.

On one machine, with `c` killed and `a` cut from `b`, a client sent 149 kB in a second of the stall, where it had sent 2,341. Its packets fell only from 971 to 678, since there 32 shards
share a connection. In the large run each had its own. **Whether this brings the gap under 1 s is not known.**

## What we may have got wrong

- The gap grew, and our own change may be why. A leader that stays goes on sending heartbeats and pulses into the full link, and its clients go on calling it. The machines were
  also different ones, and one run of each cannot tell. To send fewer pulses to a follower that answers none is the next thing to try.
- Backing off should shorten a queue, but will not keep one from starting. Every tunnel was near 90% of its core before the fault.
- At the return, a leader can be replaced as soon as the third replica counts again. The new rule then no longer holds it.

## Speed

The same build, on thirty of those servers with one node each, and thirty load machines that each talked to one node. They ran as one cluster, as its floor, and as ten
clusters of three, in turn, three times over and for 6 s each. No request was missed, and no answer was wrong. Times are in ms.

| | Put p99 | The floor's | Ratio | Sync p99 |
|---|---|---|---|---|
| Ten clusters of 3, each at 150,000 puts a second | 5.2, 5.8, 6.9 | 4.1, 5.4, 5.5 | 1.28, 1.07, 1.24 | 13.9, 14.5, 16.3 |
| One of 30, at 1,500,000 | 6.6, 5.2, 5.8 | 4.8, 4.2, 7.6 | **1.37**, 1.23, 0.76 | 16.3, 14.1, 14.5 |
| Ten of 3, each at 450,000 | 12.0, 12.2, 9.9 | not measured | | 25, 26, 21 |
| One of 30, at 4,500,000 | 16.8, 17.0, 10.8 | 10.2, 7.6, 8.2 | 1.65, 2.25, 1.31 | 29, 32, 23 |

The ten are taken together. Each alone had a put p99 of 3.4 to 10.6 at Kestrel's load, and a sync p99 of 11 to 20. The last two rows were run after the zone's loss.

At 50,000 puts a second for each server, thirty do as well as ten times three. At 150,000 they do worse. A straight line between the two rates puts thirty at about 87% of linear for a p99 of
7 ms, and 75% for 10 ms. That is a rough estimate, and does not show the 85% that we aimed for.

    edkv bench --addr a0:7000 --puts 1500000 --keys 4000000 --duration 6s --warm-up 2s \
        --zone a --home-only --by-node --part 1/10 --begin-at SECONDS --json > a1.json
