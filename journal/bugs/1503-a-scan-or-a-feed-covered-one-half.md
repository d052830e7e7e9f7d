# A scan or a feed covered one half

2027-01-09

**Found by** a review of splits.

**How it showed.** `ED.SCAN key` and `ED.FEED key` left out the other half of a split shard, with no error.

**Cause.** Nothing told a program with a fixed key of the split.

**Fix.** The scan covers the key's family. `ED.FEED` [refuses](../1500-what-a-key-stands-for.md#scans-and-feeds), unless the caller has shown that it knows of the last split.

**Tests.** `a_scan_through_a_fixed_key_lists_both_halves_or_fails`, `a_scan_through_a_fixed_key_lists_each_key_of_its_family_once` and `the_feed_of_a_half_needs_a_caller_that_knows_of_the_last_split`.

**Cost.** A program that visits split shards must say `SHARD`. Otherwise its scans repeat keys, and its `ED.FEED` fails.

That cost broke programs which followed the documents, so the changes to [the feed](1771-a-split-shard-refused-its-feed.md) and to [the scan](1773-the-scans-of-all-shards-repeated-keys.md) were undone.
