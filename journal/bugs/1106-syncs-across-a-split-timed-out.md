# Syncs across a split timed out

2027-01-09

Found by independent testing of splits. With one link down between the leaders of two halves, every sync from before the split timed out. With 256 shards and no fault, over 4,000 of 5,000 concurrent syncs did.

## The cause

Each sync sent its own letter to each other leader, and only straight to that leader.

## The fix

A node takes one census of a family at a time, and every sync that arrives meanwhile shares the next. If a leader is silent for 50 ms, its followers are asked in turn, and pass the question on. The letters' format is unchanged.

`a_sync_needs_no_link_between_the_leaders_of_the_halves` and `concurrent_syncs_share_their_letters_to_the_other_leaders` show it.

## What it costs

A sync may wait for the census that is under way before its own begins.
