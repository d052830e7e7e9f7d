# A fresh delivery could seem idle

2027-01-09

**Found by** independent testing of the clients, from reading the code. It was reproduced in the store, and not on a cluster.

**How it showed.** An entry was delivered while the shard doubted its clocks by a minute. When the doubt ended, `XCLAIM` took the entry for a minute old, and gave it to a second worker.

**Cause.** A delivery was dated by the earliest possible time. Lifetimes already count from the latest.

**Fix.** `XREADGROUP`, `XCLAIM` and `XAUTOCLAIM` date a delivery by the latest possible time.

**Test.** `the_end_of_a_doubt_about_the_time_makes_no_fresh_delivery_idle`.

**Cost.** Such an entry can be claimed later, by up to the size of the doubt.
