# A wait for credit hid a sick leader

2027-01-09

Found by a sweep of the simulator, in `feed` seed 7000001902.

**How it showed.** The links of a leader and of one follower passed only small packets. Their shard of five made no write durable for 3.1 s.

**Cause.** Writers first waited seven leases for a follower's credit. The leader had no tail in that time, so its whole deadline began only at the next write.

**Fix.** A wait for credit counts as a wait for the links, as one for the node's budget does. The leader then judges its next write two and a half leases sooner, and this outage takes 2.6 s.

**Cost.** Such a leader asks for reports sooner. It needs the same evidence to resign. The wait for credit is no shorter.

**Test.** `a_wait_for_a_followers_credit_counts_against_a_sick_leader`.
