# A woken leader answered before it invalidated

2027-01-10

**Found by** independent testing of the clients. A leader was paused, and its successor overwrote a cached key. The old leader then answered a `PING` with no invalidation before it.

**Cause.** A leader flushed its clients' caches at its next poll, and a session could run first. The simulator's check allowed five ticks for that.

**Fix.** The hub keeps, for each shard that the node leads, a time until which the lease lasts at least. Before a tracking connection's requests run, each leader whose time has passed looks at its lease, and flushes the caches or names a later time. The session then writes its invalidations, ahead of the replies. A leader itself reports only a new term, its end, or a lease that has become shorter.

| Option | Why not |
|---|---|
| Each connection checks the shards that it has read | A lock for each shard and request, and `BCAST` covers shards that it has not read |
| One time for the whole node | While one leader has no lease, each request would lock every shard |
| Notice the pause | A starved worker is late too, with no pause |

**Cost.** A tracking connection pays one load and one more look at its inbox for each run. While there is any, each led shard is locked about once a lease. Other connections pay one comparison. Nothing was timed. A pause that stops the node's clocks too is still noticed only by the poll.

**Tests.** `a_leader_whose_lease_has_ended_in_a_pause_invalidates_before_it_answers`. The simulator's `push` now allows no ticks once a request has been answered, but 200 seeds did not catch the old code by that. A test with real processes caught the old build in only one run of four, and took a minute, so it was not kept.
