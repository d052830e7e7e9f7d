# A `WATCH` erased an unread abort

2027-01-09

Found by independent testing of stock libraries.

- **How it showed.** Two callers shared a connection of ioredis. One's `EXEC` was aborted, the other's `WATCH` followed, and the connection broke. ioredis sent both again, and overwrote the rival's write.
- **Cause.** The leader took a connection's next `WATCH` for a sign that the nil had been read.
- **Fix.** The leader keeps each of a connection's aborts. At the limit of 1,024, it first forgets those that a `WATCH` has followed.
- **Cost.** A program that sends the very same transaction with and without a watch can fail once for each abort, even after a retry.
- **Test.** `an_unread_abort_outlasts_its_connection_s_next_watch`
