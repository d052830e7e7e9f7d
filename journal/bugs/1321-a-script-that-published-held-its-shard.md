# A script that published held its shard for seconds

2027-01-09

Found by independent testing of limits.

## How it showed

With 60,000 pattern subscriptions, a script that called `PUBLISH` in a loop held its shard for over 3 s, and acknowledged puts were lost.

## The cause

Each message was matched against every pattern, and the script paid a fixed price for that. Only one pattern's work had a limit. A `MULTI`, a peer's batch and a batch of events had the same flaw, under the broker's lock, for which a script waits.

## The fix

All patterns of one message share one `Work`. A script pays for that work, and is stopped and undone at its limit, or at 32 MiB of messages. A plain `PUBLISH` takes the permit if it is heavy, and is refused past the limit. The messages of a `MULTI` share one limit.
Batches release the lock by work done, and a session yields after a heavy message.
A limit alone would have refused one plain message to those 60,000 patterns. So a pattern is first ruled out by its prefix and its longest run of plain letters.

That first fix (`3f72d5e3`) was not enough. Beside three plain publishers, a script waited for the broker's lock once for each message, which no clock of processor time sees. The shard stood for 4.9 s, and lost 24 puts.
The subscriptions now have a read lock of their own, so a count waits for no delivery. A session that has waited long to send one message yields its thread before the next.

## The tests

`matching_patterns_counts_as_work`, `a_count_of_receivers_waits_for_no_delivery` and `the_shortcuts_change_no_answer`.

## The cost

A plain `PUBLISH` matches the patterns twice, so that a refusal sends nothing. A message from a peer, or an event, cannot be refused: past the limit, the subscribers of the undecided patterns are closed.
A peer whose patterns take over half a millisecond to match gets every message.
