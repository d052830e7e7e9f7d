# A recovery passed over a disk that was only down

**Found by** a review of the documented limits.

**How it showed.** `a0` was down with the only copy of a synced put, and `b0` was empty. `edkv recover --yes` went on from `c0`, and the put was gone. The same run could begin a history beside a quorum that it had never heard of, or stop a cluster that was only cut off.

**The cause.** The plan only listed the disk. We had argued that a disk which is down looks like one that has burnt. But the operator knows which it is, and was never asked.

**The fix.** The command refuses if the replicas that are down, empty or unverified are a majority, and one of them is down. It names the nodes and the groups, and `--give-up` must name each node. We did not reuse `--rule-out`, which may only mean that nothing has moved to a node.

**The test.** `a_recovery_keeps_a_synced_put_whose_disk_was_only_down` and `a_node_that_a_recovery_has_never_heard_of_keeps_no_old_history_alive`. Both now expect the refusal, where they expected the recovery.

**The cost.** Nearly every recovery with a node down needs the flag, even after a power cut that lost nothing.
