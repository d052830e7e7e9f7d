# A test assumed that a key had been swept

2027-01-10

**What showed.** CI failed once in `a_standby_expires_nothing_by_itself_and_a_promoted_one_does`. A standby that had caught up still showed a key that was overdue on its source.

**The cause.** The test was wrong. It waited until the source hid a `witness` key, and then until the standby had the source's whole log. But the overdue key is in another shard, whose leader had not yet logged its deletion.
A standby reads by the source's time at its position, so it was right to show the key.

**The replacement.** The test now also waits until the source has deleted both overdue keys. It asserts all that it did before.
