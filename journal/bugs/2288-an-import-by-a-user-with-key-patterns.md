# An import by a user with key patterns

**Found by** independent testing of the operator's tools.

**How it showed.** If the target's user had `~app:*`, `edkv import --match 'app:*'` failed with `NOPERM`. `8d601802` ran it.
If the user might also read the empty key, the run succeeded. A later import by `default` then deleted a synced key that had been there all along, without `--undo-later-writes`.

**The cause.** The import read the empty key to learn the target's history. And the user's scans hid the other keys, so the import recorded that it had found the cluster empty.

**The fix.** Such a user gets the history from a mark. The record of a user who may not read every key holds only for that user and that `--match`. For any other run, the cluster is in use.

**The test.** `a_user_with_key_patterns_migrates_its_keys_and_leaves_the_others_guarded`.

**The cost.** Two more reads in each run, and two refusals in a limited user's `ACL LOG`.
