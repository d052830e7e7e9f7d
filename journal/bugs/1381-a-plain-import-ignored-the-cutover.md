# A plain import ignored the cutover

**Found by** independent testing of the operator's tools.

**How it showed.** After the cutover, an import with no flags brought back keys whose deletes were synced. Before the cutover, its own writes counted as use, so a second source's last import was refused.

**The cause.** Only a run with `--replace` or `--delete` read or wrote the record.

**The fix.** Every run does. We did not exempt other sources: a source's address and replication id can change, so nothing shows that a source is new.

**The test.** `a_plain_import_after_the_cutover_brings_no_deleted_key_back` and `the_writes_of_an_import_are_no_use_of_the_cluster`.

**The cost.** A further source for a cluster in use needs `--undo-later-writes`. Every import needs `ED.IMPORTED`, and an answer from most nodes.
