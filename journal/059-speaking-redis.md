# Speaking Redis Cluster

2027-01-04

*Written afterwards, from the code and its history. No protocol of our own was built for clients.*

From the first commit of `edkv-wire` (`639418c`), a node speaks RESP and finds a key's slot as Redis Cluster does. `SET` and `GET` are the put and the get, and all that is
new, such as receipts and sync, is in commands that begin with `ED.`.

## What it gave

- A service that needs nothing to be permanent keeps its library and its code. One that does needs [a recipe of about thirty lines](../docs/guide/redis-clients.md).
- Other people's tests: Redis's own suite, `redis-benchmark` and four libraries run against real nodes.
- A fair yardstick. Over plain connections, the benchmark sends Redis Cluster and edkv the same bytes for a put or a get.

## What it costs

- **Replies come in order**, so a sync holds up all behind it on its connection. Our client keeps [separate connections](009-keeping-one-shard-from-delaying-another.md) for calls that wait.
- **Libraries do not all retry a refusal.** So by default a node holds a command for up to 200 ms, through a handover or a full window. Our clients turn that off, and have
  [rules of their own](002-what-a-client-may-send-again.md) for sending again.
- **Some libraries send an unanswered write again**, which can apply it twice. A node cannot tell.
- **`SET` has no room for a receipt.** A plain client takes a mark first, and syncs from that.
- **Redis's slots rarely move, and our leaders often do**, which makes [a scan of every node](021-scanning-while-leaders-move.md) awkward.
