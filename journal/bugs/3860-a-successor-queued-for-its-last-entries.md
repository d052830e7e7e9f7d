# A successor queued for its last entries

2027-01-10

Found by tracing [a node's return](../3860-a-nodes-return-traced.md). One shard paused for 346 ms on its way home, and its old leader was elected again. No data was at risk.

## The cause

A follower that has not been sent the commit index counts as catching up, and needs a permit if it lacks over 4 KiB. A successor that rejects an append is such a follower, and the release leaves only behind the last entry.
So while eight other shards held the permits, the shard was paused until the handover failed. An append is rejected when it passes another, as it can when the shard changes threads. That this was the trigger here is inferred, and was not seen.

A node takes no shard back until it has caught up, so the permits are mostly free. It showed in a build that did not wait. Stragglers, or a stop during another node's return, can meet it too.

## The fix

For five leases after a handover has begun, the successor needs no permit.
`a_successor_that_misses_the_last_entries_waits_for_no_permit` loses one millisecond of messages at each step of a handover.
