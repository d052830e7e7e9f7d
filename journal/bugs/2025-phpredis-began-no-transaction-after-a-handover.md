# phpredis began no transaction after a handover

2027-01-09

Found by [independent testing of stock libraries](1536-two-libraries-transactions-stay-broken-after-a-handover.md). `8d601802` has this bug.

- **How it showed.** After a clean handover, one transaction threw, and the object began no other.
- **Cause.** After `MOVED` to a queued command, phpredis stays in its `MULTI` mode.
- **Fix.** The transaction is [forwarded](../2020-forwarding-transactions.md). phpredis gives no name, so that holds for any such client whose `MULTI` arrives by itself. The recipe shows itself by `UNWATCH`, and is redirected as before.
- **Test.** `phpredis_s_transactions_go_on_after_a_handover` now passes.
- **Cost.** Such a client's transactions take one more round trip, until a plain command is redirected. If the node cannot forward, the first of them gets its `MOVED` at `EXEC`.

[Behind a refusal](../2020-forwarding-transactions.md#phpredis-stops), the bug is left.
