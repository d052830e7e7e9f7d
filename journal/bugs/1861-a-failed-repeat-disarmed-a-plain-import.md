# A failed repeat disarmed the guard of a plain import

**Found by** a second reader of [the last fix to that guard](1803-one-key-disarmed-the-guard-of-the-cutover.md).

**How it showed.** A plain import exited with 0. A second had nothing to write, and lost its source. The application deleted a key durably. A third import brought the key back, and exited with 0.

**The cause.** Each run cleared the record as it began, so that it could be repeated. Only after a last import did a run compare first.

**The fix.** A run other than the last compares first after any successful import.

**The test.** `a_plain_import_brings_no_deleted_key_back_after_a_needless_one_was_killed`.

**The cost.** One more pass for such a run, if it has keys to write. The last import, for which the writers are stopped, takes no longer. So that import still clears the record as it begins.
