# A restore locked itself out

**Found by** independent testing of the operator's tools.

**How it showed.** The backup's users had retired the password of the empty nodes. `edkv init --from` waited for ten minutes, and then said falsely that not every shard served.

**The cause.** The wait took a refused login for a cluster that did not serve yet.

**The fix.** The command stops at once, says that the cluster was made and refuses its login, and says how to check it. The exit code is 5, since the command has not seen the shards serve.

**The test.** `a_restore_whose_users_shut_it_out_says_so_at_once`.

**The cost.** None.
