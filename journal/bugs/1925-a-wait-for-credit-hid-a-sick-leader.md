# A wait for credit hid a sick leader

2027-01-09

Found by a sweep of the simulator, in `feed` seed 7000001902.

**How it showed.** The links of a leader and of one follower passed only small packets. Their shard of five made no write durable for 3.1 s.

**Cause.** Writers first waited seven leases for a follower's credit. The leader had no tail in that time, so its whole deadline began only at the next write.

**What failed.** "Count a wait for a follower's credit against a sick leader" had the leader judge its next write sooner, and this outage took 2.6 s.
But `a_stop_in_a_flood_loses_nothing_although_every_link_stalls_for_many_leases` then failed, so we took the change out. That failure was not traced.

**The fix** and its test are in [a later page](2320-sick-leaders-that-outlasted-three-seconds.md).
