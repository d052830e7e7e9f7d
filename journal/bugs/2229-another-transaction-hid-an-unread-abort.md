# Another transaction hid an unread abort

2027-01-09

Found by independent testing of [a fix](2220-read-aborts-failed-unwatched-transactions.md), which had caused it. No release had this bug.

- **How it showed.** ioredis lost a nil with its connection. Another caller ran a transaction in that slot. ioredis then sent the aborted one again, and it overwrote the rival's write.
- **Cause.** A wrong guess: that a library sends an unanswered transaction first. So whatever had settled the slot spared the connection every earlier abort.
- **Fix.** Only a repeated abort spares a connection, and only the earlier aborts of the same commands.
- **Cost.** A connection remembers one such transaction. One that alternates between two can fail once for each unread abort.
- **Test.** `an_unread_abort_outlasts_another_transaction_of_the_new_connection`
