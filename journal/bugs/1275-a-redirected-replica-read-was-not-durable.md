# A redirected replica read was not durable

2027-01-09

**Found by** a review of the documented limits.

**How it showed.** A library in its replica mode followed `MOVED` to the leader, and gave its caller a speculative value, with no sign.

**Cause.** The client address ignored `READONLY`, which such a library sends there too.

**Fix.** After `READONLY`, a read of keys on the client address waits as a durable user's does. Writes are unchanged.

**Test.** `after_readonly_the_leaders_client_address_never_shows_the_put_that_it_loses`.

**Cost.** Such a read of a key that has just been written waits for the commit, even in a cluster with no `replica` address.

**Left.** ioredis sends `READONLY` only to replicas. What it reads from a master, as in a pipeline, is an ordinary read.
