# Half a shard passed for a whole backup

2027-01-10.

**Found by** independent testing of recoveries, and by a review of the code. It showed in three ways, each after a refounding had forgotten a split:

- A returning node set aside one file for each half. The two were refused together, and the parent's alone verified and restored with exit code 0.
- Once another split had brought the number of shards back, `edkv recover --from` took the parent's old file for the whole shard.
- That file also made a "whole" backup together with files of the new layout.

**The cause.** A file named its shard's number and the number of shards. After a split those do not determine the slots.
A set-aside file also took the number of shards from the placement that had forgotten the split.

**The fix.** Each file ends with its first and last slot. A set-aside file takes those, and its number of shards, from the replica's own last split.
A directory is whole only if its files cover every slot once, and `edkv recover --from` refuses a file that lacks a slot of its shard.

The slots come after the file's end frame, where 0.1.0 stops reading. A new frame would have had to wait for cluster version 4, and left the bug in every cluster that is not finalized.
A file that is cut exactly there has all its keys, and counts as one of 0.1.0.

A file of 0.1.0 names no slots. `edkv recover --from` takes one without the rest of its backup only if no refounding can have forgotten its layout.

**What is left.** Nothing in a file that 0.1.0 has set aside shows that it is half a shard, so `edkv init --from` still takes it for the whole.
The same holds if files of 0.1.0 from two layouts with as many shards are mixed by hand. Both get the warning that the backup has no manifest, or is not of one moment.

**The tests** are `the_halves_that_a_returning_disk_sets_aside_are_a_backup_only_together` and `a_file_from_a_forgotten_split_does_not_pass_for_the_whole_shard`. Both fail without the fix.

**The cost.** One small frame in each file. Stray bytes after a file's end used to be ignored, and now count as damage.
