# `durably` failed with `Lost` where it must read again

2027-01-09

Found by independent testing of our own clients.

**How it showed.** One task put a durable key, and another read it with `durably` on the same client. After a partition, `durably` gave `Lost`, although it had adopted nothing.

**Cause.** A read behind its connection's waiting write shares that write's `LOST`, and `durably` passed every such error on.

**Fix.** In both clients, a read of the attempt that gets `LOST` repeats the attempt, once the adopted writes are known to be durable. In Rust, so does a read that another task's write has overtaken. That part has no test.

**Test.** The scenario "a read that is told of a loss is made again, unless an adopted write is lost".

**Cost.** None.
