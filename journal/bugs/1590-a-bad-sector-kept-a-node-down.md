# A bad sector kept its node down

**Found by** independent testing of disk faults.

**How it showed.** Every read of one segment gave `EIO`. The node exited at each start, and `edkv inspect` failed. With a flipped byte in the same file, the node caught up by itself.

**The cause.** A start took every failed read for a reason to stop, in segments, checkpoints, `owner`, `identity` and `cluster_meta`.

**The fix.** `File::salvage_at` reads a failed range again page by page. A page that fails five times reads as noise, and the checksums then find damage as usual. Only the errors that mean lost bytes count, so a missing right or a lack of memory still stops the start.
The file `successor` [is still excepted](1221-unreadable-files-counted-as-missing.md).

**The tests.** `a_log_with_unreadable_sectors_opens_with_a_known_loss`, `a_directory_with_a_bad_sector_opens_whole_or_with_a_known_loss` and `the_records_before_a_bad_sector_are_kept`.

**The cost.** A disk that fails reads for a while, and yet takes writes, has its log set aside and is rebuilt. On a majority at once, that takes `edkv recover`.
