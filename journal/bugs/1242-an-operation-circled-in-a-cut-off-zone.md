# An operation circled in a cut-off zone

**Found by** independent testing of the operator's tools.

**How it showed.** With the zone of the meta group's former leader cut off, 14 of 72 admin commands exited with 5, and said that no majority answered.

**The cause.** One node of that zone named the former leader, which refused. The command then asked the first node again.

**The fix.** A node that redirects goes to the end of the list.

**The test.** `an_operation_finds_the_meta_group_while_the_zone_of_its_former_leader_is_cut_off`.

**The cost.** None.
