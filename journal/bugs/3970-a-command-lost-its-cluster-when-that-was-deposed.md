# A command lost its cluster when that was deposed

2027-01-10

Found by the end-to-end tests on a crowded machine. `edkv promote` on an old primary said "no node answers" after its whole time limit, with every node up.

## The cause

A command takes the cluster's id for clients when it connects, and then uses only nodes that show that id. A deposed primary stops showing it. If that happened before the command had fetched a placement, it refused every node. Only `edkv follow ADDR` allowed for this. The first fetches of a promotion did not, nor did `edkv detach` and the other commands that read the placement.

## The fix

`PlacementClient` also accepts a node that has the seed's first id, and whose placement lists the client's id as one that a change of role has replaced. The command then goes on as if it had been started a moment later. It still refuses:

- a node with another first id, which is of another cluster.
- a node that has never had the id, which may have missed a recovery. Going by the first id alone would have accepted that.
- a deposed cluster, if `--cluster-id` has named the old id.

`a_command_outlasts_the_deposing_of_its_cluster_and_uses_no_other` shows each case, with a seed that gives the ids from before the deposing.

## What stays

`edkv follow ADDR` still goes by the first id from its start. A cluster forgets its earlier reigns when it becomes a standby, so the new rule alone would make that command refuse more than it does. Requests that bypass `PlacementClient` still need the id that the client has taken.
