# An interrupted Python pipeline wrote late

2027-01-09

Found by independent testing of our own clients.

**How it showed.** Ctrl-C interrupted a pipeline with keys on two leaders. The write to one of them was first sent 1.8 s later, over the caller's durable put.

**Cause.** A signal raises only in the calling thread, and only that thread's attempt was cancelled. Nor did later calls wait for a write that a helper thread had already sent.

**Fix.** `Router.run` cancels every attempt of the round. A lock makes each attempt either sent before that, so that later calls on its slots wait, or never sent.
Asyncio cancels each attempt by itself. A pipeline's queue is emptied before it is sent, and a scope queues nothing. In Rust a dropped call goes on, and the client's later calls follow it.

**Test.** `test_interrupts.py`. Its two blocking tests failed before the fix. The one for asyncio passed already.

**Cost.** One uncontended lock for each attempt.
