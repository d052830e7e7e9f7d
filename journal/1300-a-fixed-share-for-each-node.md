# A fixed share for each node

2027-01-09

Superseded for `KEYS` and `DBSIZE` by [1501](1501-totals-after-a-failover.md).

## The problem

A library adds up `KEYS` or `DBSIZE` over a list of masters of any age. Each node answered for the shards that it led, so [a total missed a shard or counted it twice](bugs/1301-a-total-missed-a-shard.md).

## The options

Only the last was built. Nothing was timed.

| Option | Verdict |
|---|---|
| Refuse for some seconds after a change of leader, or once for each connection | An old list, or a retry, still gets a wrong total. |
| Fixed shares, and every owner stays in every list | A dead owner would have to stay in the list with a slot, which nobody could then use. |
| Record in the meta group which lists were really given | The fewest refusals. It needs a new format, and `CLUSTER SLOTS` would wait for a quorum during a failover. One library that reads its list then brings all the refusals back. |
| **Fixed shares, and a node that has stood in for an owner refuses** | Chosen. No new format. |

A share is the shards whose first home the node was. The owner counts them by the errands of `SCAN`, so a lead that moves changes nothing.
[Every list has a node that covers each shard](700-any-list-of-masters.md). That node is the shard's owner, or covers more than its share and refuses.

Our first thought was to use the present homes. But then the old home and the new one can each count the shard, on either side of the change.

The refusal is for good, so it has to name something that works. `CLUSTER` is the same walk over every shard. That word [later became `ED.KEYS` and `ED.DBSIZE`](bugs/1410-a-library-added-up-the-whole-cluster.md).

## SCAN

A rolling restart of `a`, `b` and `c` gives the true lists `b c`, `a c`, `a b` and `a b c`. A node gets the same `SCAN 0` from each.
If each of the first three finds every key, then every key is listed by two nodes, and the fourth repeats it. So a scan of the present masters repeats keys, or fails for good, or an old list misses keys.

`SCAN` keeps the repeats. Redis documents them, and a refusal would end every stock library's iterator after the first restart. `KEYS` and `DBSIZE` may not repeat, so they refuse.

## What no node can see

- ioredis drops a master whose connection has closed, and redis-py sends `KEYS` and `DBSIZE` to one node. The nodes that are asked get the same bytes as from a whole list, on a cluster that never failed.
- A restored cluster knows nothing of the lists or the cursors that its source gave after the backup. Each is also one that the restored cluster could have given, in whole or in part.
