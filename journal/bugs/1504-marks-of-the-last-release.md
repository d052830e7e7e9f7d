# Marks beside the last release

2027-01-09

**Found by** a review of upgrades.

**How it showed.** A mark covered one half if the client was of `8d601802`, or the other half's leader was. Such a client also heard of one cut at every second sync.

**Cause.** The client was given no number of cuts, and the leader was taken to have had none.

**Fix.** The client gets the family [in the index](../1500-what-a-key-stands-for.md#clients-of-8d601802). The leader is asked again, from the place of a split. If it still cannot count, the sync fails.

**Tests.** `a_mark_of_a_client_that_knows_no_families_covers_both_halves`, `a_client_that_knows_no_families_hears_of_a_cut_once` and `a_mark_covers_a_relative_whose_leader_cannot_count`. CI has no node of `8d601802`.

**Cost.** The index of such a mark cannot be compared with others. A sync that covers every shard gives `LOST` until the upgrade has ended.
