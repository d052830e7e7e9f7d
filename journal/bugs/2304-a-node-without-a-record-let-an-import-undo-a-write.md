# A node without a record let an import undo a write

**Found by** independent testing of imports.

**How it showed.** A node was wiped during an import, led again, and took a synced write. The import deleted the key, and exited with 0. A node that had missed the import's beginning did the same.

**The cause.** A node [noted writes only in a record that it had](2281-a-new-leader-let-an-import-undo-a-write.md).

**The fix.** A node without a record notes its first write in memory. It then refuses a running import's writes, and tells any new leader that asks. An import that begins later gives the node a record, which ends that.

**The test.** `a_running_import_undoes_no_write_on_a_node_that_missed_its_beginning`.

**The cost.** An import into an emptied cluster can stop, if a node that took one of the earlier writes missed its beginning.

**What is left.** The note is lost if the node stops, and a new leader does not hear it while the node is cut off. To save or spread it would delay the first write of every node of every cluster.
