# Unverified replicas kept a node from leading

2027-01-10

Found by measuring a zone's return on twelve servers. Three sound nodes had caught up after about 16 s, and led nothing until 30 to 35 s.

## The cause

Two to five of their replicas had every entry, but could not be verified, because those shards could commit only with a starved node. They counted as catching up. They had several leaders, so [the rule for stragglers](../3021-deputies-and-stragglers.md) did not excuse them.

## The fix

Only a replica that lacks entries, or has yet to apply them, counts. `a_replica_that_has_every_entry_and_cannot_be_verified_does_not_hold_up_its_node` shows it.
