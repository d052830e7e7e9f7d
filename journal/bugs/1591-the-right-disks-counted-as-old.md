# The right disks counted as old copies

**Found by** independent testing of old disks.

**How it showed.** Two machines of three booted with old copies, and were accused. The operator put the right disks back. Each then had a known loss, and every shard stayed down.

**The cause.** A disk that is put back is excused only if the freshness marker lists it as displaced. The reboot had taken the marker, so the new one knew only the old copy.

**The fix.** A start that finds no marker lists the last flush of the disk that it finds, or no flush for a blank one. A later disk that has that flush loses only the groups that were written since the reboot. For the other groups it is unverified, as if the machine had booted with it.

**The tests.** `the_right_disk_has_lost_nothing_when_it_replaces_an_accused_copy` and `a_disk_that_was_displaced_at_a_reboot_loses_only_the_groups_that_were_written_since`.
`only_lost_data_is_a_warning` wanted a warning for a copy that lacked no record. Its copy now lacks one.

**The cost.** Each flush notes its groups in the marker, which grows by 40 to 340 bytes.
