# A cursor could fit another leader

2027-01-05

Found by the author of [the list of promises](../testing/promises/PROMISES.md), among the limits that the documents admitted.

## How it showed

By reading: the guide admitted it. Each replica scans in the order of its own hash, and a cursor held 20 bits of a hash of the seed. One new leader in a million had the same bits,
went on from the old position in another order, and skipped keys.

## The fix

The bits are now the sum of the shard's history and epoch. An epoch has one leader, so two leaders of one history differ unless 2^20 epochs lie between them.

## The test

`a_cursor_names_its_epoch_and_so_fits_no_other_leader`.

## What it costs

A scan also restarts, and repeats keys, when the same node is elected again. A cursor that is kept through a recovery or a restore is still told apart only by chance.

## What stays open

A scan over all nodes can still miss a shard, if the lead moves to a node that the library has finished with, or does not know as a master. The old leader gets `SCAN 0`, exactly as
it would from a scan that began after the move, so no reply is right for both and complete. We weighed two ways round that:

- Every node could scan every shard. `KEYS` and `DBSIZE` would then count each key once for each master.
- A node could refuse the first scan of each connection that is older than its last handover. That fails good scans after every restart, and misses any library that dials late.

`a_scan_of_the_masters_finds_every_key_or_fails` shows it, and is expected to fail. `ED.SCAN` has no such gap.
