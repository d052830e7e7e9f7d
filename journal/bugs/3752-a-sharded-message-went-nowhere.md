# A sharded message went nowhere

2027-01-10

**Found by** [the check of the final build](../3440-the-final-build-checked.md). A forwarded `SPUBLISH` succeeded during a drain, and no subscriber got it.

**Cause.** A node sent a sharded message only to peers that shared the slot with it. One that had lost its replica between the command and its message shared the slot with nobody. A script's message that waits for durability, or any that waits for room, takes the same way without being forwarded.

**Fix.** A node knows which slots each peer holds. If it does not hold a message's slot, and so has no list of its subscribers, it sends the message to every holder.

That made a rule needless, which had the leader publish for a node without a replica. It also let a later message, from the leader, overtake an earlier one from the client's node. Now every message leaves from its client's node. A leader still honours `ED.FORWARD SHARDED` from earlier builds, whose nodes keep the bug.

**Cost.** A node without a replica sends a forwarded message to all holders, even those with no subscriber. Each node keeps up to 2 KiB more for each peer.

**Tests.** `no_forwarded_sharded_message_is_lost_or_overtaken_while_its_shard_leaves_the_node` failed in three of four runs without the fix. `a_sharded_message_goes_to_the_holders_of_a_slot_that_this_node_has_just_lost` has no race. The test of the deleted rule keeps its body, under a new name.
