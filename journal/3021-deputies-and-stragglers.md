# Deputies and stragglers

2027-01-10

## The problem

[Sixty servers](3020-where-the-time-goes.md#why-the-last-were-last) showed two walls that come from how nodes coordinate, and not from a slow machine alone:

- After a zone's loss, survivors led from 31 to 69 shards, where 51 is even. So every machine needs room for twice its load, in place of one and a half times.
- A server that returned led nothing until its last replica had caught up. The median one had 80 of 102 after 16 s, and led after 26. One starved survivor holds back every server that it sends to, for up to 30 s.

## The questions for separate machines

Neither wall shows with a few nodes, and one machine cannot carry the load of many. Twenty-four servers are the fewest at which each has as many peers as at sixty.

1. Do deputies even out the survivors, and what do their handovers cost? Does a server that returns lead before its stragglers have finished, and without a longer pause?
2. Nodes can now step aside. Do starved servers and a lossy zone do so, and does that help, or spread the overload?
3. Is every promise kept when the power cut drops unflushed writes? That needs a run with fewer keys.

## Evening out the survivors

| Option | Verdict |
|---|---|
| Bias the election | With two survivors, the longer log must win, or more puts are lost. The same node is ahead in most shards that it shares with another: the nearer one, or the last that the fault reached. Not built. |
| Pair each survivor with four others in the placement, and not one | The node that is ahead of all four still wins everything, and only new clusters would gain. Not built. |
| Count each node's shards, and hand over to the less loaded | Exact, but needs a count in the nodes' reports, and care that many shards do not move on one reading. Not built. |
| **A deputy for each shard, drawn from its number** | No message and no format. A node's share varies by chance, by about 3 of 34 shards. Built, measured, and [removed](#why-deputies-were-removed). |

A handover pauses its shard, so in that design a leader first waits for 10 to 30 leases of silence, and for 5,000 entries. A quiet shard never moves, and neither does one that is only read.
The deputy must be caught up, and must not have stepped aside. Each replica tries once in an outage, so a deputy that cannot keep the lead costs two handovers at most.

## Not waiting for stragglers

A node refused the lead while it caught up, because a handover would queue behind its backlog. That holds only while the node itself is the limit.
It now waits until the leaders that have *finished* lead over two thirds of its replicas. With three even nodes, that is the old rule.
A plain count of replicas was rejected: the last third may be arriving at full speed. So was a count of leaders, since those with few shards finish first.

## On 24 servers

The build is `f10c3838` with both changes, and with all handovers to deputies after exactly 10 leases. The method is [the same](3020-where-the-time-goes.md#the-method), at two fifths of the size.
These hosts were much better than the sixty's: they took 0.4 cores from the median server, and 2.1 at most. So the two sets cannot be compared, and each change is measured within this run.

| Phase, in seconds | Half of the machines | 90%, and the last |
|---|---|---|
| Writing every key | 72 | 81, 92 |
| Takeover | 0.39 | 0.67 |
| Loading | 9.2 | 11.4 |
| Catching up all replicas | 20.1 | 24.6 |
| Leading 30 of 34 shards | 19.6 | 21.1 |
| Leading all | 19.6 | 24.9 |

| Requests, p50 and p99 in ms | Put | Sync | Puts missed |
|---|---|---|---|
| The null server | 3.4, 73 | 5.2, 89 | 0 |
| Steady load: 2 million puts a second | 6.1, 57 | 21, 73 | 0 |
| Zone a is away, from 8 s after the cut | 11, 152 | 39, 167 | 0 |
| It catches up | 16, 1,656 | 47, 235 | 0.5% |
| It loses 2% of its packets (its own clients) | 5.8, 235 | 19, 235 | 0 |
| It loses 10%, and has stepped aside (the same) | 11, 47 | 33, 89 | 158 |

- **Deputies, by themselves:** the elections left the survivors with 35 to 67 shards, and the handovers with **45 to 57**. In a second run it was 39 to 63, and then the same 45 to 57.
- **Their cost:** 145 handovers within 0.4 s. Half a second later, in the first run, the clients of nine survivors waited for 1 to 3 s. On the four that we looked at, flow control was holding writers. Put p99 passed a second, and 25,000 puts were missed. The second run had no such spell.
- **Stragglers, by itself:** a server led 30 of its shards 0.5 to 4.5 s before its last replica had caught up, which is when the old rule would have let it begin. The last server gained 3.5 s. The longest pause of a shard on its way home was 0.17 s.
  No survivor was starved here. At sixty servers, the median one waited 8 s for its last 22 replicas, and some for 17. The gain there is not measured.
- **A lossy zone steps aside at 10%, within 1.5 s, and not at 2%.** Its shards were then spread evenly, and its servers returned about 3 s after the loss had ended. At 2%, its clients' p99 was 235 ms for all 16 s, which is five times what they got once it had stepped aside.
  With packets of up to 60,000 bytes, a link carries few, so 2% may be hard to see. No other server stepped aside.
- **Every promise was kept,** in 7.2 million recorded requests. The second run had 16 million keys, on volumes that drop unflushed writes. Zone a lost power, and later all three zones did, within 3 s.
  All shards served again about 5 s after the start, and no synced put was missing.

## Why deputies were removed

The overload simulator's `zone-loss` allows one election for each lost shard, and one for its return. With deputies it had 48 for 21 shards, and failed. So did `stall`, with 30 in place of 21.
The tests are right. Each of their nodes is home to one shard, so a handover evens out nothing, and is only a pause. We had assumed that a busy shard is always worth one.
Together with the bad spell above, whose cause was not proved, that outweighed the gain. Spreading the handovers over 4 s was built against that spell, and was not measured.

The code is in `029d4511`, and the spreading in `c180cb00`. **Next, let only a node that leads more than its share hand over,** until it is within two of that share.
The node's vitals already count its leaders. That should about halve the handovers, leave small clusters and the death of one node alone, and come closer to even than chance does.
