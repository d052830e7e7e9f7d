# A node announced its old addresses over an operator's new ones

**Found by** CI.

**How it showed.** A node was given new addresses while it was down, and started while it was cut off. It should then have exited, and asked for a restart. It ran on at its old addresses.

**Cause.** The node got the new placement before its own check of the addresses, which runs once a second, and at once announced the addresses that it had started with.
By reading, [the query before the first `PUBLISH`](1371-a-restarted-node-published-past-a-new-one.md) brought the placement that early.

**Fix.** A node announces nothing until that check has ended.

**Test.** `an_added_node_that_hears_of_its_new_address_late_asks_for_a_restart`.

**Cost.** None known.
