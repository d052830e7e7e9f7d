# A split of a restored shard failed syncs

2027-01-09

Found by independent testing of [marks that cover a family](../1100-a-receipt-is-a-place.md), before their release. After a restore or a recovery, each split made every sync from an earlier mark of the family give `LOST`, with no fault.

## The cause

A restore and a recovery both count as cuts. A child inherited those with its parent's table of epochs, and counted them again. So the family's sum rose at each birth.

## The fix

A child counts only what has happened since its birth.

`a_split_of_a_restored_shard_fails_no_sync` and `no_receipt_outlasts_the_recovery_of_a_shard_that_it_covers` show it.

## What it costs

Nothing.
