# A recipe's pop lost its job with its reply

2027-01-09

**Found by** independent testing of the recipes.

**How it showed.** Eight workers popped a durable queue within `durably`. In six crashes of the leader, about 20 synced jobs vanished, and no call failed.

**Cause.** A durable key's reply waits for replication, so a crash often takes the reply of a pop that survives. The library or the recipe then popped again.

**Fix.** In all four recipes, the pop runs in a script that keeps a copy of the reply under a new key. A second try returns the copy, so it is safe after `UNKNOWN` too. The copy is deleted once the pop is durable.
To fail the call instead would not do: three of the libraries send a transaction again without telling the recipe, and the job would still be gone.

**Cost.** A script, a copy of the job in the log, and one more round trip for each pop. The user needs `EVAL` and the copies' keys, and the feed shows those keys. A queue whose name has `}` and no hash tag gets an error.
If the copy cannot be stored, the pop goes on without it.

**Tests.** `the_javascript_recipes_get_what_they_have_popped_although_the_reply_is_lost`, `the_redis_py_recipe_gets_what_it_has_popped_although_the_reply_is_lost` and `the_recipe_for_redis_rs_gets_what_it_has_popped_although_the_reply_is_lost`.
