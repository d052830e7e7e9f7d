# Forwarding to the leader

2027-01-09

Transactions were [forwarded later](2020-forwarding-transactions.md).

## The problem

[Refusals that stand](1190-a-refusal-stands-until-the-library-has-read-it.md) keep a node from reordering a pipeline. They leave the library to follow `MOVED`, and five libraries do that wrongly in the middle of one.

| Library | After `MOVED` in a pipeline |
|---|---|
| redis-rs | Sends the whole pipeline again, with its applied start. |
| ioredis | Lets each command find its own way, so a second move shuffles them. |
| node-redis | Fails the pipeline. |
| fred | Reads the slots anew for each command, and puts the unread rest of a dropped connection elsewhere in its queue. It cannot be given `ASK`. |
| valkey-glide | Gives up after a few redirections. Its core is compiled, and was not read. |

## The options

| Option | Verdict |
|---|---|
| Give redis-rs a final error first, and `MOVED` after it | A wrong guess. The library acts on the first error that it *can* act on, wherever that is. |
| Forward everything, and never redirect | No library would learn of a leader, and programs that look for the leader by `MOVED` would break. After a closed connection, ioredis sends each call to a random node until one redirects it, so its calls would be shuffled for good. |
| Forward the rest of what arrived together | No timing shows where a pipeline ends. |
| Forward one command at a time, as an errand | A round trip for each command of a connection, on all of its shards. |
| Forward through the client port | It would reach the last release too, but a node would have to keep passwords, and trust the clients' authority. |
| **Forward for a connection that has written, until it has written nothing for 10 s** | Built. fred is forwarded with no limit, since it can shuffle a pipeline that is redirected whole. So was valkey-glide in `fb32e5ae`, [by a wrong guess](bugs/1537-valkey-glide-shuffles-a-pipeline-after-a-crash.md). |

Only the last was built. redis-py and clients with no name are still redirected: they follow `MOVED` in order.

## How it works

A session opens one connection to each leader, on the peer port. The leader runs an ordinary session on it, logged in as the client's user. So rights, durable keys and users, receipts, scripts and limits pass the same checks as on the client port.
The forwarding session is a client like our own: `ED.RESUME` keeps order after a refusal, `ED.TICKET` keeps a write out of a later term, and `ED.DEADLINE` keeps it from landing after `UNKNOWN`.

No format changed. The handshake has a word where a number belongs, so an earlier build refuses the connection, and the command is redirected as before.

| Not forwarded | Why |
|---|---|
| `WATCH` and transactions | The `WATCH` may be on the library's own connection to the leader, and a forwarded `EXEC` would commit unchecked. A transaction is redirected whole, so nothing is repeated. |
| A blocking command, except behind a write in a pipeline of redis-rs | Its job would be lost if either of two nodes failed. |
| Subscriptions, tracked reads and feeds | They live in the connection. |

## Measured

Sixty clients of six libraries, with and without recipes, went through four handovers. No single command or pipeline failed, was repeated or was reordered. node-redis's pipelines had failed 55 times in that run.
A node beside two of `8d601802` redirected within 10 ms. No speed was measured. A put of our own clients tests one more flag.

## What it costs

- A forwarded command takes one more round trip, between zones. A busy library that never reads the slots by itself pays that until the lead comes back. The recipes read the slots every few seconds.
- Each forwarding connection takes one of the leader's places for clients.
- If the leader fails, a forwarded write gets `UNKNOWN`. The library would have sent it again, perhaps for the second time.
- The special cases by library remain, since a node that stops or is cut off cannot forward. The recipes did not shrink, for the same reason.

## What no node can prevent

Each has two runs that look the same to every node.

**A library that must leave a node.** A node is stopping, or is cut off from the leader. It has applied one write of redis-rs, and then a second arrives by itself. In one run the two are a pipeline that the network has cut, and in the other they are two calls.
Only `MOVED` or a closed connection makes the library leave, and after either it sends the whole pipeline again. If the node does neither, it never stops, or the library never reaches the majority. Where the two writes arrive together, the node forwards the second, or
[refuses it for good](bugs/1533-three-libraries-were-held-without-limit.md). The same holds for what fred and ioredis shuffle after that `MOVED`: the new leader gets the commands in the wrong order, like any new calls.

**fred overtakes a refused write after a partition.** A cut-off node redirects a write, gets the lead back, and reads a second write on that connection. In one run the network has delayed the rest of a pipeline for all that time. In the other fred has followed the redirection, and come back with a new call.
fred sends nothing else on that connection in either. To refuse both stops fred on that node after every partition, since it never replaces the connection. `ASK` mixes up its replies, and a closed connection strands it.

**A client with no name overtakes a refused write.** `a_client_that_knows_only_moved_is_served_once_it_has_followed_one` and `a_write_that_an_unnamed_client_pipelines_twice_overtakes_no_refused_write` send requests of the same shape at the same times.
To refuse both stops every program that keeps its connections and knows only `MOVED`, as the last release's documents allow. Forwarding would not help after a partition, and those programs find leaders by `MOVED`.

**ioredis's sharded subscribers miss messages.** After a handover the old leader has a subscription, and the new one gets another, from the same host and with the same name. In one run both are of one client, and in the other of two.
If both nodes deliver, the one client gets each message twice, for good. If the old leader only falls silent, the other run's first client is deaf for good. So the old leader must end its subscription, and ioredis subscribes again only afterwards.
The new leader cannot tell that subscription from a new subscriber's, to whom it must not give earlier messages.

**A loading node holds ioredis and redis-py,** where the last release refused at once. When all nodes restart, there is no leader to name. A refusal that these libraries retry makes them [reorder](bugs/1194-redis-py-reordered-a-pipeline-in-a-brief-restart.md),
and ioredis uses up its tries in 1.6 s, after which BullMQ [records a finished job as failed](bugs/1200-finished-jobs-were-recorded-as-failed.md). A refusal that they do not retry would fail every program that rides out a brief restart today.
So this one is a choice, and the promise of an immediate refusal stays weaker for these two. The hold now has a limit.

### A second reader

| Argument | Verdict |
|---|---|
| A library that must leave a node | Stands. A stopping node could give final errors until it exits, but the close then repeats whatever pipeline is under way. |
| fred after a partition | Stands where the node has redirected. It need not be so for a short partition, which the hold outlasts. |
| A client with no name | Stands. |
| ioredis's sharded subscribers | Stands. |
| A loading node | A choice, as it says, and no proof. |
