# A mark beside a script or an `ED.GET` missed a library's prefix

2027-01-09

Found by a review of [the fix for marks inside `MULTI`](2223-a-mark-inside-multi-missed-a-prefix.md).

- **How it showed.** A connection that named ioredis took its mark in a transaction, beside an `EVAL` without keys. A put of the prefixed key was lost on another shard, and the sync succeeded.
- **Cause.** Any script or data command passed for proof that the mark's key was whole. But a library adds no prefix to an `ED.` command, and a command without keys shows nothing.
- **Fix.** Only a plain command or a script that names a key is such proof. Any other transaction's marks cover as much as a mark outside `MULTI`.
- **Cost.** Such a transaction waits for a count of every shard's cuts where a plain mark would, even if it has an `ED.SET`. Its sync then fails if any other shard is down or has been cut. `ED.MARK key SHARD` avoids that.
- **Tests.** `a_mark_inside_multi_covers_every_shard_unless_a_plain_command_shares_its_slot` and `a_mark_of_every_shard_comes_after_its_transaction_s_put`
