# Threads reordered a Python pipeline after a split

2027-01-10

**Found by** independent testing of the clients, on 0.1.0. It was still in 0.2.0.

**How it showed.** Threads shared a client that had not heard of a split. All 500 puts of a pipeline succeeded, and their key durably held the 303rd value.

**The cause.** The router asked the map for each call's shard in turn. Another thread took on the new shard halfway, so one slot's calls went to two leaders. The later half was applied first.

**The fix.** Each round of a batch uses one version of the slots, which never changes once it is made. A read from a replica had the same fault between its two looks at the map, and could leave out the `ED.AFTER` of its key's new shard. The Rust client routes on one task.

**The test** is `News` in `test_every_step.py`, which brings the news at each step of the routing. Before the fix, step 23 sent the puts to two leaders.

**The cost.** None.
