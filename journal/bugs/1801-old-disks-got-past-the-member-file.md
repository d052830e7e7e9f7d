# Old disks got past the member file

**Found by** independent testing of the lasting member file.

**How it showed.** Recovered machines booted with their disks from before the recovery, and served the old keys. That took a cluster file whose `id` line still named the earlier id, or a recovery that kept the meta group.

**The cause.** Any `id` line switched the member file's check off. And the file named only inits and refoundings.

**The fix.** A disk must have both the cluster file's id and the remembered one. The member file names the last recovery of any kind, once the disk has saved that id, or a power cut between the two writes would stop a sound node. Half an id, which a power cut can leave, names no cluster.

**The test.** `old_disks_serve_nothing_although_the_cluster_file_still_names_their_id`, `old_disks_serve_nothing_after_a_recovery_that_kept_the_meta_group` and `half_an_id_in_the_member_file_keeps_no_node_waiting`.

**The cost.** An `id` line no longer takes a machine back to earlier disks: the member files must go. A machine can note a recovery of shards up to 2 s after it has saved that recovery.
