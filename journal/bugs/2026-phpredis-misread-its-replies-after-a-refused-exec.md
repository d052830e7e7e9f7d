# phpredis misread its replies after a refused `EXEC`

2027-01-09

Found during the work on [phpredis's transactions](2025-phpredis-began-no-transaction-after-a-handover.md).

- **How it showed.** The lead moved between a queued command and `EXEC`, which threw. The next `get` returned `false` for a key that existed, and every later call threw.
- **Cause.** phpredis sends `DISCARD` after any error of `EXEC`. It reads one byte of `ERR DISCARD without MULTI`, and takes the rest for its next reply. A node spared it that error only after an abort for a lost watch.
- **Fix.** One `DISCARD` succeeds after any `EXEC` that failed at its shard, was forwarded, or waited for durability. phpredis then connects again.
- **Test.** `phpredis_keeps_its_replies_in_step_after_a_refused_exec`
- **Cost.** Redis gives an error for that `DISCARD`.
