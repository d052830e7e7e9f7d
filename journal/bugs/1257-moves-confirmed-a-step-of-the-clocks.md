# Moves confirmed a step of the clocks

**Found by** independent testing of the promises.

**How it showed.** Two zones' clocks stepped two hours ahead, and nothing expired, as promised. After a drain in each zone, 17 of 100 synced keys were gone.

**Cause.** Each replica watched its own clock for steps. A replica that a move had just made had seen none, and two such replicas were a majority.

**Fix.** The node watches its clock too, and a new replica takes on the node's steps until its shard has checked them.

**Test.** `new_replicas_on_running_nodes_confirm_no_step`.

**Cost.** If a recovery makes all of a shard's replicas anew, on nodes whose clocks were once set forward, keys can expire late until every voter has reported.
