# A split never began beside a slow disk

**Superseded:** the log [always flushes twice again](1900-a-home-never-gained-on-slow-disks.md), and [a split waits for slow disks](1901-a-split-allowed-every-disk-one-lease.md).

**Found by** independent testing of [the check of the disks](1713-a-split-paused-its-shard-in-vain.md).

**How it showed.** One follower's flushes took 55 to 80 ms, under one client's puts. `edkv split` gave up after its `--wait` of 10 s. `8d601802` took 0.3 s with 60 and 80 ms. With 40 and 45 ms, a split took 5 and 7 s.

**The cause.** Each write to the log now flushes the file `confirmed` too, and on a busy disk an entry waits for two writes. Four flushes of over 50 ms outlast the drain's one lease. The check, which allows half a lease, delays splits on somewhat faster disks.

**What failed.** We first blamed the check alone, and let it allow a whole lease after five leases, in "Try: allow a split's check of the disks a whole lease". With 60 ms, the shard then paused six times, and still did not split. A longer drain was not tried.

CI then failed torture's `slow-handovers` once: with every flush at a quarter of a lease, a shard did not go home in 90 s. The same cause is inferred, and was not traced.

**The fix.** After four flushes in a row of over 20 ms, the log leaves out the second flush, until one is faster.

**The test.** `a_shard_splits_beside_a_disk_whose_flushes_take_a_fifth_of_a_lease`. At three tenths of a lease, the check still delayed a split by ten leases or more, so that part stays open.

**The cost.** On such a disk, [an undone flush](1592-an-undone-flush-passed-for-a-torn-write.md) again goes unnoticed, as in `8d601802`. The better fix is to keep both flushes, and let handovers and splits wait for them.
