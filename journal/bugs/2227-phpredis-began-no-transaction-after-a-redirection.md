# phpredis began no transaction after a redirection

2027-01-09

Found by independent testing of stock libraries.

- **How it showed.** After a handover, a plain command got `MOVED`. A transaction on another slot of that shard then failed, and so did every later `multi` of the object.
- **Cause.** No transaction may be forwarded behind a refusal. So it got `MOVED` while it was queued, which phpredis never gets over.
- **Fix.** The refusal is put off until `EXEC`. phpredis then connects again, and its next transaction is forwarded.
- **Cost.** One transaction still fails, with nothing applied. A client that names no library and awaits the reply to `MULTI` gets its `MOVED` at `EXEC`.
- **Test.** `phpredis_s_transactions_go_on_after_a_redirection`

## What is left

A connection that sends `UNWATCH` before its first `MULTI` has the same bytes as the recipe's, which follows `MOVED` only while it queues. To put the refusal off for both would fail every transaction of the recipe that goes to a wrong node.
`phpredis_s_transactions_go_on_after_unwatch_and_a_handover` is expected to fail.
