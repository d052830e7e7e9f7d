# One key disarmed the guard of the cutover

**Found by** independent testing of migrations.

**How it showed.** A cluster had one key from a trial. A plain import exited with 0, and the application deleted an imported key. A second plain import brought the key back.

**The cause.** An import into a cluster with keys and no record left no record.

**The fix.** Such an import records its checksum too. Further plain imports add keys only while that checksum holds. `--replace` and `--delete` stay refused there.

**The test.** `a_plain_import_brings_no_deleted_key_back_to_a_cluster_that_had_a_key_of_its_own`.

**The cost.** A second source for a live cluster needs `--undo-later-writes`, as it already did where the first import found the cluster empty.
