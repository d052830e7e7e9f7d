# The status said degraded, and gave no reason

2027-01-10

**Found by** independent testing of [3721](3721-a-busy-shard-never-got-its-third-voter.md), on real nodes. A node was drained to one whose flushes took 250 ms, at 1.5 MB of writes a second.
The new replica was ready, but too slow for a vote. So `edkv status` exited with 7 and listed no problem, and a rolling restart would have waited with nothing to go on.

**Cause.** A missing vote made a cluster degraded, but only a replica that is not ready reports a problem.

**The fix.** The status names each replica that has no vote although its node is ready.

**The test** is `a_shard_is_whole_only_once_each_of_its_replicas_votes`, which now checks the text too.
