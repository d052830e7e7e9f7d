# A backup with damaged users verified

**Found by** independent testing of the operator's tools.

**How it showed.** One flipped bit in `manifest.json` passed `--verify`. The restore dropped every user and switched `default` on, or changed a key pattern.

**The cause.** The manifest had no checksum, unknown fields were ignored, and `users` had a default.

**The fix.** The manifest has a checksum and the cluster's id. `8d601802` ignores both fields, so a rollback still restores. A manifest without a checksum must have every field and no unknown one at its top, so no flip switches the check off.
A backup whose files name a durable user, and which has no manifest, is refused. `edkv inspect --export` now writes a manifest with the users.

**The test.** `no_flipped_bit_and_no_cut_changes_what_a_manifest_says` flips every bit. `users_that_are_damaged_or_missing_are_not_restored_in_silence` runs the commands.

**The cost.** Damage inside a rule of a manifest that `8d601802` wrote cannot be seen, so such a backup gets a warning. So does a backup with no manifest and no durable user, which looks the same as one of `5e345bc4`.
