# An old copy served beside a blank marker

**Found by** the simulator, with `cluster --replay 171000154`.

**How it showed.** A shard of one replica lacked a synced key. We first blamed an earlier cluster's disk, which returns late in that run. But the simulator does not check earlier clusters, and real nodes refuse such a disk, unless their machine is new.

**The cause.** The key went missing before the rebuild. `a0` rebooted with an empty disk, a recovery admitted it, and it was then given an old copy. The simulator expected the freshness marker to show that loss. But a marker that has seen only a blank disk cannot tell an old copy from the right disk. So that was a lone replica's old disk after a reboot, which the simulator never means to inject.

Only a witness can show such a loss. The witnesses ran, but an unfinished refounding had moved them, so they refused `a0` as foreign. Real nodes do the same, in four runs of four.

**The first answer** made the simulator leave that fault out. We had thought that testimony in a refusal needed a new peer format. It does not, since a refusal is free text.

**The fix.** A node whose refounding has not worked yet puts its sightings of the caller in its refusal, and the caller judges them like a welcome's. Until then the node also keeps its sightings of the nodes that the refounding removes. The simulator injects the fault again.

**The tests.** `a_witness_accuses_an_old_copy_from_within_an_unfinished_refounding`, and the seed, as `a_lone_old_copy_beside_a_blank_marker_loses_nothing_unreported`.

**The cost.** None that we know. A node of `8d601802` neither gives nor heeds such testimony. A seed that has this fault while no witness answers would meet [the limit of witnesses](../1590-old-copies-and-stopped-clocks.md#what-no-node-can-tell).
