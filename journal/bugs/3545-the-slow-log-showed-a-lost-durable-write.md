# The slow log showed a lost durable write

2027-01-10

**Found by** independent testing of the server. `SLOWLOG GET` showed the key and the value of a write to a durable key, which a failover then erased.

**The cause.** Only `MONITOR` redacted such writes.

**The fix.** `MONITOR`, `SLOWLOG GET` and `ED.SLOW` now show a request through one function, `without_secrets`.

**The test** is `a_durable_write_and_the_put_and_the_sync_behind_it_wait_for_durability`. Its new assertion failed before.

**The cost.** The slow log no longer says which durable key was slow, nor which script while `durable_keys` is set.
