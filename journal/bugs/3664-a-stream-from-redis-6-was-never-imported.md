# A stream from Redis 6 was never imported

2027-01-10.

**Found by** independent testing of imports. If Redis 6 had deleted a pending entry, each import said that the source was changing.

**The cause.** Redis 6 keeps no greatest deleted id, so the source reports zero. The copy gets such a pending entry by adding and deleting a placeholder, which raises its own id, and `XSETID` cannot set that to zero. So the two always differed.

**The fix.** Where a stream reports zero, the importer takes the greatest pending id that is missing after the first entry. The source and the copy are read by the same rule.

**The test** is `a_pending_entry_that_redis_6_has_deleted_counts_as_the_greatest_deleted`, which fails without the fix.

**The cost.** `XINFO STREAM` shows that id in the copy, where the source shows `0-0`.
