# A home never gained on slow disks, and the first fix cost safety

**Found by** CI, in torture's `slow-handovers`, and by a review of [the first fix](1860-a-split-never-began-beside-a-slow-disk.md).

**How it showed.** A shard did not return to its restarted home in 90 s. The first fix left out the log's second flush on slow disks, where [an undone flush](1592-an-undone-flush-passed-for-a-torn-write.md) could then lose synced puts with no report. With both flushes, the scenario failed again in one run of six with the feed.

**The cause.** We had blamed the check of the home's flushes. Traces of the leader, in three runs that passed slowly, showed another cause. A follower may have 2 MiB in flight, so each one stores 2 MiB for each write to its log.
The home came out of its snapshot over 15 MiB behind, and then went exactly as fast as the quorum. It gained only when the writers happened to rest.

**The fix.** The log always flushes twice. A home that is behind the commit, answers, and reports slow flushes may have four times as much in flight, up to the window. The limits for its link, disk and memory still apply.

With five replicas the traces showed a second obstacle. A home was passed over if a write waited a lease for its disk, and two flushes of a quarter of a lease were just at that bound.
A leader now waits longer for its successor, by the wait that the successor's disk reports, up to two leases. So the bound is again half a lease for one flush, as documented.

**Not built.** One write's second flush could run beside the next write's first. An entry would then wait for up to three flushes in place of four. That needs another thread in the log, and leaves the cause in place.

**The tests.** `a_home_that_returns_gains_on_a_quorum_whose_disks_are_as_slow_as_its_own`, `a_home_whose_writes_take_over_half_a_lease_leads_in_the_end` and `a_slow_disk_records_the_end_of_every_confirmed_write`.
In three traced runs of the scenario, the home now caught up in 14, 35 and 44 s, of which its snapshot took 11 to 29 s.

**The cost.** A sync on a slow disk waits for two flushes again. A leader keeps more entries for such a home, 32 MiB by default, within its budget of memory.
If a successor with a slow disk dies in a handover, the shard pauses up to two leases longer. A follower that is not the home still gains only when writers rest or are paced.
