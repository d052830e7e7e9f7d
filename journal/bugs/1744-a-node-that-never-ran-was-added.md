# `edkv node add` succeeded for a node that never started

2027-01-09

**Found by** independent testing of the operator's tools.

**How it showed.** For a node in a new zone, the command exited with 0 at once.

**Cause.** The command waited only for moves, and no replica was to move.

**Fix.** For a new node that gets no shard, the command waits for an answer, and exits with 1 after `repair_after`. A change of a stopped node's addresses still does not wait.

**Tests.** `a_node_that_gets_no_replica_is_reported_as_added_only_if_it_runs` fails without the fix.

**Cost.** A script that starts such a node only after adding it needs `--no-wait`, as for any other node.
