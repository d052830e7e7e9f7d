# Status missed the unserved half of a split

**Found by** independent testing of the operator's tools.

**How it showed.** The meta group went down during a split. The child's keys got `CLUSTERDOWN`, and `edkv status` said that every shard served.

**The cause.** It counted the leaders of the listed shards only.

**The fix.** If a child that the placement lacks has a leader, and the meta group has none, the cluster is unavailable, and the command says why.

**The test.** `status_is_unavailable_while_the_child_of_a_split_cannot_get_its_slots`.

**The cost.** None.
