# Another client's lost watch hung the phpredis recipe

2027-01-09

Found by independent testing of the recipes. With `8d601802` the transaction failed at once.

- **How it showed.** A client sent `WATCH`, and exited. A worker's next transaction in that slot waited for its timeout of 6 s, and threw. Nothing was applied.
- **Cause.** The recipe sent `UNWATCH` only when it connected, which covers only earlier losses. So the node replied `EXECABORT`, and phpredis reads on after an error in reply to `EXEC`.
- **Fix.** The recipe sends `UNWATCH` before each transaction that has no watch.
- **Cost.** One more round trip for each such transaction.
- **Test.** `no_transaction_of_the_phpredis_recipe_fails_for_a_watch_that_was_lost_after_it_connected`

## What is left

A watch that is lost during the transaction can still abort it. That error, like any other in reply to `EXEC`, costs the recipe its timeout, and its words are lost.
The node could close the connection after the error, but it knows the recipe only by a guess, and would cut off other clients too. That was not tried. `the_phpredis_recipe_reports_an_error_of_exec` is expected to fail.
