# A snapshot that holds still

2027-01-09

Found by an audit of the known issues. [205](205-a-snapshot-chases-a-rename.md) has the first look at it.

**How it showed.** A feed reader's snapshot never ended while one key was renamed in every round trip, or keys kept being renamed into the reader's prefixes.

**Cause.** A reader must read each value under the name that its key has at that moment, and it learns each name a round trip late.

**Fix.** `ED.FOLLOW SNAPSHOT name` takes the store's snapshot, as a backup does, and gives it as the feed's own changes. Both clients use it after four rounds of rereading.
If that fails, as on an older node, they go on with the rounds.

| Option | Against it |
|---|---|
| List keys with their values in one step of a scan | A large collection takes many steps, and can be renamed between them. |
| Log a rename with its value | A rename becomes as heavy as its value, and other consumers no longer get the documented `copy`. |
| Take every snapshot this way | Each reader would keep old values alive on a leader, and would begin again after each lost connection. |

None of those was built.

**Test.** `a_snapshot_ends_although_one_key_is_renamed_in_every_round_trip` was expected to fail, and now passes with the same steps. `a_frozen_snapshot_has_what_a_scan_finds` compares the two ways for every type,
and `pythons_snapshots_end_although_one_key_is_renamed_in_every_round_trip` does so in Python. `a_feeds_snapshot_that_nobody_reads_is_dropped` checks the limit on memory.

**Cost.** A second way to make a snapshot. While one is read, the leader keeps the old values of the keys that change. If that memory runs out, the node closes every connection that holds a snapshot, a backup's too.
