# Aborts that had been read failed unwatched transactions

2027-01-09

Found by a review of [the last change to aborts](2063-a-watch-erased-an-unread-abort.md). No release had this bug.

- **How it showed.** Twelve workers of redis-py counted under `WATCH`, and tried again after each nil. A later `MULTI`, `INCR` and `EXEC` with no watch then failed twelve times in a row. With `8d601802` it never did.
- **Cause.** The leader kept every abort, even one that its client had read, and repeated each of them to the same connection.
- **Fix.** The leader forgets an abort when its connection's next `WATCH` has been answered, and `MULTI` or `UNWATCH` arrives afterwards. Replies come in order, so that client has read the nil.
  And a connection fails only once for all earlier aborts of [the same commands](2229-another-transaction-hid-an-unread-abort.md).
- **Cost.** A caller that does not await its `WATCH` can pass for one that does. It must share a connection with the aborted caller, and that connection must then break with the nil unread.
- **What is left.** A client that gives up at a nil shows nothing. The very same commands with no watch then fail once.
- **Tests.** `an_abort_that_its_client_has_read_fails_nobody` and `a_connection_fails_only_once_for_many_aborts_that_may_be_unread`.
