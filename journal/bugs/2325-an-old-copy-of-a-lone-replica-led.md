# An old copy of a lone replica led

2027-01-09

**Found by** a sweep of the simulator, in `cluster` seed 9401100002. It is open, and was not tried on real nodes.

**How it showed.** A shard with one replica began a second log in its own history, and lacked synced keys.

**The trace.**

1. The replica's disk was emptied. A recovery then refounded the cluster, and moved the node into it.
2. A copy of the disk from before both was put back. The node's start reported a loss.
3. The replica still started as unverified, and not as damaged.
4. The node followed the new cluster again. The replica, a majority by itself, was elected and admitted itself.

**The cause** of step 3 is not known. `HardState::at_start` marks a replica as damaged only if the start's loss differs from the one that the replica has stored. Look there first.

**The test.** `an_old_copy_of_a_lone_replica_does_not_lead_after_a_refounding` is expected to fail.
