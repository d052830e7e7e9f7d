# A scan or a feed covered one half

2027-01-09

**Found by** a review of splits.

**How it showed.** `ED.SCAN key` and `ED.FEED key` left out the other half of a split shard, with no error.

**Cause.** Nothing told a program with a fixed key of the split.

**Fix.** Both [refuse](../1500-what-a-key-stands-for.md#scans-and-feeds), unless the caller has shown that it knows of the last split.

**Tests.** `a_scan_through_a_fixed_key_lists_both_halves_or_fails` and `a_scan_or_a_feed_of_a_half_needs_a_caller_that_knows_of_the_last_split`.

**Cost.** A program that visits split shards must say `SHARD`, or send `ED.SLOTS` first.
