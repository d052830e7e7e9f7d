# Scans after READONLY showed speculation

2027-01-09

**Found by** independent testing of the clients.

**How it showed.** After `READONLY`, `SCAN`, `KEYS` and `DBSIZE` on a leader that was cut off showed puts that were then lost.

**Cause.** Those commands read by pages, which ignored `READONLY`.

**Fix.** A page now heeds it. An errand cannot say so, and so every page for another node waits until it is durable.

**Tests.** `after_readonly_no_scan_or_total_shows_a_put_that_can_be_lost`.

**Cost.** A step on another node's busy shard takes one more round trip.
