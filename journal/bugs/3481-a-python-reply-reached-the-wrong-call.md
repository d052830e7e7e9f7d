# A Python reply reached the wrong call

2027-01-10

**Found by** independent testing of the clients, on 0.1.0. It was still in 0.2.0.

**How it showed.** A signal's handler raised `TimeoutError`, as recipes for `signal.alarm` do, just as a `LOST` arrived. The scope's sync then succeeded, although its put was gone. With no fault at all, a pipeline's get returned another key's value.

**The cause.** The blocking client waited for replies with redis-py's `can_read`, which receives bytes and catches `TimeoutError`. An error between the `recv` and the buffer's `write` looked like silence, and the bytes were gone. Each later reply then went to the call before its own.

**The fix** is three rules.

1. A wait reads nothing: it looks at the parser's buffer, and then polls the socket. An error while reading already ended the connection.
2. redis-py also turns a handler's `TimeoutError` into its own while it reads, sends or dials, and the client then tried again and ignored the job's limit. One that comes before half of the socket's timeout is now raised as it was. So is one that strikes while the file of TLS authorities is read, which a second tester found.
3. A sync takes only a receipt of the shard that it asked, or of a shard that its map lacked, which a split can have made.

asyncio reads in a task of its own, and any error there ends the connection. A parser of our own would need no private field of redis-py, but would lose hiredis.

**The tests** are in `test_every_step.py`. `TimeLimits` raises the error at each of about 640 steps of a pipeline, and failed at step 96 before. `Syncs` covers the third rule.

**The cost.** One `poll` for each exchange, in place of two calls that set the socket's timeout.
