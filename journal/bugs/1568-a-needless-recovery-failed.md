# A needless recovery failed although it had mended the cluster

**Found by** independent testing of the operator's tools.

**How it showed.** `c0` was written off and down, and `b0` was empty. `edkv recover` exited with 1, and said that nothing would take effect. The shards then served.

**The cause.** The plan did not count the empty node. Once that node was admitted, the groups had a quorum, and the run took that for a change behind its back.

**The fix.** If the empty nodes complete every quorum, the plan only admits them.

**The test.** `a_recovery_only_admits_an_empty_node_that_completes_a_quorum`.

**The cost.** If such a quorum then elects nobody, the recovery takes a second run.
