# `INFO` counted forbidden keys

**Found by** a review of the known issues.

**How it showed.** A user with one pattern read the number of all keys in `INFO keyspace` and `ED.STATUS`.

**The cause.** [The fix for `DBSIZE`](1687-counts-told-of-forbidden-keys.md) spared both, for the sake of exporters.

**The fix.** Both need a pattern that reads every key. A plain `INFO`, which libraries need, leaves the section out. A count of only the user's keys would take a scan, and a zero would be wrong.

**The test.** `info_counts_only_the_keys_that_the_user_may_read`.

**The cost.** A named user for an exporter needs `%R~*`. `ED.STATUS` now [only hides its counts](2081-status-called-healthy-nodes-down.md). The built-in users are as before.
