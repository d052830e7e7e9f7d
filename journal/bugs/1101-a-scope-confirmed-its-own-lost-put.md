# A scope confirmed its own lost put

2027-01-09

Found by independent testing of our clients. After a split, a scope's put was lost in a crash. The scope adopted the receipt of another service's sync, and its own sync then succeeded, in Rust and in Python.

## The cause

A sync across a split returned the split's place, with the number of cuts to skip added to the index. A scope syncs from its receipt of the lowest epoch. The adopted receipt looked oldest, and skipped the cut that had erased the put.

The same receipt misled a copy that compares a sync's index with the feed's ids, and a replica read that was given it.

## The fix

A receipt is now a true place, and holds its family and count in its history ([the design](../1100-a-receipt-is-a-place.md)). A scope syncs each history of a shard by itself, and fails if the sync does not reach its latest receipt. A replica read goes to the leader if it was given a receipt of another history.

`a_scope_reports_its_lost_put_although_it_adopts_a_receipt_from_past_the_cut`, `a_syncs_receipt_is_a_place_after_all_that_was_read_and_a_forged_one_is_rejected`, `a_replica_read_after_a_sync_shows_what_that_has_covered_in_the_other_half`, and two scenarios for both clients show it.

## What it costs

A scope sends one sync for each history of a shard. A stored receipt of the old form reports its cuts once more.
