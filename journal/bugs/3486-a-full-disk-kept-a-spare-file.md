# A full disk kept a spare file

2027-01-10

**Found by** repeating the slow tier on crowded cores. `a_disk_that_fills_while_an_increment_exists_is_freed_by_deletes` failed in 1 run of 1, and then in 4 of 36 with twelve copies on three cores.

**How it showed.** Deletes left 5.3 MB of data on a full disk, and the files stayed above the test's 8 MiB. One such directory had a checkpoint of 6.0 MB, taken amid the deletes, and an old increment of 2.6 MB that was kept for recycling.

**The cause.** An idle node tolerates files of 1.5 times its data and 4 MiB, even if the disk is full. Whether it ended below 8 MiB depended on when its checkpoint began.

**The fix** is in the product, and the test is unchanged. While the data may not grow, an idle node tolerates a quarter of that garbage. Another program may need the space.

**The test** `an_idle_host_keeps_little_garbage_while_its_disk_is_full` shows it every time.

**The cost.** More checkpoints while keys are deleted from a full disk.
