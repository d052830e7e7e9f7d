# A source looked empty to a limited user

**Found by** independent testing of imports.

**How it showed.** An import from edkv with a limited `--from-user`, `--match` and `--delete` said "the source is empty". `8d601802` ran it.

**The cause.** That user may not send `DBSIZE`, and the import took the refusal for a count of 0.

**The fix.** Before it calls an edkv empty, the import scans it for a key that the user may read.

**The test.** `a_user_who_may_not_count_keys_runs_the_last_import_unless_it_has_none`.

**The cost.** One scan, up to the first such key.
