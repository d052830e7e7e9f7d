# A deleted user returned

**Superseded** by [2620](../2620-users-are-never-merged.md): users are no longer merged.

**Found by** independent testing of recoveries, with five replicas.

**How it showed.** A recovery went on from a node that had missed both the making and the deletion of a user. A node that knew only of the making returned, and the cluster took the user. A node that knew of the deletion returned later, and the user stayed. So did a password that had been replaced.

**The cause.** A user that a returning node has brought is stored like one that the operator has made since the recovery, and such a user is kept.

**The fix.** None was tried, and the bug is open. The placement would have to record where each user came from. Each replica of the meta group stamps a new user by itself, so another stamp needs a new cluster version.

**The test.** `a_user_that_one_returning_node_brought_back_is_deleted_by_the_next`, which is expected to fail.
