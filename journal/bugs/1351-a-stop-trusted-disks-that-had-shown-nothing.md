# A stop trusted disks that had shown nothing

**Found by** independent testing of [the fix for stops beside a bad disk](1252-a-stop-beside-a-bad-disk-lost-puts.md).

**How it showed.** One disk was hung, and the nodes were stopped in turn. A shard that had been idle until the first stop lost 102 acknowledged puts. Busy shards lost 110 if the disk had hung only 0.3 s before. If that disk was the leader's, a sync said `LOST`.

**Cause.** A follower counted as remaining until it had owed a flush for five leases, and the leader always counted. So the leader let the sound follower go, and went on taking puts that could never commit.

**Fix.** A follower may stop only once the remaining majority has flushed an entry that was uncommitted when the stop began. An idle group logs its membership again, which needs no new format.

**Tests.** `an_idle_shard_takes_no_put_once_a_stop_has_left_it_with_a_hung_disk`, and the scripts `a_stop_finds_a_hung_disk_in_an_idle_group` and `a_stop_finds_the_leaders_own_disk_hung`.

**Cost.** A stop takes about one heartbeat longer, and adds one entry to each idle group.
