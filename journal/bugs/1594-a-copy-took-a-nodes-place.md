# A copy took a node's place

**Found by** [a second reading](../409-a-second-reading.md) of the known issues.

**How it showed.** While c0 was down, an exact copy of its disk was started at new addresses. The placement moved c0 there.

**The cause.** Any machine with a replica that had no known loss could announce a new peer address.

**The fix.** That now takes a *verified* replica, which only the freshness marker on the same machine preserves. Any other machine needs `edkv node add`, or its address in the other nodes' cluster files.
A lone replica verifies itself, so a cluster with one replica always needs one of those. A node that holds nothing may still move freely, since it brings no data.

**The test.** `a_second_machine_with_a_frozen_nodes_id_does_not_take_its_place`, which now tries an exact copy too. In `the_placement_comes_to_rest_when_a_node_returns_beside_its_copy`, the operator now gives the copy its address.

**The cost.** One more command when a disk moves to a new address, or a machine reboots with one.
