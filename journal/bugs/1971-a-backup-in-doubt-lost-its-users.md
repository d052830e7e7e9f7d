# A backup in doubt lost its users

**Found by** a review of the known issues.

**How it showed.** A backup of `8d601802` that had lost its manifest was restored with only a warning. A `default` user that had been switched off was on again, and a revoked password in a node's file logged in.

**The cause.** Its files can be the same as those of `5e345bc4`, which had no users and no manifest. We looked for a difference in the labels and in the order of the keys. The later build orders its segments by slot, but a small shard has only one.

**The fix.** If `edkv init` is given a password, it refuses any backup without a manifest, unless it has `--allow-missing-users`.

**The test.** `a_backup_that_may_have_lost_its_users_needs_a_flag_where_the_nodes_have_passwords`.

**The cost.** On nodes with passwords, a backup of `5e345bc4` or `89a44e3` needs that flag.

**What is left.** Nodes without passwords still take such a backup, since the earlier builds' backups must restore there with their old command. Until the restore, such nodes let anybody do anything.
