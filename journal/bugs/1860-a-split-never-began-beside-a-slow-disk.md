# A split never began beside a slow disk

**Found by** independent testing of [the check of the disks](1713-a-split-paused-its-shard-in-vain.md). **It is not fixed.**

**How it showed.** One follower's flushes took 55 to 80 ms, under one client's puts. `edkv split` gave up after its `--wait` of 10 s. `8d601802` took 0.3 s with 60 and 80 ms. With 40 and 45 ms, a split took 5 and 7 s.

**The cause.** Each write to the log now flushes the file `confirmed` too, and on a busy disk an entry waits for two writes. Four flushes of over 50 ms outlast the drain's one lease. The check, which allows half a lease, delays splits on somewhat faster disks.

**What failed.** We first blamed the check alone, and let it allow a whole lease after five leases, in "Try: allow a split's check of the disks a whole lease". With 60 ms, the shard then paused six times, and still did not split. A longer drain was not tried.
