# Each term forgave a hung disk

2027-01-09

This was a known issue.

**How it showed.** While the lead moved more often than `write_off_after`, a follower with a hung disk was never written off. Another replica's reboot then stopped the shard.

**Cause.** Each leader counted from its own election.

**Fix.** A replica adds up the time over the terms that it leads, for as long as the follower stores nothing more.

**Cost.** One small record for each such follower. Leaders do not share their counts, so two that take turns need up to twice `write_off_after`. A restart forgets the count, and a term of under five leases adds nothing.

**Test.** `a_hung_disk_is_written_off_although_no_leader_lasts_for_the_whole_delay`.
