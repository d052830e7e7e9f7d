# `XREAD BLOCK` failed with a library's replica reads

2027-01-09

**Found by** independent testing of the clients.

**How it showed.** On a healthy cluster, redis-py and ioredis ran out of redirections whenever the read had to wait.

**Cause.** A replica redirected the read, since only a leader wakes waiting clients. Those libraries choose a replica again after each `MOVED`.

**Fix.** After `READONLY`, the read waits on the `replica` address, and looks again every 20 ms.

**Test.** `after_readonly_xread_waits_on_a_replica_address`.

**Cost.** Up to 20 ms for an entry, and 50 reads a second for each waiting client.
