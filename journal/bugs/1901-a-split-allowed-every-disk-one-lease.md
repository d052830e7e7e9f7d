# A split allowed every disk one lease

**Found by** independent testing of [splits beside slow disks](1860-a-split-never-began-beside-a-slow-disk.md).

**How it showed.** A busy shard split late or never beside one disk whose flushes took over 50 ms. If most disks were slow, [each attempt paused the shard in vain](1713-a-split-paused-its-shard-in-vain.md#the-cost-and-what-is-left).

**The cause.** The drain ended after one lease, whatever the disks needed. The check before it counted from an entry's commit, and so missed any slowness that a majority shared.

**The fix.** The check times the log's last entry on its way to every disk, which is what the drain will wait for. For three leases it asks for half a lease, since the disk may be slow for only a moment. Then it accepts three leases.
The drain may take six, unless a member is silent.

**The tests.** `a_busy_shard_splits_although_flushes_take_two_leases`, `no_attempt_to_split_pauses_a_shard_in_vain_although_most_disks_are_slow` and `a_shard_splits_within_the_default_wait_although_each_flush_of_one_disk_takes_nearly_half_a_lease`.
`a_split_pauses_no_put_beside_a_disk_that_is_hung_or_nearly_so` guards the other side.

**The cost.** A disk that hangs just after the check pauses the shard for six leases, where it was one.

**What is left.** `a_shard_splits_beside_a_disk_whose_flushes_take_under_half_a_lease` allows three leases in all, and still fails. Its drain alone takes one to two, and `a_split_pauses_no_put_while_one_disk_is_too_slow_for_its_drain` forbids any pause in the first two.
