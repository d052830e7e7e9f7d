# A backup without its manifest verified

**Found by** a review of the documented limits.

**How it showed.** A backup that had lost `manifest.json` verified, and was restored without its users, unless one was `durable`.

**The cause.** Its files looked like those of `5e345bc4`, which made no manifest.

**The fix.** If the cluster has users, each file asks for cluster version 3, which a restore of the users needs anyway. A backup of that version must have a manifest. For the backups that `8d601802` has made, there is [a proof](../1570-where-two-histories-meet.md#what-no-node-can-tell).

**The test.** `a_backup_that_has_lost_its_manifest_does_not_verify_although_no_user_is_durable`.

**The cost.** One more flush for each file. A directory of set-aside files may need `--allow-missing-users`.
