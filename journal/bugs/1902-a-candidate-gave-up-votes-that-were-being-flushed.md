# A candidate gave up votes that were being flushed

**Found by** [a second reading](../980-a-second-reading-after-the-features.md#two-gaps-of-over-5-s).

**How it showed.** A failover took several terms, and over 5 s, if both remaining disks were slow.

**The cause.** A candidate timed out while its voter was flushing the vote, and began a pre-vote. The voter granted that at once, since a pre-vote needs no flush. The new term then needed both flushes again.

**The fix.** A voter grants no pre-vote while its vote waits for the disk. A candidate keeps its real campaign through a pre-vote, and resumes it if a late vote comes.
That is as safe as a longer timeout, since a pre-vote changes no term and no vote. The campaign is kept only in memory, and is dropped when the replica becomes a follower.

Counting late votes alone was tried first, and did not pass the test: the pre-vote won before the vote came.

**The test.** `a_failover_takes_under_five_seconds_although_both_remaining_disks_are_slow`

**The cost.** None is known. A failover still takes three writes to the log in a row, of two flushes for data and one for a vote.

**What is left.** Independent testing still measured 5.5 to 8.3 s on real nodes, with flushes of 800 and 1,000 ms. The test charges one flush for each write, so it shows the fix only for half those times.
