# A clean stop beside a bad disk lost puts

**Found by** independent testing of the core.

**How it showed.** One follower's disk was hung or full, and the nodes were stopped in turn. 37 to 59 acknowledged puts were lost.

**Cause.** The leader counted the follower as remaining, because it answered. It let the sound follower go, and went on taking puts that could never commit.

**Fix.** [A replica is judged by its flushes](../1250-a-replica-is-judged-by-its-flushes.md), and a stopping replica helps no later term.

**Tests.** `a_stop_of_each_node_in_turn_loses_nothing_beside_a_hung_disk` and `…_a_full_disk`. The scripts `a_follower_that_stores_nothing_does_not_let_another_stop`,
`a_replica_that_its_group_has_let_go_helps_no_later_term` and `a_follower_is_fit_only_once_it_has_flushed_in_the_term`.

**Cost.** While the sound follower is down, the shard serves no gets either, as if the other were dead.
