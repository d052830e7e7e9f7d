# A Python scope missed a failed write in a transaction

2027-01-09

Found by independent testing of our clients. A sync succeeded although a write that it had waited for had got `WRONGTYPE` inside a transaction.

## The cause

The scope looked at the transaction's outcome, and not at those of its calls. It also never heard of a transaction that was rejected before it was sent. A Rust scope likewise forgot a script that had no key.

## The fix

Each of these now counts as a failed write.

`a_sync_fails_with_a_write_of_a_transaction_that_it_waits_for` in `pipelines.py`, and `a_write_that_could_not_be_sent_fails_syncs_until_its_caller_has_seen_that`, show it.

## What it costs

Nothing.
