# A queued `UNWATCH` took a transaction apart

2027-01-09

Found by independent testing of connections.

## How it showed

`WATCH`, `MULTI`, `GET`, `UNWATCH`, `EXEC` on a durable key without a majority gave an array of made-up errors.

## The cause

The queued `UNWATCH` reset the transaction's state in the middle of `EXEC`. The transaction then counted as one without keys or watches, and ran again.

## The fix

A queued `UNWATCH` only replies `OK`.

## The tests

`a_watched_transaction_that_has_read_a_durable_key_never_runs_again` and `every_read_that_a_client_may_have_cached_is_invalidated`.

## The cost

None.
