# A backup went by a cut-off node

**Found by** independent testing of the operator's tools.

**How it showed.** A backup through a node that had missed a split failed, and said that a shard was split meanwhile.

**The cause.** It took the number of shards from its seed, [as status did](1237-status-went-by-a-cut-off-node.md).

**The fix.** A backup begins with the same survey.

**The test.** `status_and_backup_see_the_present_shards_through_a_node_that_missed_a_split`.

**The cost.** One more round of questions, which takes 2 s if a node is frozen.
