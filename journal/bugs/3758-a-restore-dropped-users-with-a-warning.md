# A restore dropped users with a warning

2027-01-10

**Found by** independent testing of backups. One of `8d601802` that had lost its manifest was restored without its users, on nodes without passwords. Files that a recovery has set aside never have a manifest, and lost their cluster's users in the same way.

**Cause.** Such files have the same bytes as those of a cluster without users. [An earlier page](../2622-a-backup-without-a-manifest.md) chose that old commands should keep working.

**Fix.** That choice is reversed, since a warning stops no script. Without a manifest, a restore needs `--allow-missing-users`, as it already did on nodes with passwords. This deletes a condition.

**Cost.** On nodes without passwords, a backup from before cluster version 3 needs the flag, and so do set-aside files. They restore whole with it. Three tests now give it: `a_backup_of_each_version_is_restored`, `the_backups_of_5e345bc4_and_89a44e3_are_restored_whole` and `the_halves_that_a_returning_disk_sets_aside_are_a_backup_only_together`.

**Test.** `a_backup_that_may_have_lost_its_users_needs_a_flag_where_the_nodes_have_no_passwords`, which was an expected failure.
