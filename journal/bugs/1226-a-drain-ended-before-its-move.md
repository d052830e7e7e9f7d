# A drain ended before its move

**Found by** independent testing of splits.

**How it showed.** While a split was pending, `edkv node drain` and `edkv home` exited with 0, and the shard had not moved.

**The cause.** The command asks the planner which moves are still to come. The planner moves no shard that is being split, so it named none.

**The fix.** The command asks about the placement without its order to split. Moves that wait for room had the same exit code, and now give 5.

**The test.** `a_drain_is_not_done_while_a_split_keeps_its_shard_from_moving`.

**The cost.** The command waits for the split, for up to ten leases if a replica is down.
