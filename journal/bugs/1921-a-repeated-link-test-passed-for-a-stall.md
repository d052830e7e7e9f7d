# A repeated link test passed for a stall

2027-01-09

Found by CI, in `raft` seed 23889922914051.

**How it showed.** A leader on a very narrow link stopped its shard for just over 3 s.

**Cause.** The leader resigned, and restarted before its release had left. A follower that had passed its link test began a pre-vote, and repeated the test meanwhile.
It won the pre-vote during that test, so it no longer counted as having passed, and [waited for a live leader](../1620-an-election-waits-for-a-live-leader.md). The sick node won in that time.

**Fix.** A replica that is under a challenge does not wait. It has passed, or it would have begun no pre-vote.

**Cost.** A stall that all replicas share gets no such wait within two and a half leases of a challenge.

**Test.** `a_leader_on_a_very_narrow_link_is_replaced_within_fifteen_leases`.
