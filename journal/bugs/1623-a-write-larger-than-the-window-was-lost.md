# A write larger than the window was lost

2027-01-09

Found by a comparison of the documents with the promise of a bounded window.

**How it showed.** One failure erased an acknowledged write of more than `window.bytes`.

**Cause.** An empty window accepts a write of any size, and the node answered that write like any other.

**Fix.** The reply waits until the write is durable, for up to 20 s. The write fills the window, so no other put is acknowledged behind it.

**Tests.** `a_put_that_is_larger_than_the_window_is_not_acknowledged_and_then_lost`, `a_put_that_is_larger_than_the_window_may_take_longer_than_a_durable_one`.

**Cost.** Such a write takes as long as its replication, and can get `LOST` or `UNKNOWN`.
