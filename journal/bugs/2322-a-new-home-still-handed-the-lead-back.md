# A new home still handed the lead back

2027-01-09

**Found by** a run of `a_handover_or_a_crash_passes_on_only_the_open_watches` on a busy machine, once in nine.

**How it showed.** A shard's new home served, and at once redirected a client to the old home.

**The cause.** The old leader can hear of a new placement before the new home does. The new home then hands the lead back to the home that it knows. [The earlier fix](1227-a-new-home-handed-its-shards-back.md) only made `edkv home` wait that out.
The failed run's logs fit this cause, but do not prove it.

**The fix.** Every replica already reports the version of its placement. A leader does not go home while that home reports a later version than its own.

**The test.** `a_new_home_that_has_not_heard_of_the_change_does_not_hand_the_lead_back` took four elections in 3 s without the fix.

**The cost.** After any change to the placement, a return home waits until the leader has heard of the change.
