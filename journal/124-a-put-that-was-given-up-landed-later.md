# A put that was given up landed later

2027-01-05

## How it showed

The network dropped a Python client's packets until its put failed as `Unknown`. When the network was back, the client wrote a newer value,
durably. Seconds later the key held the old value.

## The cause

A socket that is merely closed goes on sending. So does an asyncio transport, from its own buffer. Rust already set a zero linger.

asyncio had a second way there. Each call has a connection of its own, so a put that was cancelled and the next put raced inside the node.

## The fix

- Every socket has a zero linger, and an asyncio transport is aborted.
- A client that gives up on a node closes its idle connections to that node too. A paused node must answer a new dial before it gets another write.
- A cancelled write that has been sent keeps its connection until the reply, or until the node is given up. Later calls on its slot wait for that.

## The test

`GivenUpWrites` in `clients/python/tests/test_sockets.py`, against a node that stops reading in the middle of a request.

## What it costs

After a cancelled write, calls on that slot can wait for up to `reply_timeout`. Each asyncio attempt is one more task. Nothing was measured.

No client can call back bytes that have left its machine. A network that holds a packet for longer than the client waited can still deliver the write, which is why `Unknown`
says that a write "may still be applied".

## The node ran what it had already received

A reset stops only the bytes that have not arrived. With 600 heavy commands queued for the permit, a large `zadd` waited behind them and failed as `Unknown` after 3 s. The
client's next `zadd` was light, so it ran at once, and was durable. Then the first one got the permit, and overwrote it. A node that was paused could likewise read a request that came before the reset.

So a connection now looks for a reset before it runs requests, unless it has looked in the last 10 ms. That serves the Rust client too. It costs one system call in 10 ms for each busy connection, which was not measured.
The test is `departed::a_write_that_has_waited_is_not_run_once_its_connection_is_reset`. The network can still lose the reset, and a proxy may not pass it on.

## In Rust, a dropped write and a write of the other kind

Durable and plain calls have separate queues, and a call goes on when its future is dropped. So a dropped durable put could land after a later plain put, and the other way round.

Dropping an unfinished write now raises a counter. A new write looks at its shard's other queue only if that has calls, and searches it only if the counter has changed. If a dropped write to its slot
is there, the new write is held until that has ended. A dropped durable write that is still unsent moves to the plain queue instead, without `DURABLE`, so that a plain put does not wait for a majority.

The tests are `departed::a_dropped_durable_put_does_not_land_after_a_later_plain_put`, and three about dropped writes in the client's `scripted/calls.rs`.
A held write delays the shard's later calls of its kind, until the dropped write is answered or times out. An ordinary put pays a few comparisons, and no lock or allocation.

A program that drops writes of both kinds pays much more. To queue 100,000 of them for one shard took 16 s, against 0.3 s with the futures kept, and most timed out. On one key they take a round trip each,
so 40,000 timed out too. That is a known issue: `dropped_writes_of_both_kinds_are_pipelined`.
