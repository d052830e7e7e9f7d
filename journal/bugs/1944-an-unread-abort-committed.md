# A transaction committed after an abort that nobody read

2027-01-09

**Found by** a review of [lost watches](../1171-whose-watch-is-it.md).

**How it showed.** A watch aborted its transaction, and the connection broke before the nil arrived. The same commands came on a new connection, and committed over the rival's write.

**Cause.** `EXEC` had ended the watch, so the broken connection orphaned nothing. To mark the slot then would fail its new connections for a minute, whenever a request loses a race and gives up.

**Fix.** The leader keeps a checksum of the aborted commands, until their connection watches the slot again. The same commands are aborted once more if a newer connection sends them with no watch.
A program that tries again sends its `WATCH` too, and is spared.

**Cost.** A program that sends the very same transaction with and without a watch can fail once for each abort. A leader keeps up to 1,024 checksums, or about 50 KB.

**Test.** `a_transaction_whose_abort_was_never_read_is_aborted_again`.

**What is left.** The checksums are bounded, and a new leader has none: to log them needs a new format. A second unread abort of the same commands is not remembered either, since
[the number of aborts must be finite](../1171-whose-watch-is-it.md#what-no-node-can-do). `an_unread_abort_outlasts_any_number_of_others` is expected to fail.
