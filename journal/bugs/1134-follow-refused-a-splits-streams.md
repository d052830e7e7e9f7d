# `ED.FOLLOW` refused the streams of a split

2027-01-09

Found by independent testing of splits.

**How it showed.** `SPLIT` named two streams, and `ED.FOLLOW` answered them with the final error "two of those streams are of one shard".

**Cause.** A connection filed its streams by shard, and the node's map has the child only once the meta group has listed it.

**Fix.** Streams are filed by shard and era, and each read looks the shard up again. An unlisted child's stream gets `TRYAGAIN`.

**Test.** `both_streams_of_a_split_can_be_followed_at_once`. It has two streams of one shard by naming the old stream too, which needs no race.

**Cost.** One look at the map for each read.
