# `ED.FOLLOW BLOCK` gave nil over durable changes

2027-01-09

Found by an audit of the known limits, in [the fix for the form without `BLOCK`](990-a-paused-leader-said-caught-up.md).

**How it showed.** A wait could end with nil although a change was durable, or the node no longer led the stream's shard.

**Cause.** A stream's bell rings only at a poll of its shard, and the wait's alarm could ring first.

**Fix.** Each stream is asked before every nil.

**Test.** `a_blocked_consumer_gets_no_nil_while_a_change_is_durable`.

**Cost.** An idle reader of ours takes each shard's lock ten times a second. That was not measured.
