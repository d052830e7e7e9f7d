# A write before a transaction was applied twice

2027-01-09

Found by independent testing of stock libraries. No release had this bug.

- **How it showed.** After a clean handover, redis-rs's pipeline of `INCR a`, `MULTI`, `INCR b` and `EXEC` counted `a` twice. ioredis applied the first write, and failed the rest.
- **Cause.** The write was forwarded, and the transaction was redirected. Nor did a transaction tie its connection, so a write behind one was redirected too.
- **Fix.** [Transactions are forwarded, and tie their connection](../2020-forwarding-transactions.md). That page has the costs.
- **Tests.** `a_transaction_is_forwarded_in_its_place_in_a_pipeline`, `a_write_behind_a_transaction_is_forwarded` and `a_transaction_that_cannot_be_forwarded_makes_redis_rs_repeat_no_write`
