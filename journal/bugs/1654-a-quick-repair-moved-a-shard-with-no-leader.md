# A quick repair moved a shard that had no leader

**Found by** CI, in the simulator's `cluster` with seed 267135840498815.

**How it showed.** With `repair_after` at 2 s, two replicas of a shard died together, and repair began a move that could copy nothing. No data was at risk.

**Cause.** A group stayed on its leader's roster for 1.75 s after the lease had ended, whatever `repair_after` was. So the planner still took the shard for led.

**Fix.** That time is now at most the failure detector's timeout, which is half of `repair_after`.

**Tests.** `a_group_is_unlisted_well_before_a_quick_repair_is_due`, and the seed, in `no_shard_is_moved_while_it_has_no_leader`.

**Cost.** None by default. With `repair_after` under 3.5 s, a slow failover counts as an outage sooner.
