# A snapshot changed a replica's scan order

2027-01-09

**Found by** independent testing of the clients.

**How it showed.** A follower caught up by a snapshot between two steps of an `HSCAN` on its `replica` address. The scan ended with 751 of 1,000 fields.

**Cause.** A replica without the cluster's hash seed drew a new seed for the snapshot's store, but kept the name of its order. The old cursor then passed in another order.

**Fix.** The snapshot's store has the seed of the store that it replaces.

**Test.** `a_scan_of_a_follower_misses_no_field_although_the_follower_takes_a_snapshot`.

**Cost.** None.
