# A new home handed its shards back

**Found by** a check of stored data, in 2 runs of 31.

**How it showed.** `edkv home` exited with 0, and the old home led.

**The cause.** By the logs, the new leader had not yet applied the placement, and so handed the shards to the home that it knew. The command had seen that leader in another node's gossip. We did not repeat the race itself.

**The fix.** `ED.STATUS` gives the version of the placement that the node's replicas follow. `edkv home` and a drain wait until each leader says itself that it serves and follows the placement.
They ask twice, 200 ms apart, since a leader serves on while it drains for a handover that it has begun.

**The test.** `a_new_home_is_not_done_until_its_leader_follows_the_placement` cuts the leader off from the news.

**The cost.** Those commands take 200 ms longer, and must reach the leaders. A handover that drains for over 200 ms could still be missed. The shard then returns home by itself.
