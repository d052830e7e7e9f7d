# A bad sector in a small file kept its node down

**Found by** independent testing of disk faults.

**How it showed.** Every read of the file `covered` failed, and the node exited at each start. With a flipped byte in that file, or on `8d601802`, the node started.

**The cause.** [An earlier fix](1221-unreadable-files-counted-as-missing.md) made every failed read stop the start, even one that would never succeed.

**The fix.** A small file whose read fails five times in a row counts as damaged. The file `successor` is excepted, since a node that forgot it could serve a history that a recovery has ended.

**The test.** `a_small_file_counts_as_damaged_only_if_every_read_fails`.

**The cost.** A passing fault that fails all five reads loses what the file said, as damage does.
