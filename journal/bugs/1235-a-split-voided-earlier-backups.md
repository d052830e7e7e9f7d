# A split voided earlier backups for recoveries

**Found by** a review of the documented limits.

**How it showed.** After a split, `edkv recover --from` refused every earlier backup.

**The cause.** It required a file for each present shard.

**The fix.** A shard is seeded from the file of the ancestor that had its slots, with only the keys of those slots. That is only for the cluster's own backups, whose lineage the placement has.

**The test.** `a_backup_from_before_splits_recovers_each_shard_with_its_own_keys`.

**The cost.** A parent's file is read once for each of its descendants.
