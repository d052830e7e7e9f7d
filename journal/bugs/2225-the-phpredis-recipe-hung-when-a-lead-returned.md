# The phpredis recipe hung when a lead returned

2027-01-09

Found by independent testing of stock libraries. No release had this bug.

- **How it showed.** After the lead had left and returned, the recipe's next `exec` waited for its timeout of 6 s, and threw.
- **Cause.** An old refusal stood on the connection, and the node sent the transaction back only at `EXEC`. The recipe follows `MOVED` only while it queues.
- **Fix.** The node sends such a connection back at its first queued key. It knows the recipe by its `UNWATCH`, and by requests that arrive alone.
- **Cost.** Two more round trips for that one transaction. To close the connection at each `MOVED` would have cost a new one at each change of master.
- **Test.** `a_transaction_of_the_phpredis_recipe_is_sent_back_before_its_exec`
