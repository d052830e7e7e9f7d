# A recovery of shard 0 forgets an import

2027-01-10. It has since been [fixed](3750-a-promotion-took-a-recovered-standby-for-whole.md).

**Found by** independent testing of [the fix for recovered shards](3641-a-cutover-missed-a-recovered-shard.md). Shard 0 was recovered from a replica that had been down since before the import began. After `edkv follow`, a plain `edkv promote` succeeded with 500 of 1,000 keys.

**Cause.** Shard 0 has the only note of unfinished imports, and an empty note means that all have succeeded. A running import takes the loss of its entry for a later import's work, and ends.

**Why it is open.** An import could enter itself again, but that helps neither before it has noticed, nor if it has died. The recovery itself must leave the note in doubt until an import has succeeded, and that change was not attempted.

**The test** is `a_recovery_of_shard_0_lets_no_unfinished_import_be_promoted`, which is expected to fail.
