# A drain waited for a dead node

2027-01-09

Found by independent testing of the operator's commands.

## How it showed

Of five zones with one node each, e0 was dead. `edkv node drain a0` stayed at `Handovers left: 2`, and a0 led on, although three sound nodes could have.

## The cause

A drained zone's shards get new homes from the placement alone, which does not know who runs. A leader that blocks a *move* accepts any successor after ten leases.
But a replica with nowhere to go blocks no move, so its leader waited for the home for ever. So did a drained node that had taken a shard over from its dead home.

## The fix

A drained leader waits ten leases for the home, and then hands over to any fit replica that is not drained. It does not sleep meanwhile.
The homes could have been chosen among the running nodes instead, but all nodes must agree on the homes, and they do not agree on who runs.

A drained node that is still the home, because its move has not begun, keeps the lead. Its successor would hand the shard straight back.

## The test

`a_drain_ends_although_the_node_that_should_lead_instead_is_dead`

## The cost

One more handover for such a shard, when its home returns.
