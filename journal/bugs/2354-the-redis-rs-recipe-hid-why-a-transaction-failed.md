# The redis-rs recipe hid why a transaction failed

2027-01-09

Found by independent testing of stock libraries, beside [a lost pop](2226-the-redis-rs-recipe-lost-a-forwarded-pop.md) that had the same cause.

- **How it showed.** An `atomic` pipeline whose `EXEC` got an error failed with "Invalid response when parsing multi response". The caller could not tell `UNKNOWN` from an error after which nothing was applied.
- **Cause.** redis-rs takes any reply to `EXEC` but a list or nil for a malformed one. The recipe read that reply only for pops and plain pipelines.
- **Fix.** The recipe gives the node's error for the program's own transactions too. Stock redis-rs still hides it, and the manual says so.
- **Cost.** None is known.
- **Test.** `the_recipe_for_redis_rs_tells_why_a_transaction_has_failed`
