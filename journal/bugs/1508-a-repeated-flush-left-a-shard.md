# A repeated flush left a shard

2027-01-09

**Found by** a reading of the documents, which listed it as a limit.

**How it showed.** A second `FLUSHALL` over an old list of masters said `OK`, and left a shard's keys. So did `FLUSHALL LOCAL` on each node, if a lead moved meanwhile.

**Cause.** A node took any repeat for one over a new list, and never refused `LOCAL`.

**Fix.** Only redis-py's repeat is served, since that library reads the list first. `LOCAL` is refused for 5 s after the node has lost a lead.

**Tests.** `a_flush_that_is_repeated_over_an_old_list_deletes_every_key_or_fails` and `a_local_flush_of_each_node_deletes_every_key_or_fails`.

**Cost.** After a failover, other libraries must say `FLUSHALL LOCAL`.
