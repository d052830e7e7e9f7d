# A mark through a fixed key covered one half

2027-01-09

Found by a review of splits, and shown by independent testing. A program kept one key for each shard. After a split, its mark and sync through that key succeeded over a lost put in the other half.

## The cause

A new mark covered only its key's present shard, and so did a sync without a receipt.

## The fix

Both cover every shard that has come from the same first shard ([the design](../1100-a-receipt-is-a-place.md)). `ED.MARK key SHARD` covers one shard.

`a_key_that_stood_for_a_shard_still_stands_for_both_halves`, `no_charge_lacks_its_trip` and the simulator's `split-syncs` show it.

## What it costs

Such a sync takes a census, needs every relative to have a leader, and reports a cut in any of them. The first mark after a relative's change of leader waits for a census, for at most 150 ms.

`ED.SCAN key` and `ED.FEED key` still cover one shard. A program that visits every shard sends the same commands as one that has a fixed key, and would get each key many times.
