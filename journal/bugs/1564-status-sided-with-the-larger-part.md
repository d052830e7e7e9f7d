# The status sided with the larger part

**Found by** a review of the documented limits.

**How it showed.** Without an id, `edkv status` said that every shard served, and counted two machines that a recovery had given up.

**The cause.** Of several clusters, the report followed the one with the most nodes.

**The fix.** The report follows the cluster that descends from all the others. If none does, it counts no replica, and asks for the id. Among clusters of different inits, it goes on only with a largest one whose report names the others' nodes, and so is not healthy. A first attempt took the highest id for the latest, but ids are random.

**The test.** `the_status_counts_no_machine_that_a_recovery_gave_up` and `two_refoundings_that_know_nothing_of_each_other_both_stop_until_the_operator_names_one`.

**The cost.** One node of a refounding that never worked makes the status say that nothing serves.
