# Scanning while leaders move

2027-01-04

Redis Cluster's `SCAN`, `KEYS` and `DBSIZE` have no key. A library asks every master and joins the answers. That works
because slots rarely move. Our leaders move at every restart, and for a moment a shard has none.

The plain way is to answer for the shards that are serving here. Then a node that is cut off says that it has no keys,
and a job that deletes "trips that no longer exist" believes it. We did not build that. A node answers for every shard
that its own `CLUSTER SLOTS` gives it, which includes each of its replicas that knows of no leader, and fails if any of
them cannot serve. `MOVED` becomes `TRYAGAIN`, or a library would send the whole scan, cursor and all, to another node.

A cursor has 64 bits, and a shard's own takes 40. The rest hold the place in the node's list of shards, and a digest of
that list: 18 bits with 64 shards, and 10 with the most that there can be. When the list changes we could start again
silently, as a shard's own cursor does. But the shard that left may have gone to a node that the client has finished
with, so only an error is honest.

That still leaves a shard that moves *between* two nodes' scans, which neither can see. Having one node scan the whole
cluster would close the gap, but libraries would then get every key once for each master. So we added `ED.SCAN`, which
has a key and follows one shard, and the manual says when to use it.

## `KEYS`

It reads 100 keys, lets go of the shard, and stays in the connection's input to be run again. The first version woke its
own task to get its next turn. We expected the thread's other connections to run in between. They did, but only about
130 times in 8,000 steps: tokio runs some 60 ready tasks before it looks at its sockets again. Yielding makes it look
each time. With 796,700 keys on one client thread, over TLS, on a busy machine, three runs of each:

| Between steps | `KEYS` took | Puts answered meanwhile, one at a time | Their median |
|---|---|---|---|
| It wakes itself | 108-122 ms | 127-134 | 0.83-0.86 ms |
| It yields | 145-178 ms | 1,624-2,444 | 0.04-0.06 ms |

We took the slower `KEYS`. The worst put was 2-4 ms either way, and the machine was too busy to say why.
