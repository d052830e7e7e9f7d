# A redirected replica read of ioredis was not durable

2027-01-09

Left open by [the fix for the other libraries](1275-a-redirected-replica-read-was-not-durable.md).

- **How it showed.** A replica redirected a read, and the leader could show a value that a failover then erased.
- **Cause.** ioredis sends no `READONLY` to a master, so the leader took the read for an ordinary one.
- **Fix.** A replica redirects ioredis's reads with `ASK`. The command or transaction after its `ASKING` reads as after `READONLY`.
- **Test.** `a_replica_read_of_ioredis_that_is_sent_on_to_the_leader_never_shows_the_put_that_it_loses`
- **Cost.** Such a read waits for the commit. `ASK` does not make ioredis read the slots again.
