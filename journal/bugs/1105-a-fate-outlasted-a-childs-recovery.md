# A fate outlasted a child's recovery

2027-01-09

Found by independent testing of our clients. After `edkv recover --empty` of a split's child, `ED.FATE` and `durably` confirmed a put from before the split whose key was gone.

## The cause

A receipt does not name its key. Our clients asked the parent, which answered from its own log.

## The fix

A `DURABLE` fate of a receipt from before a split takes a census of that split's family. If any member has another history, the answer is an error.

`no_receipt_outlasts_the_recovery_of_a_shard_that_it_covers` shows it.

## What it costs

Such a fate needs every part to have a leader. After the recovery of one part, it is an error for the other parts' keys too.
