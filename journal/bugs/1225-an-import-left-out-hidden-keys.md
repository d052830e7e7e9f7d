# An import left out hidden keys

**Found by** independent testing of the operator's tools.

**How it showed.** With a source user that was limited to `~driver:*`, an import from edkv exited with 0, and lacked half of the keys.

**The cause.** An edkv's scans hide the keys that a user may not read, and the import took a scan for complete.

**The fix.** Before and after its passes, the import reads two made-up keys that only a rule for all of `--match` allows, and stops at `NOPERM`. Comparing counts was rejected: keys expire, scans repeat, and `--match` has no count.

**The test.** `a_user_from_whom_scans_hide_keys_may_import_only_the_keys_that_it_names`.

**The cost.** A limited user must give `--match`, even if the source has no other key. The check is a probe, so rules that were written to allow just those two keys would pass it.
