# A mark of every shard missed a failover

2027-01-09

**Found by** an end-to-end test, just after [the guard for prefixes](1505-an-unnamed-librarys-prefix.md) was widened.

**How it showed.** A node crashed. A program then marked each shard, wrote, and synced, and got `LOST`.

**Cause.** The first mark used counts from before the crash, since no new leader was known yet.

**Fix.** A mark of every shard waits for a census that began after its request. The tests' helper now says `SHARD`, since a failover of over 2 s would still fail its sync.

**Tests.** `a_mark_of_every_shard_skips_a_failover_that_was_under_way`.

**Cost.** Each such mark takes two round trips, and its connection waits meanwhile.

The tests' helper [sends plain marks again](1770-a-plain-sync-needed-every-shard.md).
