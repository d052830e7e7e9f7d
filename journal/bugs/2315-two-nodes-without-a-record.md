# Two nodes without a record of the import

**Found by** a review of [the fix for one such node](2304-a-node-without-a-record-let-an-import-undo-a-write.md).

**How it showed.** Two nodes were wiped in turn during an import. One took a synced write, and the lead moved to the other. The import deleted the key.

**The cause.** A node showed its unrecorded write only to a new leader that had a record.

**The fix.** It also tells one that has none, which then treats the write as its own.

**The test.** `a_new_leader_without_a_record_hears_of_the_write_of_another_node_without_one`.

**The cost.** None.
