# A restore dropped patterns of `durable_keys`

**Found by** independent testing of the operator's tools.

**How it showed.** The cluster file had `trip:*`, and `edkv config set` added `fare:*`. After a restore with the same file, a `SET` of a fare got `OK` without a majority, and a failover lost it.

**The cause.** The backup's patterns counted only if the file had none.

**The fix.** A restore takes the patterns of both, and refuses if they do not fit in the setting.

**The test.** `a_restore_keeps_the_patterns_that_were_added_after_the_cluster_file_was_written`.

**The cost.** To drop a pattern takes `edkv config set` after the restore.
