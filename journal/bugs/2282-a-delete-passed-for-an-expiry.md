# A delete passed for an expiry

**Found by** independent testing of [the nodes' note of other writers](2080-the-note-of-a-write-was-trusted-too-far.md).

**How it showed.** A node lost its note of a write that deleted the only key with an expiry. The next import brought the key back.

**The cause.** The checksum leaves out what expires. After a restart, the import trusted it all the same if nothing was left that expires.

**The fix.** If anything expired at the end of the last run, a restart makes the cluster count as in use.

**The test.** `an_import_notices_that_every_key_that_expires_was_deleted_unseen`.
`a_write_after_a_plain_import_counts_as_use_and_an_expiry_or_an_election_does_not` had asked for the bug: it shortened a key's life unseen, restarted the node, and wanted the key copied again. It now tries the expiry and the restart apart, and each run must write a new key.

**The cost.** After a restart, the next run needs `--undo-later-writes` even if all those keys have truly expired.
