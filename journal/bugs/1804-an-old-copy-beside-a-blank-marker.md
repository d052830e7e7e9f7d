# An old copy served beside a blank marker

**Found by** the simulator, with `cluster --replay 171000154`.

**How it showed.** A shard of one replica lacked a synced key. We first blamed an earlier cluster's disk, which returns late in that run. But the simulator does not check earlier clusters, and real nodes refuse such a disk, unless their machine is new.

**The cause.** The key went missing before the rebuild. `a0` rebooted with an empty disk, a recovery admitted it, and it was then given an old copy. The simulator expected the freshness marker to show that loss. But a marker that has seen only a blank disk cannot tell an old copy from the right disk. So that was a lone replica's old disk after a reboot, which the simulator never means to inject.

Only a witness can show such a loss. The witnesses ran, but an unfinished refounding had moved them, so they refused `a0` as foreign. Real nodes do the same, in four runs of four.

**The fix.** The simulator knows from its own count of flushes when a marker is blank, and treats the copy as any other hidden loss. **The witnesses' silence is not fixed,** and is [a known issue](../../docs/known-issues.md#old-disks-and-abandoned-machines). Testimony in a refusal would need a new peer format. If the member file named unfinished refoundings, the right disk would have to follow one, although that disk may know more. We tried neither.

**The test.** `no_lone_replica_gets_an_old_copy_that_its_marker_cannot_show`. `a_witness_accuses_an_old_copy_from_within_an_unfinished_refounding` is expected to fail.

**The cost.** The simulator leaves that fault out with one replica, or while another disk is lost.

**A second reader.** The simulator is weaker. A blank marker can show nothing, but that seed also met the silent witnesses, which are a real fault. The seed passes only because its fault is left out, and only the test that is expected to fail now shows that.
