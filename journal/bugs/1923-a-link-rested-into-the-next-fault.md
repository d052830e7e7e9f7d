# A link rested into the next fault

2027-01-09

Found by a sweep of the simulator, in `raft` seed 7000079191.

**How it showed.** A leader whose links passed only small packets stopped its shard for 3.8 s.

**Cause.** An earlier fault had held up the followers' link test, so their link was still resting when the leader challenged them. They began six leases late, and the leader then doubted them for six more.

**Fix.** After a test from before the present stall, a link rests for only ten leases.

**Cost.** Slow links that stall again and again may be tested every ten leases.

**Test.** `a_link_test_that_an_earlier_fault_held_up_keeps_no_sick_leader`.
