# A limit on the drain stopped splits beside a slow disk

2027-01-09

**Found by** CI, and by a review of [the fix that set the limit](2321-slow-disks-ran-up-the-terms-of-a-split.md).

**How it showed.** With a lease of 2 s and one disk whose flushes took 950 ms, `edkv split` gave up after a minute. `a_shard_splits_within_the_default_wait_although_each_flush_of_one_disk_takes_nearly_half_a_lease` failed in 10 of 10 runs.

**The cause.** That fix let a drain begin only if the slowest disk lagged by under 3 s. A write to the log may flush twice, and an entry waits for the write before its own. So this disk lags by up to 3.8 s, and the leader declined the order.

**The fix.** The limit is gone: a drain may take six leases again, whatever the lease. A limit that admits 3.8 s would leave no margin under a hold of 4 s. The wait of rivals for a candidate's flush stays.

**The tests.** The one above is unchanged. `a_shard_with_a_long_lease_splits_beside_a_disk_that_lags_by_two_leases` shows the same on a simulated clock.
`a_busy_shard_splits_although_one_disk_takes_nearly_three_leases` restores an assertion that the earlier fix had dropped. The tests of the pause now count refused puts too.

**The cost.** With a long lease, one slow disk can again pause a split's shard for longer than nodes hold a request.

## What is left

The earlier fix also removed the known issue, although it bounded only the drain. The split's entry, two votes and the settle entry each wait for a majority's disks as well.
With a lease of 1 or 2 s and flushes of 400 to 700 ms on a majority, real nodes paused for 6 to 12 s with the limit, and for up to 15.5 s before either fix. `8d601802` paused for 5 to 8 s.
The known issue is back, with a test for one slow disk and a test for a slow majority.
