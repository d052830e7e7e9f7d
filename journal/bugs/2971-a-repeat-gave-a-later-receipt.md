# A repeat gave a later receipt than its write's

2027-01-10

**What showed.** Three runs of torture with the feed failed: "The feed showed it at another index". Each named a durable put of the Rust client that had met a fault.

**The cause.** The client had asked what became of the put, and the shard gave the first reply again. But the session added a fresh receipt, for the shard's position at the question. That receipt was durable and covered the put, so no sync was wrong. Yet the manual says that a put's index is its place in the log, and a program can match it with the feed.

**The options.** The checker could have allowed a later index for durable puts, but it was right. The id could keep only the index, but a split or a promotion changes the other fields too.

**The fix.** The id of a write of our clients keeps the whole receipt, which takes about 16 bytes more. The repeat shows that receipt, and still waits in the present epoch. The three scenarios are unchanged, and are the test.
