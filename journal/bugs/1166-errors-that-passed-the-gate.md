# Some errors passed by the wait for durable keys

2027-01-09

Found by independent testing of the commands, and by the independent check of the promises.

## How it showed

`SORT_RO` of a durable list said `too much work` because of pushes that a crash then erased. A watched `EXEC` that failed as a whole got `CLUSTERDOWN`, which libraries retry without the `WATCH`.

## The cause

Commands, scripts and scans returned the error of a limit without concluding. And only a successful reply could be marked as one whose command must not run again.

## The fix

Each such error now goes through `conclude` or `conclude_on_shards`. A watched transaction's error is final, so it ends in that error, `LOST` or `UNKNOWN`.

## The tests

`the_error_of_a_limit_waits_for_its_durable_key` and `a_watched_transaction_that_has_read_a_durable_key_never_runs_again`.

## The cost

`too much work` from an `ED.` command now ends in a receipt, as its other errors do.
