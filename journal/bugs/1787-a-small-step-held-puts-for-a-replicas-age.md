# A small step of a clock held puts for `replica_max_age`

**Found by** independent testing of [the hold after a pause](../1590-old-copies-and-stopped-clocks.md#a-paused-leader).

**How it showed.** With `replica_max_age` at 15 s, one wall clock was stepped by 20 ms. That node kept its shards, and answered nobody for 15 s.

**The cause.** A node with a `replica` address held the clients of both addresses for that time.

**The fix.** The client address waits only for a lease, since it never answers from a follower.

**The test.** `a_step_of_the_wall_clock_holds_no_put_for_the_age_of_replica_reads`.

**The cost.** None. Readers on the `replica` address still wait.
