# The phpredis recipe hung in a handover

2027-01-09

Found by independent testing of [the fix for a lead's return](2225-the-phpredis-recipe-hung-when-a-lead-returned.md). No release had this bug.

- **How it showed.** In each clean handover, a busy worker's `exec` waited for its timeout of 6 s, and threw.
- **Cause.** The lead left between the last queued command and `EXEC`, which got `MOVED`. phpredis's plain client reads on after an error in reply to `EXEC`.
- **Fix.** The node forwards that one transaction. The next is redirected while it is queued, as before.
- **Cost.** That of any forwarded transaction.
- **What is left.** Any other error at `EXEC`, as after a crash or a refusal, still costs the recipe its timeout. `the_phpredis_recipe_reports_an_error_of_exec` is expected to fail.
- **Test.** `a_transaction_of_the_phpredis_recipe_is_forwarded_only_if_the_lead_leaves_before_its_exec`
