# The note of a write was trusted too far

**Found by** independent testing of [the nodes' note of other writers](1970-an-import-guessed-who-had-written.md).

**How it showed.** An import without `--undo-later-writes` undid a synced write, and exited with 0.

**The cause.** The import took a missing note for proof that nobody had written.

**The fix.** A missing note counts only if every node shows the record, and none has restarted. The checksum of the keys is back as a second check. It is recorded only if the nodes show that it covers no other client's write.

| The note was missing because | Now | The test |
|---|---|---|
| `8d601802` took the write in a rollback, or the node crashed in a disk stall | A node says that it has restarted | `an_import_undoes_no_write_that_a_restarted_node_has_not_noted` |
| A run with `--undo-later-writes` erased it, and was killed | The cluster is in use until such a run succeeds | `a_cluster_stays_in_use_if_the_import_that_was_to_undo_its_writes_is_killed` |
| Its node was down, and the cluster was empty | An empty cluster counts as unused only without a record | `an_import_refills_no_emptied_cluster_while_the_node_that_emptied_it_is_down` |
| The write was queued before the import began | `EXEC` is noted too | `a_transaction_that_was_queued_before_an_import_counts_as_use` |
| A later record replaced it | A node carries it over, and no run records its end while a node is down | `a_later_record_keeps_the_note_of_a_write_unless_it_is_a_fresh_start` |

If nothing expires, the checksum also lets the last import run with a node down: `the_last_import_completes_with_a_node_down`.

**The cost.** An import other than the last reads edkv's keys once more, and so does the next. After a node's restart, the next run needs `--undo-later-writes` if keys expire, or if the restart came before a run had ended its passes.

**What is left.** Where only the checksum decides, it misses writes that leave the same keys as before. After a restart it also misses the deletion of every key that expires, which looks like their expiry.
And the import refuses if keys expire and a node is down, or if a node runs `8d601802`, although nobody may have written. A note in the shards' logs would end all three, but needs a new cluster version.
