# What `CLUSTER INFO` says

2027-01-05

## The problem

With two nodes of three killed, the third answered `cluster_state:ok` for ever. The reply was a constant, on the ground that a client that saw `fail`
would stop using every shard. But monitors and load balancers read that line.

Two things make a true answer harder than counting leaders. Most nodes of a large cluster hold no replica of a given shard, and gossip told them only of
new leaders, never of dead ones. And a shard whose replicas are all dead or paused has nobody left to report it.

## How a node knows

| Option | Cost | Why not |
|---|---|---|
| Count only the node's own replicas | None | At 1,000 nodes and 64 shards, four nodes in five hold nothing, and would always say `ok`. |
| A replica gossips that it has no leader | None while all is well | Says nothing when every replica is gone. One partitioned follower would condemn a healthy shard. |
| Ask each leader when the command comes | Up to one TLS handshake for each shard, for each question | ioredis asks at every connect, and exporters ask every node. The command would have to block, also inside `MULTI`. |
| **Gossip how long ago each shard last served** | A byte for each shard, to four neighbours, twice a second | Taken. |

Only the last was built, and the costs are arithmetic, not measurements: eight packets a second from each node. An idle node used to send none.

Ages need no common clock and no counter that survives a restart. A leader's note is as old as its oldest speculative write, so a leader that keeps its lease
over hung disks does not count as serving. The limit on the age grows with the steps that gossip needs, from 2.5 s to 7.5 s, and also lets an ordinary failover pass.
The limit has not been tried at 1,000 nodes. If it is too short there, the error is `degraded` for a healthy cluster, and never the reverse.

## What to call a cluster that has lost some shards

Redis says `fail` by default, and `ok` with `cluster-require-full-coverage no`. We searched redis-py 8.2, ioredis 6.2, node-redis 6.4 and redis-rs 1 for `cluster_state`.
Only ioredis reads it, and refuses to connect while the state is exactly `fail`. So `fail` for one dead shard would keep a restarted service from the other 63,
and `ok` would be false. We answer `degraded`: a check for `ok` fails, and ioredis connects. A library that accepts only Redis's two words would fail to parse the reply;
none of the four does.
