# A node announced its new addresses to a meta group that had moved

2027-01-06

Found by a tester of the operator's tools, on real processes.

## How it showed

The node that led the meta group was down for longer than `repair_after`, and came back with its disk at other addresses. It never rejoined, and every other node then counted as not ready.

## The cause

A node announces its addresses to the meta group's replicas in its own placement, and none of those led the group any more. Later placements went to its old address.

## The fix

While it announces, the node also asks the members for their placement, once a second.

## The test

`a_node_announces_its_new_addresses_although_the_meta_group_has_moved_meanwhile`.

## The cost

A few queries a second, while the placement has other addresses for the node.
