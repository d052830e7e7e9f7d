# Forwarding transactions

2027-01-09

## The problem

[Forwarding](1530-forwarding-to-the-leader.md) left transactions out, since a transaction is redirected whole. But a transaction can be part of a pipeline, [whose start was then applied twice](bugs/2021-a-write-before-a-transaction-was-applied-twice.md).
And [fred stopped](bugs/2022-fred-stopped-if-a-transaction-met-a-handover.md) at the redirection.

## The rule

A transaction is one more command. One that writes ties its connection to the node. A node that is tied queues a transaction by itself, and forwards it whole at `EXEC`, in its place among the other commands.
Whatever cannot be forwarded gets its refusal from one function, `least_harmful`, which no longer exempts transactions.

Two kinds are not forwarded. A transaction whose connection has a watch gets nil, as before. One with a command such as `CLIENT SETNAME` would change the wrong connection.

## Watches

The leader must judge a forwarded transaction as [its client's](1171-whose-watch-is-it.md), and not as that of the connection between the nodes. Only the last option was built.

| Option | Verdict |
|---|---|
| Tell the leader nothing | That connection is always new. A lost watch would abort transactions again and again for a minute, and none afterwards. |
| Keep that connection for as long as the client's | Its reading of the leader's clock would go stale, and deadlines rest on that reading. |
| **Send `ED.HEIR` before each transaction** | It says when the client connected, and when the client last ended a watch in the slot. Both times err on the early side, which can only abort more. |

The client may have a connection of its own to the leader. So every open watch there counts as possibly the client's, and not only those that are older than the client's connection.

## What it costs

No speed was measured.

- A busy library's transactions take one more round trip until it reads the slots, and get `UNKNOWN` if the leader fails.
- A forwarded transaction can wait 0.5 s for another client's broken watch on its slot, and then fail once.
- A pipeline with a write and then a `WATCH` still gets `MOVED` in its middle, once. ioredis fails the rest, and redis-rs gets `ERR CLUSTERDOWN`. Neither repeats the write.

## What no node can prevent

### fred stops

Without a `ReconnectPolicy`, fred 10.1 opens no connection in a transaction (`router/transactions.rs`). `MOVED` ends the client, and so do a closed connection and `ASK` to a node that was no master.
Take a client whose only master is now cut off. That node cannot reach the leader, and has no reply that takes the transaction there. So the transaction must fail, and does, with nothing applied.
The node could keep the client alive with errors that redirect nobody. But fred with a policy sends the same bytes, and would then never leave a node that is cut off for good.
This covers only a node that is cut off. There is no proof for one that is stopping, or for a transaction that is of a kind that is never forwarded.
The test shows that the stop is for good: after the partition has healed, a plain call gets no answer. A node that has not yet heard of the new leader gives plain errors instead, and fred goes on once that node is back.

### phpredis stops

[Its transactions are forwarded](bugs/2025-phpredis-began-no-transaction-after-a-handover.md), except behind a refusal. A node has redirected a command, and `MULTI` then arrives by itself.
In one run phpredis has followed the redirection. In the other, a network has cut another client's pipeline into pieces, and that client has read nothing. To forward in both lets the transaction overtake the refused command, so the node refuses in both.
It could put that refusal off until `EXEC`, after which phpredis does go on. But a program that follows `MOVED` only while it queues, as our own recipe does, would then never reach the leader.
**A review found that this is no proof.** A node knows the recipe by its `UNWATCH`, and already puts other refusals off until `EXEC`. [That is now the fix](bugs/2227-phpredis-began-no-transaction-after-a-redirection.md).

### Overtaking, by fred and by a client with no name

[The two runs](1530-forwarding-to-the-leader.md#what-no-node-can-prevent) are a pipeline's delayed rest, and a new call from a client that has followed the refusal. This table has each thing that a node could do in both.

| In both runs | fred | A client with no name |
|---|---|---|
| Wait | No time is enough, since the client may read the refusal at any later time. | The same. |
| Refuse a fixed number of requests | A longer pipeline gets through. | The same. |
| Refuse every request | The client keeps its connection, and never uses the shard again. Each restart of a node ends so, since leads go home. | The same. |
| Ask for a sign of having read | After `ASK` it gives replies to the wrong calls. After `MOVED` it shuffles a pipeline that was in order. | The last release's documents have no `ASK`. The retry after `MOVED` is the only sign, and a pipeline can have the same bytes. |
| Close the connection | With no policy, it stops for good. | A program that does not connect again stops, in a healthy cluster. One that sends its pipeline again repeats other shards' writes. phpredis can run a command outside its transaction. |
| Never redirect in the first place | It never leaves a node that is cut off for good, and no `WATCH` reaches a new leader. | It never finds a leader. |

### A late transaction, and phpredis's minute

These are the two sides of [one pair of runs](1171-whose-watch-is-it.md#what-no-node-can-do). A watch has been lost, and the nth new connection sends a transaction with no watch. In one run it is the watcher's. In the other it is from a PHP request, which always has a new connection.
To refuse for every n and every delay ends PHP's transactions on that slot for good. To wait shows nothing, since neither client sends more. So some transaction must be served, and in the first run that one commits unchecked.
Each one before it is refused in both runs, which is phpredis's minute. That side costs time, and gives no wrong answer.

### phpredis runs a command outside its transaction

A leader has died with a transaction open, and its successor gets a plain `SET` from a client with no name. In one run that is the transaction's next command, and in the other it is any program's ordinary write.
The successor cannot know of an unwatched transaction unless each `MULTI` is logged. Even then the command can come at any time, on any connection, and a command that was refused is followed by the next.
So the successor would have to refuse every unnamed client's writes to the slot for good.
