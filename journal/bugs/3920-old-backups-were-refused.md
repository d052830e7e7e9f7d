# Old backups were refused

2027-01-10. No landed build had this bug. **The bug that its cause had fixed is open again.**

**Found by** independent testing of stored data. `edkv init --from` exited with 1 for the stored backups of `5e345bc4` and `89a44e3`, which `6eb4aff7` restores whole.

**Cause.** To keep [a backup that has lost its manifest](../2622-a-backup-without-a-manifest.md) from being restored without its users, every backup without a manifest was made to need `--allow-missing-users`. Those builds wrote none. Nor have the files that a recovery sets aside, or those of `edkv inspect --export`, so the commands that 0.1.0's manual gives for them needed the flag too.

**Fix.** The rule is taken back, and kept as [a patch](../attempts/3920-a-flag-for-every-backup-without-a-manifest.patch). No narrower rule can serve, since the backups that it must refuse have the same bytes as those that it must restore.

**Tests.** `a_backup_of_each_version_is_restored`, and the restores of the stored clusters' backups, pass no flag again. The rule had needed them to.
