# Writers waited for a dead follower

2027-01-10

**Found by** independent testing of limits, on real nodes. With one follower killed, a writer of large hashes waited for 1.7 s in every 2, with an empty window.

**Cause.** In an overload, writers are [paced](../098-pacing-to-the-slower-follower.md) to each voter that is at least half as fast as the quorum. A follower's speed is the bytes that it is sent, and megabytes are sent with no answer.
So a dead follower seemed fast enough. While writers waited for it, nothing committed, so its share did not fall. Only the unpaced tenth lease ended the wait. A hung disk did the same.

The table has the longest wait of a flood in the core's simulated group, on disks of 5 MiB a second. With no fault, the first second has a wait of 0.2 to 0.6 s, and later ones of up to 0.2 s.

| Design | 20 kB, dead from the start | 200 kB, dead from the start | 1 MB, dies in the flood | 1 MB, hangs in the flood |
|---|---|---|---|---|
| Before | 0.75 s | 1.8 s | not run | not run |
| Count the bytes that the follower has stored, not those sent | 0.17 s | 1.8 s | 1.9 s | 1.8 s |
| **Wait for no follower that has been silent for a lease, or has stopped storing** | 0.19 s | 0.42 s | 0.28 s | 1.0 s |

The second row was the obvious fix, and is [not enough](../attempts/3722-pacing-by-stored-bytes.patch): a follower that was fast until it died keeps its share for as long as writers wait.
Any comparison of rates has that fault, because the wait stops both rates. So the rule asks whether the follower works at all, by the test that `prepare_reboot` already had.

On real nodes, the writer had four waits of 1.7 s in 11 s. With the fix, two runs had none over 1 s.

**The tests** are `a_writer_of_large_values_waits_for_no_dead_follower` and `a_writer_of_large_values_waits_for_a_hung_disk_only_until_that_has_shown`.

**What stays.** Writers that are paced when a follower dies wait for it once, for up to a lease. For a disk that hangs, that is five leases.
