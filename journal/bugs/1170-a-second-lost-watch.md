# A transaction committed without its `WATCH`, and a crash aborted transactions for watches that had ended

2027-01-09

Found by the independent check of the promises, independent testing of stock libraries, and a review of the known limits.

## How it showed

A cluster client watched one key on each of two nodes. After both shards had moved to a third, its first transaction was aborted, and its second overwrote a rival's durable write.
A transaction also committed unchecked if only the client's end of its watch's connection had broken, or if it came over a minute late.
And one crash killed Celery's workers for a minute, because of a watch that had ended long before.

## The cause

One abort settled all of a connection's slots. A watch that seemed open counted for nothing. A slot left the logged set only at a handover.

## The fix

[Whose watch is it?](../1171-whose-watch-is-it.md) has the design, and what it cannot do.

## The tests

`each_lost_watch_aborts_a_transaction_of_its_own_slot`, `a_watch_whose_connection_broke_only_at_the_client_aborts_a_later_connections_transaction`, `a_transaction_is_aborted_on_a_new_connection_over_a_minute_after_its_watch_was_lost` and `a_handover_or_a_crash_passes_on_only_the_open_watches`.

## The cost

See the same page.
