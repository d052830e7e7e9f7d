# Making room on a crowded network

2027-01-04

> **Superseded** by [One flow control](078-one-flow-control.md).

Losing a zone of a thousand nodes left some shards unserved for 2.5 s, and brought elections that nobody needed. The machines
are those of [the other runs](020-on-separate-machines.md): 34 nodes on each, behind a tunnel that carries about 45,000 packets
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

Two runs before these are left out, because most of their load machines started too early and took no part. They had gaps of 935 ms
(`9d96876`) and 1,358 ms (`6e00eb3`): the second is the client that waited for gossip.

Torture's checker found every promise kept in the last row. But its one machine could not keep up with a connection to each of 1,000 nodes:
only 173,000 of its puts succeeded, and none of those was lost, so that is thin evidence. With 30 nodes under 1,500,000 puts a second, the
same build had a gap of 513 ms and just the 426 elections needed, and every promise was kept over 4.9 million puts, 646 of them lost.

## The return

We thought that was the end. Then a later build failed the same test on another thirty machines, whose hosts were taking up to 2.7 cores.
The loss went well, and the return did not. Every leader sent its backlog in the same instant, so for a second a machine sent 18 to 23 MB
where it had been sending 5, and heartbeats queued behind that.

So **a peer that comes back waits its turn**: a random time of up to 4 ms for each node of the cluster. A limit on each node's rate would not
have helped, since each sends only two or three shards' worth, and the network is shared. A shard that needs the peer does not make it wait.

| On those machines | Longest gap in a shard | Elections (682 needed) | Requests that timed out |
|---|---|---|---|
| `db632f3`, with no turns | 2,407 ms | 771 | 119 |
| Turns, unless the shard lacks a fit majority | 1,130 and 911 ms | 702 and 692 | 0 |
| Turns, unless the shard does not serve, or a write has waited a lease | 861 and 901 ms | 682 and 698 | 0 |

The first rule gave way on just the slow machines that needed it, since a follower that answers in 100 ms is not fit. The second is the one
that stands, and it too can give way: in its second run, a machine that was two cores short still sent 24 MB in one second, and there were 16 elections
too many. The price of turns is that a node of a very large cluster is ready up to 4 s later. [A later page](043-taking-turns-after-an-outage.md) finds the cause, and changes the rule.

## Wrong guesses, and what is not shown

- We suspected stalled lanes, followers that campaign on waking, and redials. The logs show no stall where the elections began, and no sign of the other two. A node now logs a lane that
  stalls and a flush that is slow, so that the next such question is answered sooner.
- A second set of nine machines passed with the old build as well as the new: 543 and 689 ms, and 208 elections each. The failure needs a
  machine that is at its limit. Thirty machines have usually got one.
- The beat and the gossip were changed together, so we cannot say how much each gave.
- The even dealing took away the premise of `a_full_window_stalls_only_its_own_shard`, that two shards of one leader had different followers.
  It was landed without running that test.
- The tunnels still run at 80 to 97% of a core. This buys room, and does not make 34 nodes on a machine a good idea.
