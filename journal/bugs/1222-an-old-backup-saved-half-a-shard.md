# An old command line saved half a shard

**Found by** independent testing of the operator's tools.

**How it showed.** `edkv backup` of `5e345bc4` ran against upgraded nodes, and a shard was split meanwhile. The backup, `--verify` and the restore all exited with 0, and 151 of 600 synced keys were gone.

**The cause.** That command sends `ED.BACKUP BEGIN` without its number of shards, and the node then checked nothing.

**The fix.** The short form is refused for a shard that has a child. `--verify` and a restore also refuse files whose slots overlap, as when a parent with both halves is put beside its child.

**The test.** `a_command_line_that_knows_of_no_splits_gets_no_half_of_a_shard` and `files_whose_slots_overlap_do_not_verify`.

**The cost.** The old command line can back up no cluster that has been split. A backup that it has already cut short cannot be told from a whole one, since a file does not name its slots.
