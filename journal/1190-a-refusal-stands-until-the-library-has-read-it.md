# A refusal stands until the library has read it

2027-01-09

Partly superseded by [forwarding to the leader](1530-forwarding-to-the-leader.md).

## The problem

A node repeated a refusal to the rest of its *batch*, and took a batch to end when a read ended between two requests, or after 250 ms. redis-py sends a pipeline in pieces of 6 KB, which end between
requests. So a node could [redirect the first pieces, get the lead, and apply the rest](bugs/1193-a-new-leader-served-the-rest-of-a-refused-pipeline.md). No timing shows where a pipeline ends: only the client can say that it has read a reply.

## The options

Only the last was built. The verdicts on the others come from reading the libraries' code.

| Option | Verdict |
|---|---|
| Forward to the leader | The only way to give no `MOVED` at all. It needs a second path for logins, transactions, waits and tracking, and adds a round trip between zones to each put of a client with an old map. A library that refreshes its map by itself would still overtake its own forwarded writes. |
| Refuse for the rest of the connection | Libraries keep their connections, and every restart ends with leads going home. Each client would then fail for good. |
| The same, and close the connection | redis-py then sends the whole pipeline again, with the writes that other shards have applied. fred never connects again. phpredis can run a command outside its transaction. |
| **Refuse until the client has followed a redirection to this same node** | Redis Cluster has a word for that: a library answers `ASK` with `ASKING`, on the connection that it already has. `ASKING` is then every library's `ED.RESUME`. |

## The choice

A refusal stands for its shard and connection, for reads too. While the shard does not serve here, later commands are held and redirected as usual. Once it does, they get `ASK` with this node's address, until one comes after `ASKING`.
Batches are still there, but for a library they only choose which refusal a command gets.

Two kinds of client send no `ASKING`.

- A program that was written from our documents knows only `MOVED`. If a client has named no library, and a request arrives by itself, the reply is `MOVED` to this node, and the same request, by itself and next, counts as the answer.
- A client for a single Redis, or a pipeline of node-redis, follows nothing. It is disconnected a second after it was first sent back.

The first version broke two tests of programs without a library, and so two refusals still end with their batch. One is a missed `ED.DEADLINE`, which stops later writes by itself. The other is a plain read that arrives alone from a client
with no name, as when a program looks for the leader. No write is reordered by that, but if such a client had pipelined the read and sends it again, it can see its own later writes. That is a choice for the sake of existing programs.

The hold also depends on the library now, since each does something else after `CLUSTERDOWN`. fred and ioredis are [held without limit](bugs/1203-clusterdown-stranded-fred.md), and redis-py [for 4 s](bugs/1204-the-hold-outlasted-redis-pys-timeout.md), after which it [gets `MOVED`](bugs/1194-redis-py-reordered-a-pipeline-in-a-brief-restart.md).

## What it costs

No speed was measured.

- When a lead comes to a node that has refused a connection, that connection pays one more round trip for the shard. redis-py then sends one pipeline's commands one by one, as after `MOVED`.
- node-redis's `execAsPipeline` fails for up to a second then, unless another call on the shard comes first.
- A connection that has a refusal standing searches a short list for each command, and hashes each request that comes alone.
- ioredis and fred wait through an outage of any length, also on a follower that is cut off from a working majority. A `commandTimeout` of ioredis no longer comes after a refusal, so a call that has timed out can still be applied.

## What is left

| Fault | Why no node can prevent it |
|---|---|
| A library sends a write again after a broken connection. | The node gets the same bytes as for a new call. |
| redis-py gives one command of a redirected pipeline up after eleven tries, goes on, and comes back to it last. | It counts refused connections and its own timeouts of 5 s as tries, so neither a reply nor silence stops it. The later commands come on a new connection, like any new calls. |
| redis-py splits a pipeline between the old and the new leader. ioredis and node-redis send a later call to the new leader while an earlier one is on its way to the old. | The new leader may get the later command before any node has the earlier one. |
| A client with no name pipelines two identical requests behind a refusal, each arrives by itself, and the lead has come in between. The second is served. | The node gets the same bytes at the same times from a client that follows `MOVED`. To refuse both would stop such a client for good, unless it connects again. |

Two faults are left that forwarding would remove. They are the libraries' handling of a plain `MOVED`, and happen with Redis too.

- redis-rs sends a whole pipeline again when the lead moves in the middle of it. Its recipe makes each pipeline a transaction.
- ioredis lets each redirected command of a pipeline find its own way. If the leader changes a second time before they have all arrived, some can overtake others. Its recipe sends them one after another.

The recipes did not shrink. Each of their bugs in this round was in a part that a node cannot do for them.
