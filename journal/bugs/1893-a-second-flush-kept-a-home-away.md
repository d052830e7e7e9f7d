# The second flush kept a shard from its home

**Found by** independent testing of [the fix for slow disks](1900-a-home-never-gained-on-slow-disks.md).

**How it showed.** A busy shard never went to a home whose flushes took 60 ms. It did in `8d601802`.

**The cause.** A home must flush its vote within half a lease. The leader judged that by an entry, which now takes two flushes.

**The fix.** The leader allows for the second flush, by what the home's disk reports, up to half a lease. Such a handover pauses the shard for that much longer.

**The test.** `a_busy_shard_goes_to_a_home_whose_flushes_take_under_half_a_lease`
