# A member that was seen in a third cluster counted as gone

2027-01-10. Fixed.

**Found by** independent testing of the rule for following a recovery, on real nodes.

**How it showed.** An old machine of `c0` ran for a few seconds after a rightful recovery. Much later, `a0` joined a mistaken recovery and emptied its replica, although `c0` had never answered from that cluster.

**The cause.** A node remembered that a member had answered from another cluster, but not from which.

**The fix.** The node remembers each member's cluster. Only the members of the very cluster that it would join count as gone.

**The test** is `a_member_that_has_answered_from_a_third_cluster_does_not_count_as_gone`.

**The cost.** Nodes that several recoveries have left in different clusters may wait for each other, until the operator names an id.

**Still open.** A stand-in that starts on a copy of a node's disk has that disk's id, so witnesses cannot report it. The replaced node then joins as if nobody had stood in.
A fix would have it check their sightings against its own log. Its test is in `recovery/node_tests.rs`, and is expected to fail.
