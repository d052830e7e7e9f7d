# A split shard refused its feed

2027-01-09

**Found by** independent testing of [the guard for fixed keys](1503-a-scan-or-a-feed-covered-one-half.md), before any release had the fault.

**How it showed.** After a split, the guide's first example got an error for good. So did a consumer that sent `ED.SLOTS` after `ED.FEED`, as the documents of `8d601802` say. Both had got right answers from that release.

**Cause.** `ED.FEED` wanted a sign that its caller knew of the split. In the documented steps that sign comes later, on any connection, or never.

**Fix.** `ED.FEED key` always gives the stream of the key's present shard. Its word `SHARD`, its exemptions and its grace of 10 s are gone.

**Test.** `a_consumer_that_asks_for_the_slots_afterwards_finds_the_stream_of_each_part`.

**Cost.** A program that keeps one key for each former shard, and begins a new feed after a split, misses the other half. `a_new_feed_through_a_fixed_key_has_both_halves_or_fails` is expected to fail.

**Why no rule serves both.** That program sends `ED.FEED k` and `XREAD`, and so does a consumer that wants only the changes of `k`. To refuse either command stops the second consumer for good.
One stream cannot hold both halves, since an id is a place in one log. The former stream would only say `SPLIT`, with an id that replays old changes or sends the consumer back to `ED.FEED`.

**A second reader.** The two runs look the same, but that is no proof. A refusal stops the second consumer only until it is changed to send one more word, which is a cost. So this stays a known issue.
