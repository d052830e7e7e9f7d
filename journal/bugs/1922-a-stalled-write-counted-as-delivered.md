# A stalled write counted as delivered

2027-01-09

Found by CI, in `feed` seed 207931740683198.

**How it showed.** One of three shards on a very narrow link made no write durable for 3.6 s.

**Cause.** The shard waited for the node's budget while the other two stalled. Those should have told it when they resigned, but did so only if they had an undelivered write.
Their uncommitted writes had just been returned to the budget as delivered. So the third shard took a write, and waited out a whole deadline of its own.

**Fix.** A leader reports its stall if it has a large write that is uncommitted.

**Cost.** A node's other shards leave it in a few more cases. They lose nothing by that.

**Test.** `a_leader_of_several_shards_on_a_very_narrow_link_is_replaced_within_fifteen_leases`.
