# An old copy of a lone replica led

2027-01-09

**Found by** a sweep of the simulator, in `cluster` seed 9401100002.

**How it showed.** A shard with one replica began a second log in its own history, and lacked synced keys.

1. The replica's disk was emptied, and its machine rebooted.
2. The node ran on the blank disk, which stored data only for the meta group.
3. An old copy of the first disk was put back. The start reported a loss, which spared the shard.
4. The replica, a majority by itself, was elected. No witness accused the node, although one had heard of the missing flushes.

**The cause.** After a reboot, the marker cannot tell the right disk from an old copy, and [spares the unwritten shards of both](1591-the-right-disks-counted-as-old.md). Only witnesses can tell them apart.
But every known loss began new eras, so that no earlier sighting counted and the node did not wait for its witnesses. That is sound only if the loss marks every replica as damaged.
Neither the refounding nor the single replica was needed: a majority of three or five could do the same.

**The fix.** A loss that spares any group on the disk keeps the disk's eras. The node then waits for its witnesses as after a reboot, and they can accuse it. No format changes.

**The cost.** Such a start waits up to a second for a silent witness. An accused disk starts once more, and then no shard is spared.
That also hits the right disk, if a witness heard of data on an unaccused copy that ran in its place.

**The limit** is that of every old copy that has rebooted: a witness must answer. Half of the `cluster` seeds have no witnesses, so one of those could still show this story with one replica.

**The tests.** `a_loss_that_spares_a_group_does_not_hide_an_old_copy_from_its_witnesses`, `old_copies_are_accused_although_blank_disks_ran_between_them_and_the_reboot` on real nodes with three replicas,
and the seed, in `an_old_copy_of_a_lone_replica_does_not_lead_after_a_refounding`.
