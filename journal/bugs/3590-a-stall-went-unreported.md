# A stall went unreported to the node's other shards

2027-01-10

**Found by** [a sweep of the simulator](../3599-sweeps-before-the-release.md). Ten of the twelve failures of `memory` showed in this way. A shard took no write for 29 to 99 leases.

**How it showed.** A node's link turned narrow. One of its leaders had a large tail, and stopped writes in order to finish that. The tail held the node's memory for windows, so another of its leaders could take no write.
That leader had no tail by which to judge its links. It should have learnt of the stall, and resigned. Instead it led until the fault ended.

**The causes.**

1. A write counts as delivered once the followers have stored nothing for a while, as in [1922](1922-a-stalled-write-counted-as-delivered.md). The shard's share of the budget was then idle, and an idle share reported no stall.
2. A sleeping leader refused writes for a stall that it had yet to hear of. Only a poll tells it, and a refusal caused none.

**The fix.** A leader reports its stall whether or not its share is idle. A sleeping leader that refuses a write for the budget is polled, and once more when it has learnt of a stall.

**What failed.**

- We first blamed only the sleep, and had each queued shard look for a stall twice a lease. Eight of the ten still failed. A waiting client is woken anyway, once the stalled writes count as delivered, so that timer was removed.
- We then blamed a wait for a follower's credit, and let such a write look for a stall. That mended no seed. A print of each refusal showed that no stall had ever been reported.
- A poll after *any* refusal by a sleeping leader made `a_follower_catches_up_although_writers_could_fill_its_link` pause for 1.4 s, against 0.25 s. We did not trace why.

**The tests** are `a_sleeping_leader_that_refuses_a_write_after_a_stall_resigns`, and the seeds in `a_shard_learns_of_a_stall_whose_writes_count_as_delivered` and `a_sleeping_leader_learns_of_another_shards_stall`.

**The cost.** More leaders leave together. In 96 floods on links of 1 and 2 MB a second, the elections rose from 195 to 222.
