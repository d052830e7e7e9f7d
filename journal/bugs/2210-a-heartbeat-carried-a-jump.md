# A heartbeat carried a jump to a follower

**Found by** a review of [the repair for jumps](2200-silent-clocks-jumped-with-the-leaders-own.md), on real nodes.

**How it showed.** One follower was down, and the shards were idle. The leader's boot and wall clocks jumped two hours, and it was then cut off for a second. In 13 tries of 66, the shards that the other follower took over deleted synced keys with an hour to live.

**The cause.** After a gap, a node ended its tickets only if the gap was shorter than its lease, since a longer one seemed to end them anyway. But a grant that was in flight arrived after the jump, and looked recent.
So the next heartbeat bound the follower, which took its wall clock for the shard's time. The simulator missed that, because there a jump fires the node's timer before any message arrives.

**The fix.** Every such gap ends the node's tickets.

**The test.** `no_heartbeat_carries_a_jump_of_both_clocks_to_an_attached_follower`.

**The cost.** After a pause of over half a second, the shards that the node leads offer their tickets again.
