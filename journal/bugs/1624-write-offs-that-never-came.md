# Write-offs that never came

2027-01-09

Found by independent testing of hung disks, and of reboots after planned work.

**How it showed.** A reboot stopped a shard long after another replica had failed. Either that replica's disk had hung in a shard with no writes, or the lead had moved more often than `write_off_after`.

**Cause.** A hung disk shows only at a write. And each leader counted a silence from its own election.

**Fix.** An idle leader logs its membership again after two or three times `write_off_after`. A new leader counts from when its node's failure detector last heard of the absent node, but gives that node ten leases to answer. The detector saves the silences in a file, so that they outlast a restart.

**Tests.** `a_group_with_no_writes_outlasts_a_reboot_long_after_a_followers_disk_has_hung`, `a_node_is_written_off_although_no_leader_lasts_for_the_whole_delay`, `a_node_is_written_off_although_no_process_lasts_for_the_whole_delay`, and the script `a_new_leader_counts_the_absence_from_before_its_election`.

**Cost.** An idle shard logs one entry every 10 to 15 minutes.

**What is left.** The detector knows only of silence. So the time for which a disk has hung still counts from each election.
