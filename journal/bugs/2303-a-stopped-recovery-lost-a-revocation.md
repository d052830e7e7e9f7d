# A stopped recovery lost a revocation

**Superseded** by [2620](../2620-users-are-never-merged.md): users are no longer merged.

**Found by** a review of the known issues.

**How it showed.** Only a node of an earlier cluster knew of a revocation. `edkv recover` brought that node in while the meta group had no quorum, and then stopped. No node knew of the revocation any more.

**The cause.** The node forgets its placement when it joins. Until the meta group was recovered, its rules were only in the command's memory.

**The fix.** In that case the command recovers the meta group first, and moves the node straight to the new cluster, whose first placement has the rules. A node stores that placement in the same write that drops its own.

**The test.** `a_revocation_outlasts_a_recovery_that_stops_before_the_meta_group_has_a_quorum`.

**The cost.** The operator confirms the meta group's plan and the shards' apart. The cluster gets a new id even if the node's return would have let the meta group elect.

**What is left.** A placement from before cluster version 3 can hold no users, so it keeps the old order, and the command names what it did not do.
