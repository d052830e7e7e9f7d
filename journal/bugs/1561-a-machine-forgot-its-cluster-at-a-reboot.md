# A machine forgot its cluster at a reboot

**Found by** a review of the documented limits.

**How it showed.** After a reboot, `edkv init` made an empty cluster over unmounted volumes. An earlier cluster's disk, or the disks from before a recovery, served again. And with one replica, a recovery through a stale node knew nothing of the newer nodes.

**The cause.** The member file was only in tmpfs, and did not name the present cluster.

**The fix.** The file has a second copy in `--state-dir`, and names the last init or refounding that has worked. A disk that lacks that id waits, as if the cluster file named the id. The name is cleared before an empty directory is claimed, or a power cut in a restore would leave the node waiting. New machines have no file, and for those there is [a proof](../1570-where-two-histories-meet.md#what-no-node-can-tell).

**The test.** `an_init_makes_no_cluster_on_rebooted_nodes_whose_volumes_are_not_mounted`, `a_new_client_with_no_id_reads_nothing_from_an_earlier_cluster`, `recovered_machines_that_boot_with_their_old_disks_serve_nothing` and `a_machine_that_boots_with_an_old_disk_tells_a_recovery_of_the_newer_nodes`.

**The cost.** A node writes a file beside its cluster file, and only warns if it cannot. To start afresh, or to go back to earlier disks, the operator must delete two files on each machine.
