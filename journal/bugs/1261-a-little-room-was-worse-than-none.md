# A little room was worse than none

**Found by** CI.

**How it showed.** New scores for a sorted set's members got `OOM` on a nearly full node, in 6 runs of 13.

**Cause.** With no room, a write passes if it adds no data. With a little room, only the growth of the memory counted, which a write that adds no data can cause too.
That was found by reading. Two tests of the store alone did not repeat the failure, and we did not find what had made it frequent.

**Fix.** With under 1 MiB of room, a write that adds no data passes as well. None of 14 runs then failed in its first 25 s. Five of the earlier failures had come after 12 s.

**Test.** `one_sorted_set_that_moves_during_checkpoints_and_a_snapshot`.

**Cost.** In that last mebibyte, each write also measures its data.
