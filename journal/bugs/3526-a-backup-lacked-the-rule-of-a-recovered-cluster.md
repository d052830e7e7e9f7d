# A backup lacked the rule of a recovered cluster

2027-01-10. Fixed.

**Found by** independent testing of recoveries, on real nodes.

**How it showed.** A shard had logged a rival recovery's rule for durable keys. The cluster enforced its own patterns too, but its backups lacked them, so a restored cluster acknowledged those keys unreplicated.
If the rival's rule was `off`, `KEYS` also showed a `FLUSHALL` that no follower had.

**The cause.** The rival's rule had the higher version, so no leader logged the placement's. Backups and flushes looked only at the logged rule.

**The fix.** A logged rule is another cluster's if its version is above that of the placement's rule, and the placement has reached that version. The leader then adds the placement's patterns and users to it, at the same version.
A flush looks at both rules.

A new version for the placement's rule at each recovery was rejected. It would have replaced a rule that was confirmed, and that only the shards still had.

**The tests** are `a_backup_has_the_clusters_rule_after_a_recovery_from_another_recoverys_backup` and `a_flush_is_a_durable_write_although_only_the_announced_rule_has_a_pattern`.

**The cost.** The rival's patterns stay durable until the rule is set again, although `edkv config` does not show them. If both lists together are over the setting's limit, only the placement's is kept.
After the way back, the placement reaches the rival's version only through `SkipPast`, which needs cluster version 4.
