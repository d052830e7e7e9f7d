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
