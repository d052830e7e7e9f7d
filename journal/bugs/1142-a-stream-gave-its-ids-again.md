# A stream gave its ids again

2027-01-09

Found by independent testing of commands, and an audit of the known limits.

**How it showed.** After a handover, a stream gave `T-0` to `T-2`, was deleted, and 100 ms later gave `T-0` again. A stream with an explicit id in the future gave a lost id again after a failover. Either way, a reader skipped entries.

**Cause.** The sequence number came from the stream alone, while the millisecond stood still.

**Fix.** The sequence numbers of one millisecond run through the whole shard. In a stream that is ahead of the clock, each leader counts from its floor times 2^20, which [no earlier leader's ceiling](../406-a-ceiling-on-stream-ids.md) has reached. No format has changed.
To raise the ceiling to the future id instead would have put every stream of the shard in the future.

A restore or a recovery still may give an id again, if the clocks are behind or a stream is ahead of them. Two clusters can leave the same backup, and then give any different ids. The restored cluster cannot tell which of the two it follows.

**Test.** `a_stream_that_is_made_again_gives_none_of_its_ids_again` and `no_lost_id_is_given_again_after_an_explicit_id_in_the_future`.

**Cost.** Sequence numbers differ from Valkey's: a stream's may have gaps, and may be 19 digits long.
