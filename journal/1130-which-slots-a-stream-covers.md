# Which slots a stream covers

2027-01-09

**The problem.** Four bugs had one cause: [1131](bugs/1131-a-named-feed-lost-half-a-shard.md), [1133](bugs/1133-a-copy-lacked-half-a-shard.md),
[1135](bugs/1135-a-feed-kept-shards-that-were-gone.md) and [1136](bugs/1136-old-changes-after-a-childs-snapshot.md). A stream was taken to cover the present slots of its shard's number.
Nothing was measured: this is reasoning, and tests.

**The rule.** A stream's name covers the same slots for ever. Only a shard that has the name's era knows which.

## In the clients

| Option | Against it |
|---|---|
| Ask each shard which streams it has been in, as before | A recovered shard has forgotten. A feed of named shards never asks the others. |
| Keep the slots in the position | It would spare one false alarm after a recovery. But released clients could not read the text, and their positions would still lack the slots. |
| A new command | A rolling upgrade would have nodes without it. |
| **Ask the stream** | Two requests. So a feed of every shard asks only if some shard has no cursor. |

A read after the greatest id gives nil if the stream still has its shard's slots, `SPLIT` with both halves' slots, or `STALE` if nobody knows. After `STALE`, a feed of every shard
needs no slots, since each is looked after anyway. A feed of named shards gives an error. That error comes before the snapshot, or a consumer that saved the snapshot and crashed would never see it.

## In a scan

`ED.SCAN key 0 FEED` does not say which `ED.FEED` it belongs to. Take two consumers with one key, and a connection for each request. The first asks `ED.FEED`, the shard is split, the second asks `ED.FEED`,
and one of them scans. The node cannot tell which. To refuse both would stop the documented steps on every split shard for good.

| Option | Against it |
|---|---|
| Remember `ED.FEED` for each connection | Pools send the steps on different connections. |
| Fail the sync from a mark before the split | A split must fail no sync. |
| **Remember `ED.FEED` for each slot** | It misses the two consumers above. It protects programs that were written to the old steps. |
| **Take a stream's name as the key** | Exact, but only our clients did that. |
| **Compare `ED.SLOTS` before and after** | Exact, but a new step. |

The last three are all in use.
