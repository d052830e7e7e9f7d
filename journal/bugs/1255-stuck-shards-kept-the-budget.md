# Stuck shards kept their node's budget for large writes

**Found by** independent testing of the core.

**How it showed.** One node died and another's disk hung, which stopped the shards on both. A sound shard with the same leader then refused every put of 20 kB.

**Cause.** A large write counts against the node's budget until a quorum holds it. The hung follower kept the leader's lease, and took no entries.

**Fix.** The budget protects the links. A write that waits only for a follower that [stores nothing](../1250-a-replica-is-judged-by-its-flushes.md) no longer counts.

**Test.** `shards_that_cannot_commit_hold_up_no_large_put_of_a_sound_shard`.

**Cost.** Each stuck shard may fill its own window, which memory's limits bound.
