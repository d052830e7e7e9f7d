# A restarted node published past a new one

2027-01-09

Found by independent testing of [the fix for new nodes](1143-a-new-nodes-subscriber-missed-messages.md).

**How it showed.** A node was added while another was stopped. A subscriber on the new node missed what the other node published in its first 50 ms.

**Cause.** A node published by the placement on its disk. The new node had waited only for the peers that it could reach.

**Fix.** A node that starts holds its publishers until it has asked the members for their placement.

A node that was cut off or frozen does not know that it has missed a placement, so that case is a known issue. The new node could wait for every peer, but one dead peer would then stop its subscriptions.
Or every publisher could need a lease on its placement, which a node without a majority would lack.

**Test.** `a_subscriber_on_a_new_node_gets_the_first_message_of_a_node_that_was_down_at_its_joining`.

**Cost.** The first `PUBLISH` after a start waits for one query, or 2 s if a member is frozen.
