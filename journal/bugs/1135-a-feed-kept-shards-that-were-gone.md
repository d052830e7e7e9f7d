# A feed kept the shards that a restore had removed

2027-01-09

Found by independent testing of our own clients.

**How it showed.** After a restore from four shards into two, a consumer's copy kept 52 of 100 deleted keys. A consumer of shard 3 got neither an event nor an error.

**Cause.** A stale claim had only its ranges looked after again, and a shard that does not exist has none.

**Fix.** Such a shard ends with an empty snapshot, which the guide's loop already handles, and leaves the position. A feed that names it gets an error at each try.

**Test.** `a_feed_empties_the_shards_that_a_restore_has_done_away_with`. `pythons_feeds_cover_their_slots_after_splits_restores_and_recoveries` makes the same checks of both Python clients.

**Cost.** One `ED.SLOTS` before each snapshot that replaces a stream.
