# Status went by a cut-off node

**Found by** independent testing of the operator's tools.

**How it showed.** A node without replicas was cut off. The cluster gained a shard and a node, and that node died. `edkv status` said "healthy", and a rolling restart then stopped a shard.

**The cause.** The lists of nodes and shards came from whichever seed answered first.

**The fix.** If the nodes' placements differ, the command asks again, with the lists of the node that has the latest.

**The test.** `status_and_backup_see_the_present_shards_through_a_node_that_missed_a_split`.

**The cost.** A second round of questions while a placement spreads. The cut-off node itself still counts as ready, since it holds nothing.
