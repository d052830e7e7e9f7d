# A shared stall lost puts

2027-01-09

Found by the overload simulator, and then repeated on real nodes that were paused together.

**How it showed.** After all processes or all links had stalled for over a lease, acknowledged puts were gone. A node that was stopping meanwhile exited with 1.

**Cause.** Every follower lease had ended, so the first two followers to wake elected one of themselves. A leader that had lost two terms, or was stopping, did not even campaign.

**Fix.** [The election waits briefly for the leader](../1620-an-election-waits-for-a-live-leader.md), and such a leader campaigns.

**Tests.** The scripts in `reprieves/`, `a_pause_of_every_node_loses_no_put_although_the_leader_wakes_last`, `a_flood_loses_nothing_although_every_link_stalls_for_many_leases`, and `a_stop_in_a_flood_loses_nothing_although_every_link_stalls_for_many_leases`.

**Cost.** A failover whose pre-vote is over an eighth of a lease late waits twice that lateness, and at most a lease. A leader that can send but not hear delays its successor by a lease and a half.
