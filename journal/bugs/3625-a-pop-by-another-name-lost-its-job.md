# A pop by another name lost its job

2027-01-10

**Found by** independent testing of the commands.

**How it showed.** In a disk's stall of 3 s, a durable `GETSET`, `XREADGROUP NOACK`, `LRANGE` with `LTRIM`, or a script with `ZREM` took its data, and returned only `UNKNOWN`.

**Cause.** Only commands whose names ended like a pop's waited beyond 2 s.

**Fix.** A write also waits as a pop does if its reply has a string other than a receipt. The few commands whose string is only what they have stored, such as `XADD`, are excepted by name, so a command that is forgotten waits longer and loses nothing. A first attempt also held writes with an id, which an existing test caught. Their id keeps the reply, so they still wait 2 s.

**Cost.** A script or transaction that returns a harmless string gets its `UNKNOWN` later. One that returns what it took as a number, and uses no pop, still waits 2 s. Forwarding still goes by names.

**Tests.** `a_write_whose_reply_may_be_the_only_copy_of_its_data_outlasts_a_stall`.
