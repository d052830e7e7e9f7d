# A transaction waited for its own expired members

2027-01-10.

**Found by** independent testing of deadlines. A transaction or script that added 300 positions whose deadlines had passed, and then searched, got `CLUSTERDOWN` every time.

**The cause.** A command that meets over 256 expired members waits for the background expiry. The wait undoes the transaction, and so those members, and each try ends alike.

**The fix.** The limit grows by the number of late members that the transaction has stored. Not storing them at all would also work, but would change the feed and the keyspace events of a plain `ED.ZADD`, so it was not tried.

**The tests** are `a_transaction_does_not_wait_for_the_expired_members_that_it_has_added` and `a_transaction_with_late_members_still_waits_for_many_older_ones`. Both fail without the fix.

**The cost.** The removal counts towards the transaction's limit of work.
