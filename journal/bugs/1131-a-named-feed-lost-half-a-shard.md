# A feed of named shards lost half a shard, or never followed one

2027-01-09

Found by independent testing of a billing service during splits.

**How it showed.** A consumer of shard 0 that was too far behind at a split got a snapshot of the lower half and no error, and missed 99 of 198 fares. A consumer that named a shard and its grandchild never heard of the grandchild, and missed 75 of 400.
Reading showed the same silence after a restore into more shards, after a split and a recovery, and after a `reread` in a stream that a split had ended.

**Cause.** A claim knew only the present slots of its shard's number, and not those of its stream. Crossing a split also overwrote the ranges that waited with the claim.

**Fix.** [Each claim learns its stream's slots](../1130-which-slots-a-stream-covers.md). A reader crosses every split with a `Split` event, however far behind it is, and looks after the waiting ranges again. Where the slots cannot be known, the feed gives an error before the snapshot.

**Test.** `a_feed_of_named_shards_is_told_of_a_split_however_far_behind_it_is`, `a_feed_follows_a_named_shard_whose_parent_it_does_not_name` and `a_feed_of_named_shards_is_told_that_a_restore_may_have_moved_its_keys`. `pythons_feeds_cover_their_slots_after_splits_restores_and_recoveries` makes the same checks of both Python clients.

**Cost.** One more request for each named shard when a feed opens. A consumer of some shards that restarts across a recovery gets one error, even if no slot has moved.
