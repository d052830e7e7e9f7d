# A redirected scan showed speculation

2027-01-09

**Found by** independent testing of reads from replicas.

**How it showed.** After `READONLY`, `ED.SCAN` on the client address of a cut-off leader listed keys that were then lost. A replica redirects such a scan there.

**Cause.** `READONLY` made only the reads of named keys wait for durability.

**Fix.** After `READONLY`, a read of a whole shard waits too.

**Test.** `after_readonly_the_leaders_client_address_never_shows_the_put_that_it_loses`.

**Cost.** Under writes, each step of such a scan waits for a commit.
