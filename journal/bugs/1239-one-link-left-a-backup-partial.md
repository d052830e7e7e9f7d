# One broken link left a backup partial

**Found by** independent testing of the operator's tools.

**How it showed.** With only the link between two leaders cut, every shard served, and every backup lacked some.

**The cause.** Every attempt had the same node take the points, and that node must reach every leader.

**The fix.** Each attempt asks another node, ready nodes first.

**The test.** `a_backup_is_whole_while_two_leaders_cannot_reach_each_other`.

**The cost.** None. A backup is still partial if no node that it tries reaches every leader.
