# A replica that was cut off never redirected

2027-01-09

**Found by** independent testing of the clients.

**How it showed.** Its `replica` address held each read for 5 s, and said `CLUSTERDOWN`, while the leader served. valkey-glide with `AZ_AFFINITY` could not read the shard at all.

**Cause.** A follower forgets its leader after a lease, and then had no address to give.

**Fix.** The `replica` address names the last leader that gossip knew, unless that node has died. A client address never redirects to a `replica` address, so the guess makes no loop.

**Test.** `a_replica_that_has_lost_its_leader_still_redirects`.

**Cost.** A read can be sent to a leader that has frozen, until the next one is elected.
