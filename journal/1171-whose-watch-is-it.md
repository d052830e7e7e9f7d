# Whose watch is it?

2027-01-09

## The problem

[Orphaned watches](452-orphaned-watches.md) [failed both ways](bugs/1170-a-second-lost-watch.md): some transactions committed unchecked, and programs that watched nothing failed for a minute.

## What no node can do

In one run a client watches a key, loses its connection, and sends `MULTI`, `SET` and `EXEC` on the nth new connection. In another run the watcher has gone, and one program that watches nothing sends
the same bytes on each of n new connections, as phpredis does when it tries again. Hosts, users, libraries and times can be the same. If the node aborts for every n, the second program never commits again. If it does not, the first commits unchecked.
So the number of aborts must be finite, and all that a design can choose is where to spend them. Ours spends them wherever a watch is known to be lost, and tries to know that more exactly.

## The choices

Nothing was timed.

| Case | Rule | Cost |
|---|---|---|
| Two lost watches, one connection | An abort settles one slot | A connection fails once for each marked slot |
| Marks on every slot, after a restore, and marks that are passed on with one common age | Slot by slot for a minute, and then shard by shard. A client has only one watch on a node | For that minute, most first transactions on a slot fail. Slot by slot for ever would be 16,384 failures for each connection |
| A crash long after a watch has ended | The leader takes a slot out of the logged set within 1.5 s of its last watch | The next `WATCH` of that slot waits for a majority again |
| A connection that broke only at the client's end | A later connection's first transaction on the slot is checked against the open watch. If that watch is broken, the transaction waits 0.5 s for the watcher to end it, and is then aborted | A client that leaves a broken watch open makes new connections fail once, for a minute |
| A transaction over a minute late | The first connection that is opened after the minute is aborted too | One more failure for each lost watch. A second late connection commits, and so does the first after a change of leader |

## What we did not build

| Idea | Why not |
|---|---|
| Abort on every new connection, for ever | One request that leaves a watch open would stop stock phpredis on that slot for good |
| Spare a library that names itself, such as redis-py | Its health check can replace a connection without a word. And a name is a guess |
| Let a connection that was aborted pass its settlement on to the next one with the same bytes | That cures phpredis's minute, but two PHP workers that both lost a watch and both send `DECR stock` look like one retry |
| Probe the watcher's connection with a keepalive | A balancer answers the probe for a client that has gone |
| Mark the slot of a connection that ends just after an aborted `EXEC`, in case its client never read the nil, and sends the transaction again | Each request that loses a race and gives up would fail its slot's new connections for a minute, with no fault. Marking only after a reset is left to try, so this is a known issue |
