# A disk that just met each deadline held a shard's writers for good

**Found by** CI, in the simulator's `sleep` with seed 70057671676010.

**How it showed.** The leader's flushes took 0.8 s, and its four followers were sound. For 18 s the shard took puts for about 0.3 s in every 1.5 s, and once none for 3.3 s. The leader never resigned.

**Cause.** Writers wait while the leader's own disk is a window behind. The leader resigned only if one entry had waited eight leases for that disk, and each flush ended just before.

**Fix.** The leader also adds up the time for which only its disk holds the writers, less the time for which it does not, and resigns at the same deadline. A disk that is under a lease behind does not count.

**Tests.** The script `a_leader_whose_disk_mostly_holds_its_writers_resigns`, and the seed, in `a_shard_beside_one_slow_disk_commits_within_fifteen_leases`.

**Cost.** An election that loses nothing, where there was none.
