# A transaction of reads hung the phpredis recipe in a second handover

2027-01-09

Found by independent testing of [the fix for handovers](2230-the-phpredis-recipe-hung-in-a-handover.md). No release had this bug.

- **How it showed.** A worker's transactions only read. The lead left a node, returned, and left again just before an `EXEC`. That waited for its timeout of 6 s, and threw.
- **Cause.** A connection is not forwarded after a refusal, until one of its writes has been applied. This one never wrote.
- **Fix.** For the recipe, a transaction of reads ends the refusal too. Its commands are checked like writes while they are queued.
- **Cost.** None is known.
- **What is left.** `EXEC` still gets `MOVED` if the transaction has a command without a key, or is the connection's first since a refusal. [That costs the timeout](2236-another-watch-hung-the-phpredis-recipe.md#what-is-left).
- **Test.** `a_reading_transaction_of_the_phpredis_recipe_is_forwarded_when_the_lead_leaves_again`
