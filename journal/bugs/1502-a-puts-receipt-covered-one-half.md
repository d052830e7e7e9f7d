# A put's receipt covered one half

2027-01-09

**Found by** a review of [the fix for marks](1103-a-fixed-key-covered-one-half.md).

**How it showed.** A program kept one key for each shard. After a split, its sync succeeded over a lost put in the other half, if it began from the receipt of `ED.SET`, a mark in a `MULTI`, or a mark through an old name of the feed.

**Cause.** Those receipts covered only their own shard.

**Fix.** They [cover the family](../1500-what-a-key-stands-for.md#a-commands-receipt), as does the receipt in the `LOST` of a `DURABLE` command.

**Tests.** `a_puts_receipt_through_a_fixed_key_covers_both_halves`, `a_mark_in_a_transaction_covers_both_halves` and `a_mark_through_the_name_of_another_stream_covers_both_halves`.

**Cost.** On a node that has a split shard, such a command of a Redis library takes its lock once or twice more. Its sync takes a census, and a node of `8d601802` rejects the receipt.
