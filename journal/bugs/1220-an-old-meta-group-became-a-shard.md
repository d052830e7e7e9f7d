# An old meta group became a shard

**Found by** independent testing of disk faults.

**How it showed.** One read failed once, at one node's first start after the upgrade from `5e345bc4`. After a later split and a power cut, every synced key of the child read as nil whenever that node led.

**The cause.** `open_migrated` replays the group after the last shard, to see whether that is the old meta group. It took an error for "no", and trusted the replica's start to report the error. That start read again, and succeeded.
The node made an empty meta group beside the old one, so no later start converted anything. At the split, the leftover had the child's number, history and voters.

**The fix.** The error stops the start. For directories that already have a leftover, `is_unborn` states one rule: a replica that has the history of its shard's split must have that split. Otherwise it is a stray, whose keys are set aside.
Before the split the leftover is deleted, and after it the replica starts again empty. The rule covers the leftover's own children too, and `edkv inspect` exports no such replica.
We did not drop the leftover while opening the log, since it may have taken clients' puts since.

**The test.** `no_failed_read_leaves_an_old_meta_group_under_the_number_of_a_shard` fails each read in turn. `e2e/unborn.rs` mends a directory before and after a split.

**The cost.** A mended replica counts as a lost disk until its leader has filled it. If a majority was affected, or the leftover has sent its snapshot to the others, the shard stays down until `edkv recover`. Keys that such a snapshot overwrote need a backup.
