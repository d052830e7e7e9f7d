# A move gave a zone two clocks

**Found by** independent testing of the promises.

**How it showed.** One zone's clocks were two hours behind during a drain in that zone. Synced keys with an hour to live were deleted seconds later.

**Cause.** In a move, two voters of one zone share a vote, and then one is leaving. Each had a clock, but the majority was counted in votes: two of four.

**Fix.** Each vote has one clock.

**Test.** `the_wrong_clocks_of_one_zone_are_outvoted_throughout_a_move_in_that_zone`.

**Cost.** None known.
