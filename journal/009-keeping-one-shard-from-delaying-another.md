# Keeping one shard from delaying another, in the client

2027-01-04

## The problem

RESP answers in order. With `ED.HOLD 0` a put is answered or refused at once, so puts can share a connection. A sync
cannot be: it waits for a majority. If its shard has none, every reply behind it waits too, and one node leads many
shards that have different followers.

## The options

We cut a leader off from the followers of one of its shards, began a sync there, and then synced another shard of the
same node through the same client. Zones were 6 ms apart, the lease was 200 ms, and the machine was very busy (load 70
on 32 cores).

| Connections for waiting calls | The healthy shard's sync, three trials |
|---|---|
| One to a node | 285, 285 and 271 ms: until the stuck shard's leader stepped down |
| A pool, in which a connection serves one shard while it has calls outstanding | 7, 40 and 7 ms |

The first row is the same code with `MAX_WAITING_LINKS` set to 1, so there is no losing commit to name. A third way,
a connection for every shard, was not built: it isolates no better than the pool, and costs 64 sockets a client where
3,000 syncs a second of 8 ms each keep about 24 busy. We took the pool. Past 64 connections to one node, shards share.

## Finding the next leader

A leader that is paused or cut off sends no error, and a timeout short enough for a 250 ms failover would make writes
unknown whenever a node is slow. So silence alone only makes the client ask the other replicas, and hold new calls
back. It gives up on the old leader when another is named.

From the fault to the first put that succeeded, beside the time at which a successor first said that it served (polled
every millisecond or so, so the client can seem the earlier):

| Fault | Client, ms | Cluster, ms |
|---|---|---|
| Kill | 271, 291, 267, 250, 267 | 264, 290, 267, 245, 267 |
| Pause | 255, 260, 279, 256 | 261, 259, 269, 248 |

Each trial left one write unknown, the one in flight. A fifth pause trial measured nothing: its put was answered 0.2 ms
after the SIGSTOP. We had assumed that a process is frozen once the signal is sent. The lab now waits until it is.
