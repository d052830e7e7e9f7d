# A split hung a backup

**Found by** the check of the promises.

**How it showed.** A backup that a split crossed took 45 to 60 s to fail.

**The cause.** The nodes answered `TRYAGAIN` to every later copy, and the command tried each source until its timeout, round after round.

**The fix.** The command watches for a new shard, and stops once the placement has one.

**The test.** `a_backup_that_a_split_crosses_fails_without_copying_the_rest`.

**The cost.** A backup that had taken its points, and was still reading keys, now fails too.
