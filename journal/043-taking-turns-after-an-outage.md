# Taking turns after an outage

2027-01-04

> **Superseded** by [One flow control](078-one-flow-control.md).

[Turns](040-making-room-on-a-crowded-network.md#the-return) were meant to keep a returning zone from filling the network. One run with them still
had 16 needless elections, and no test held them.

## The cause

In that run's logs, the leaders that were deposed were on two machines, and on each they went within 70 ms of each other. In that second the two sent 23 and
14 MB, and in the next 6 and 5, while the others were still sending about 10. So they had sent all their backlog at once.

The rule was that a peer does not wait if the shard cannot serve, or a write has waited a lease. It was meant for a shard whose *other follower* has
failed. But the same is true when the *leader's own* network is slow, and then of every shard on the machine together. So the machine that could least afford it was
the one that gave up its turns.

## Options

| A turn is cut short | |
|---|---|
| Never | A shard that has lost its other follower would stand still until the turn came. Not built. |
| If the shard is stuck | The rule that failed. |
| **If the shard is stuck, and that peer answers promptly** | Chosen (`cad5cef`). A prompt answer shows that the way is clear, and the trouble elsewhere. |

We made the failure happen with 306 nodes on nine machines, by capping one machine at 90 Mbit/s where it used 57. One run of each:

| Rule | Elections at the return (104 needed) | Put p99 over the run |
|---|---|---|
| Stuck | 122 | 96 ms |
| Stuck, and answers promptly | 104 | 17 ms |

That second run had three elections and a gap of 1.3 s later on, over six seconds after the last handover, when a machine with no cap began to
retransmit to all its clients at once. We take that for one of [the network's stalls](020-on-separate-machines.md#stalls-that-were-unexplained).

## Three more faults

- **Snapshots took no turn.** Only entries did, and at peak a backlog soon outgrows the log.
- **The span came from the cluster's size when the link was last dialled**, which is too small in a cluster that has grown. The new test found that on its first run.
- **The span was too short for peak load.** With 279 nodes on nine machines at 400,000 puts a second, a machine sent up to 186 MB in one second of the
  return, against its usual 40. Lanes stalled 200 times, and there were eight elections too many. The span is now 10 ms for each node, not 4 (`de67cb9`). The price is that a
  node of a thousand may be ready 10 s later, in a rolling restart too. With it, [the large run](052-waiting-out-a-full-link.md#the-run) still had 47 needless elections at the return.

Turns are no longer random either, but even steps by the node's number. That keeps them from clumping, and lets a test know how long to expect:
`a_node_of_a_large_cluster_waits_its_turn` sees a node caught up after 86 ms without them, where it demands 700. Two of `ed-raft`'s scripts hold the rule and the snapshots.
