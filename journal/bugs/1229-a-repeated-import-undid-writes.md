# A repeated import undid synced writes

**Found by** a review of the documented limits.

**How it showed.** `edkv import --replace --delete`, run again after the cutover, overwrote and deleted what the application had synced.

**The cause.** The import kept no state, so it could not tell the application's writes from the leftovers of an earlier import.

**The fix.** [The cutover is recorded](../1240-the-cutover-is-recorded.md). A later run with either flag only names the keys that it would change.

**The test.** `the_last_import_undoes_no_write_if_it_is_run_again_after_the_cutover`.

**The cost.** A last import after a rehearsal on the same cluster may need `--undo-later-writes`.
