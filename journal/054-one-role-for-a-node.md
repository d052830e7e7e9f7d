# One role for a node

2027-01-04

A node of ours leads some shards and follows others. A node of Redis's is a master or a replica, never both. We had told the
truth in `CLUSTER SLOTS`: each shard's leader, and then its followers. Commands with a key worked through four libraries, and we had
tested `SCAN` only by asking each node ourselves.

Then a few lines of redis-py, written from the manual, scanned a cluster and missed keys that they had just put. That library gives a
node the role in which it first meets it. The first shard names all three nodes, so it knew one master and two replicas, and sent
whatever has no key to that one. With 100 keys on `edkv dev`, before the change:

| Library | Asking every master found |
|---|---|
| redis-py 8.2, `scan_iter` | 32. Its `flushall` returned `True`, and left 68. |
| ioredis, once connected | 100 |
| node-redis | 100 |

| We could | But |
|---|---|
| Tell users to pass `target_nodes=ALL_NODES` | Whoever does not read that gets too few keys, and no error. |
| List no followers at all | Where one node leads every shard, a client would know no other to ask when it died. |
| List only the followers that lead nothing | Nothing that we found. Every node that holds a shard is still named somewhere. |

We took the last, and built only that. `CLUSTER NODES` had given each node one role from the start, so now the two agree.

The same reasoning shaped `CLUSTER SHARDS`, which Redis 7 prefers. One entry for each of our shards would name a node as a master
in one entry and a replica in the next. So it has one entry for each master, with all of that node's slots. None of the four libraries
that we test routes by it, so it is tested through redis-py's parser, and not through a failover.

A library's list of masters can still be stale, and a node that leads nothing answers `SCAN` with no keys. `ED.SCAN`
[remains the way](021-scanning-while-leaders-move.md) to be sure.
