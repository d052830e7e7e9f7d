# A watch that a handover had broken tied its connection to one slot for good

2027-01-09

Found by independent testing of stock libraries.

## How it showed

After a handover between its `WATCH` and its `MULTI`, ioredis got `CROSSSLOT` for each `WATCH` on the old leader's other shards.

## The cause

The transaction went to the new leader, so nothing ended the watch on the old one.

## The fix

A `WATCH` of another slot replaces watches that are broken. The next `EXEC` still aborts, since the client may count on the old watch.

## The tests

`a_watch_that_a_handover_has_broken_ties_its_connection_to_no_slot`.

## The cost

None. One symptom stays: if the lead returns, the connection's next transaction on that slot gets nil, as a transaction after a broken watch must.
