# A partial import erased the record of the cutover

**Found by** independent testing of the operator's tools.

**How it showed.** After the cutover, other keys were imported with `--match`, `--replace` and `--undo-later-writes`. The first source's last import then ran again, undid synced writes, and exited with 0.

**The cause.** A run with either flag erased the record, and only a run with both wrote a new one.

**The fix.** A used cluster stays used, unless the run has both flags and covers every key. Any run that erases the record writes it again at its end.

**The test.** `an_import_of_other_keys_leaves_the_cutover_guarded`.

**The cost.** Every later import into a used cluster needs the flag. A run that is killed on an unused cluster leaves no guard until an import has ended.
