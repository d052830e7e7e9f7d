# `ED.ZEXPIRES` counted an expired member

2027-01-10.

**Found by** independent testing of deadlines. `ED.ZEXPIRES key` gave 1 although the only member with an expiry had expired.

**The cause.** It read the earliest deadline of the set as stored, with the expired members in it.

**The fix.** It opens the set as `ZCARD` does, which removes them first.

**The test** is `an_expired_member_does_not_count_as_one_with_an_expiry`, which fails without the fix.

**The cost.** Like a count, the command waits while over 256 expired members await removal.
