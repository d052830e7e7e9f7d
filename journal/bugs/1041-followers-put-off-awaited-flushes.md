# Followers put off flushes that somebody waited for

2027-01-08

**What was wrong.** A busy node [puts off its flushes](../955-what-a-flush-costs.md) while nobody waits, on the node or on its shards' leaders. The worker never asked its shards who was waiting.
So a busy node with no syncs of its own delayed other leaders' syncs, and elections, by up to 6 ms. No answer was wrong.

**How we knew.** By reading: `Shard::haste` had no caller. The rule had a test only of its own part, and the benchmarks send syncs to every node.

**The fix.** `Round` now holds the `Flushes`, and each poll tells it, so that no host can forget.

**The test** is `a_follower_puts_off_its_flushes_only_while_nobody_waits_on_its_leaders_node`.
