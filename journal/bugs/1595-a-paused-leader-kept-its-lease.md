# A paused leader kept its lease

**Found by** [a second reading](../409-a-second-reading.md) of the known issues.

**How it showed.** A leader was paused with its boot clock until another leader had synced a new value. It then answered a get with the old value, although its wall clock had jumped by seconds.

**The cause.** The lease went by the boot clock alone.

**The fix.** After [any sign of a pause](../1590-old-copies-and-stopped-clocks.md#a-paused-leader), the node holds clients' requests until its earlier leases have run out.

**The tests.** `a_leader_that_was_paused_with_its_boot_clock_shows_nothing_stale_if_its_wall_clock_is_right` and `a_leader_that_was_paused_with_all_its_clocks_shows_nothing_stale_if_the_hypervisor_says_so`.

**The cost.** A step of the wall clock ahead by 10 ms or more, or a live migration, delays the node's clients once by a lease. With a `replica` address the delay is `replica_max_age`, if that is longer.
Where the host's clock can be read, each batch of requests costs a system call. We could not measure that.
