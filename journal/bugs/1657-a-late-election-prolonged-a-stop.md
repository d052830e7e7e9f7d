# A late election prolonged a stop

**Found by** CI, in the simulator's `node` with seed 167294949222400.

**How it showed.** Every node was stopped, and one disk hung for 8 s. That node then won an election with a vote from before the others' exits, and ran on alone for 12 s. No put was lost.

**Cause.** The node led for ten leases, and then claimed the lead again for the sake of its tail, which held only its settle entry. A claimant does not stop. Its 10 s without progress began anew when it stepped down.

**What failed.** We let only a rise of the counter count as progress. The exit came no sooner, probably because the group needs no node between the step down and the claim.

**Fix.** A replica with no leader may stop if its tail is only a settle entry. That costs nothing.

**Test.** `a_node_that_is_elected_after_the_others_have_stopped_stops_in_time`.
