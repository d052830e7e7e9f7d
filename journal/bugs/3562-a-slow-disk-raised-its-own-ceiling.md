# A slow disk raised its own ceiling

2027-01-10

**Who found it.** Repeated runs of the end-to-end tests, with slow flushes.

**How it showed.** With 150 ms added to each flush, `disk_use_is_bounded_and_a_restart_reads_the_checkpoints` always passed its limit of 320 MiB, for 16 MiB of keys. At one peak the log had 242 MiB, the checkpoints 37, and the reserve 53.

**The cause.** Writers wait once the files reach a ceiling. The ceiling took a checkpoint that was larger than its data for the size of the data, and multiplied it. A checkpoint also holds the uncommitted writes, of which a slow disk has many. Up to 32 MiB of unflushed writes came on top.

**A failed attempt.** [A ceiling two segments lower, with no credit beyond it](../attempts/3562-a-lower-ceiling-alone.patch), still reached 330 MiB.

**The fix.** The same, and the ceiling follows from the data alone. A checkpoint counts once, and for at most one and a half times its data. The peak was then 297 MiB.

**The test.** `checkpoints_that_uncommitted_writes_have_swollen_keep_the_ceiling_within_the_documented_size`. The end-to-end test is unchanged.

**The cost.** Where checkpoints lag, the log has 32 MiB less in which to slow down before all writes wait. It begins to slow down where it did, or sooner if checkpoints are larger than their data. No benchmark was run.
