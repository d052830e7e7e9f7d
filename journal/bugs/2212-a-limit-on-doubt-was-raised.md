# A limit on doubt was raised

**Found by** a review of [the allowance for drift](2201-a-fast-clock-outran-the-allowance-for-drift.md).

**How it showed.** Beside an absent replica and a clock that was two hours behind, the doubt was over 160 ms after 2 s. That broke a test's limit, and we had raised the limit.

**The cause.** The last known time always allowed for a leader's clock that runs a tenth fast. That matters only if the right clock could be the earlier one, or lie between the two ends.

**The fix.** If the leader hears two clocks of three, one is right. If the earlier is far behind even the wide allowance, the later is that one. The leader then allows a sixteenth, as before, and never passes the later clock.

**The tests.** `a_leader_that_knows_only_two_clocks_which_differ_expires_nothing_early` has its limit of 160 ms again.
`a_leader_whose_clocks_are_set_and_run_a_tenth_fast_expires_nothing_early_while_a_replica_is_down` checks that the narrower allowance expires nothing early.

**The cost.** When the wide allowance nears the earlier clock, the doubt grows at once by a twentieth of the time for which it has lasted.
