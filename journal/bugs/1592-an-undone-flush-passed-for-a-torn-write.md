# An undone flush passed for a torn write

**Found by** [a second reading](../409-a-second-reading.md) of the known issues.

**How it showed.** A disk undid its last flush, and the power failed within 250 ms. The start found no loss. On a majority of disks, synced puts vanished with no report.

**The cause.** The only durable record of a flush was [the end mark](../441-the-end-of-a-log.md), which the *next* flush made durable.

**The fix.** After a flush of data, the log flushes its end to the file `confirmed`, and only then confirms the write. A log that is shorter than that has a known loss. Votes skip the second flush, since a reboot may forget those anyway.

Flushing the end mark itself again, as `1c283b5c` did, was the first idea. It does not pass the test: the mark is in the segment, and goes back with it.
The two flushes cannot run side by side either, since an ordinary power cut between them would then look like a loss. Earlier builds ignore the file, and a record of another run counts for nothing, so the file needs no cluster version.

**The test.** `damage_to_the_last_flush_before_a_power_cut_is_a_known_loss`. `without_a_marker_one_bad_flush_at_the_end_is_a_torn_tail_and_two_are_damage` demanded the old outcome, and now tests the segment without that file.

**What is left.** A disk that undoes both flushes holds the bytes of an old copy: see [what no node can tell](../1590-old-copies-and-stopped-clocks.md).
On a full copy-on-write file system the record can find no room. The write is then confirmed without it, since it may be the delete that makes room.

**The cost.** A sync waits for two flushes in place of one. [Measured earlier](../441-the-end-of-a-log.md), a second flush took the median from 206 to 345 µs. No put waits.
