# Pacing to the slower follower

Under a flood, one follower of each shard fell behind and stayed behind, and so did a follower that was restarted. ed-raft's bound of 2 MiB in flight was
the bottleneck, so entries queued in the leader, where no round trip showed the queue. No limit was set, and writers filled all that the quorum could take.

Now, in an overload, heavy writers also wait for each voter that is at least half as fast as the quorum. [Flow control](../docs/internals/flow-control.md) has the rule.
