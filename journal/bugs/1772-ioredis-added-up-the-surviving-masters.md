# ioredis added up the surviving masters

2027-01-09

**Found by** a second reader of [the proof for totals](../1501-totals-after-a-failover.md#the-proof).

**How it showed.** One of two masters died, and a node that had led nothing took over. `DBSIZE` over the masters of stock ioredis then gave 48 of 100 keys, with no error.

**Cause.** ioredis drops a master whose connection closes. Only nodes that covered the moved shard refused, and none of those was in the list.

**Fix.** Every node refuses ioredis while a master is known to be dead, and treats another node's becoming a master like a lead that it has lost itself.

**Test.** `a_total_of_ioredis_fails_once_a_node_that_was_no_master_has_taken_a_shard_over`.

**Cost.** After such a failover, an ioredis client must use `ED.KEYS` and `ED.DBSIZE`, or be made anew. A connection that closes with no change of leader still makes the total too small.
