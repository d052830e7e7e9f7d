# A put that was given up landed later

2027-01-05

Found by the audit of `89a44e3`.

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

A future that is dropped now tells the router, which notes its write by slot. A new write is held while the shard's other queue has such a write to its slot. Dropped durable writes that
are still unsent move to the plain queue instead, without `DURABLE`, so that a plain put does not wait for a majority behind them.

The first fix searched the queues for dropped writes, and moved none while another durable call was on the slot. That was a new bug. To queue 100,000 dropped writes of both kinds for one shard took 16 s,
and on one key they took a round trip each, so most timed out. Now nothing is searched, and the writes that move are held in the plain queue for the calls that stay, and then sent together.

The tests are `departed::a_dropped_durable_put_does_not_land_after_a_later_plain_put`, and six about dropped writes in the client's `scripted/calls.rs`, of which one orders calls at random.

A held write delays the shard's later calls of its kind, until the dropped write is answered or times out. So a durable call that is awaited between dropped writes of both kinds, on their slot, costs them a round trip.
An ordinary put pays one more reference count, and waits in a tree in place of a ring.
