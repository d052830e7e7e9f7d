# A lost link test rested too long

2027-01-09

Found by a reading of [the link tests](../725-evidence-before-a-loss.md#what-is-left).

**How it showed.** A fault of all links ended for the followers only. Writes resumed up to eighteen leases later, where fifteen are promised.

**Cause.** A test whose first message was lost rested for ten leases, like one that had loaded its link. The leader then doubted the next result for eight.

**Fix.** Such a test begins again after six leases. The doubt, which protects the tail, is as long as before.

**Test.** `a_leader_is_replaced_within_fifteen_leases_once_a_shared_fault_is_its_own`.

**Cost.** While a leader is stalled, a link that carries nothing is sent 32 KiB every six leases, and not every ten.
