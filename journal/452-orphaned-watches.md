# Orphaned watches

2027-01-08

Partly superseded by [Whose watch is it?](1171-whose-watch-is-it.md)

## The problem

A `WATCH` lives in one connection to one leader. After a change of leader, ioredis, valkey-glide and fred send `MULTI` and `EXEC` to the next leader, which sees an ordinary transaction and commits it.
Two clients could both take one seat. Three tests showed it.

The node cannot tell that transaction from one that never had a watch. So some innocent transactions must fail, and the design only chooses how few.

## The options

| Option | Who fails |
|---|---|
| Abort a transaction after every change of leader. Needs no state | Every user of `MULTI`, at every restart, even if nobody ever watches |
| Send the watched slots with the heartbeats | Nobody extra, but a restart of all the replicas forgets them |
| One durable bit for each shard | In a cluster where anybody watches, everybody |
| **One durable bit for each slot, trimmed at a handover** | After a handover, the users of slots with an open watch. After a crash, of slots watched since the last handover |

Only the last was built, and nothing was measured.

## The choice

The set of watched slots is part of a shard's replicated state, as a new kind of change. A `WATCH` waits until no cut could lose its slot, so the first one of a slot costs a round trip to a majority. A new leader
marks every slot in the set. A connection that breaks with a watch open marks its slot too.

A transaction on a marked slot fails once on each connection that was opened before the mark, or within a minute of it.

- **Once for each connection, and not for each slot.** After a crash nearly every slot may be marked. A client has one watch at a time, so its first failure has told it all that it needs.
- **An error, and not nil.** A program without a watch does not check for nil, and would lose its write in silence.
- **A transaction with a watch of its own fails too,** with nil. Its client may have watched a first key on the old connection.

## What we guessed wrong

We took it that a client tries again on the same connection. A test of phpredis passed, but took over a minute, because each try was a new connection's first.

After `EXECABORT`, phpredis sends `DISCARD`. If that fails, as it does in Redis, the library reads one byte of the error and takes the rest for its next reply. If it succeeds, the library reconnects.
The node accepts that one `DISCARD`, so phpredis loses time and gets no wrong reply.

## What is left

- A transaction that comes on a new connection over a minute after the loss, or after a minute and a second handover. With no such limit, a program that opens a connection for each request could fail for ever.
- A connection that the client has given up, and whose end the node has not yet seen. The node then sees two clients, of which one watches.
- A program that reconnects before each try, as phpredis does, fails for the whole minute.
- A program that opens a connection for each request, and often leaves with a watch open, keeps its slot marked. Its other transactions there then always take two tries, unless they begin with `UNWATCH`.
