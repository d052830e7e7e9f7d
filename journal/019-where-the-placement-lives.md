# Where the placement lives

2027-01-04

> **Superseded in part** by [One identity for a cluster](072-one-identity-for-a-cluster.md): founding.

The placement has to change while the cluster serves, survive any minority of failures, reach a thousand nodes, and be needed by no put,
failover or restart. We chose by argument. None of the alternatives was built.

| Option | Why not |
|---|---|
| An outside store, such as etcd | A second system to run, for some hundreds of kilobytes. |
| One group with every node as a member or learner | Its leader would have a connection to every node. |
| No agreed placement: each shard's roster is the truth, and the command line drives the moves | Nobody could hand out node numbers, two operators could fight, and a move would stop when a laptop closed. |
| **One more ordinary shard, with gossip** | Chosen. It gets the log, snapshots, disk checks and moves for nothing. |

**The placement is only advice.** Who is in a shard is decided by the shard's own log. A leader with a stale placement may move a replica
the wrong way, and moves it back when it hears better. So gossip may be late, and a node may keep an old copy, with no effect on any
answer. The two exceptions are deleting and founding: see [deleting a replica](018-when-a-replica-may-be-deleted.md).

**Updates carry stamps, not differences.** A node hears from several neighbours, each of which last told it something else. A difference
between two versions is wrong for a node that stands between them, if anything changed and changed back. So every node and shard carries the
version in which it last changed, and an update holds all that changed after some version. The handshake says which version the listener
has. The registry itself rewrites the whole placement for each step. That is simple, and costs only its own three or five nodes.

**The planner keeps no plan.** Each time it reads the placement and begins what the pace allows. There is no list of steps to resume after
a crash or to unwind after a change of mind. Orders state a wish and can be repeated, so `ED.PLACE` needs no waiting reply: it answers
`PENDING` until the durable placement already says what the order does.

**A finished move is reported by gossip.** It rides on the news of who leads the shard, which every node has anyway. So the shard's leader
needs no connection to the registry's, and a new leader of the registry knows at once what the old one did.

**The pace counts moves for each node, not bytes for the cluster.** A limit for the whole cluster would make a thousand nodes rebalance as slowly as
three. A snapshot already goes at the pace of its receiver's flushes.

**A caller that is too new is let in.** A node that was down while the cluster grew may have none but new nodes as its gossip neighbours. If it
refused callers that it did not know, it would never hear of them. So it accepts any number that it has not yet seen handed out.

## How it fared

`edkv torture drain sigterm interrupted-moves replace home --replicas 3` was run once at commit `587404f`, on one 32-core machine that had other
work too, at about 149,000 puts and 3,500 syncs a second. All five kept every promise. In `drain`, 4.4 million puts went through an addition, a
drain, a refill and a removal: none was lost, none of 103,440 syncs failed, and no other zone won a term. In `sigterm` no put was lost and none of
45,201 syncs failed. We did not measure what a move does to the latency of puts, nor try these at full load with five replicas.

## Later: a limit in bytes

A receiver's flushes are no limit on a fast disk, so each move now also keeps to `move_rate` (`8485c3c`), and a node's total is that times
the pace. It is a setting and not an order, since the pace can already be changed online. A fixed rate has a trap: the leader keeps its log
for a snapshot only up to a bound, so a shard that is written faster than it is copied would begin again for ever. So each new attempt
goes twice as fast. [The latency of puts during a drain](020-on-separate-machines.md#moves-and-backups) has now been measured, though not well.
