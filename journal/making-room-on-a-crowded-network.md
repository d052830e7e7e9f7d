# Making room on a crowded network

Losing a zone of a thousand nodes left some shards unserved for 2.5 s, and brought elections that nobody needed. The machines
are those of [the other runs](on-separate-machines.md): 34 nodes on each, behind a tunnel that carries about 45,000 packets
a second each way.

## What was wrong

We sampled every machine each second, kept every log, and ran a probe on each that noticed any pause of 50 ms. The failure came
again with 306 nodes on nine machines: a gap of 3.5 s, and 460 elections where 208 were needed.

- No machine paused for more than 54 ms, and no lane stalled.
- Before the fault each machine already took 41,000 packets a second. A bare server takes 12,000 for the same clients. A node with
  150 puts a second gathers nothing in 5 ms, so nearly every put cost two appends, two answers and TCP's acknowledgement of each.
- The loss and the return each added up to 10,000 more. Every node was telling four neighbours of new leaders every 10 ms.
- The needless elections began on one machine, whose host was taking two of its eight cores. Its tunnel managed 35,000 packets, so
  the rest queued, and heartbeats with them. Each election was more news, and so more packets.

## Options

306 nodes with no fault, one run of 6 s each, on the same machines.

| | Packets into a machine, a second | Put p50, ms | Put p99 | Sync p99 |
|---|---|---|---|---|
| As it was | 41,000 | 5.0 | 78 | 167 |
| Ask TCP to delay its acknowledgements | 34,000 | 4.6 | 70 | 158 |
| A slow beat of 20 ms, not 5 | 29,000 | 3.6 | 30 | 92 |
| The floor | 12,000 | 1.9 | 9.2 | |

Neither trial was committed: each was a line behind an environment variable. Delayed acknowledgements gained little, and a sender
counts its congestion window in packets, so we feared stalls of 40 ms after any loss. The slower beat helps, but on a healthy network
it would keep every put speculative for longer and save packets that nobody needs saved.

So **the slow beat follows the commits** (`487b3e9`). It is 5 ms, and doubles up to 40 while writes are taking more than twice that
to commit. The same commit has gossip gather for 50 ms.

That stopped the elections at the loss, and moved the delay to the clients. A survey asked one node for all 1,024 shards, so it learnt
only what gossip had brought that node, and with a third of the nodes dead that takes about ten steps. All leaders had settled within
half a second, and one client still waited 1.4 s. Now **a survey asks each shard's own replicas, about those shards only** (`910b397`).

Then the return still cost 23 elections, all of shards that one machine led. Its tunnel was at 100%, and its neighbour had taken over nothing
at all. Replicas were dealt in order of shard, and home zones alternate, so with an even number of nodes the odd ones followed all of
zone c's shards. **They are now dealt one home zone at a time** (`bcc7c81`).

## The result

1,000 nodes on 30 machines at Kestrel's load, all four on the same machines. 341 elections are needed at the loss, and as many at the return.

| Build | Longest gap in a shard | Elections | Requests that timed out | Put p99 over the run |
|---|---|---|---|---|
| `9d96876`, before | 3,120 ms | 1,353 | 7,222 | 627 ms |
| `910b397` | 688 ms in zone c's; 1,052 ms for one client of zone a | 705 | 0 | 34 ms |
| With the even dealing | 572 ms | 682 | 0 | 18 ms |
| The same, with torture's load on top | 714 ms | 682 | 0 | 23 ms |

The client that waited 1,052 ms had its worst second seven seconds before the fault, and the zone's other two saw nothing like it.

## Wrong guesses, and what is not shown

- We suspected stalled lanes, followers that campaign on waking, and redials. The logs show none of them. A node now logs a lane that
  stalls and a flush that is slow, so that the next such question is answered sooner.
- A second set of nine machines passed with the old build as well as the new: 543 and 689 ms, and 208 elections each. The failure needs a
  machine that is at its limit. Thirty machines have usually got one.
- The beat and the gossip were changed together, so we cannot say how much each gave.
- The tunnels still run at 80 to 97% of a core. This buys room, and does not make 34 nodes on a machine a good idea.
