# Change feeds filled a node that had no keys

2027-01-05

## How it showed

Values were put and at once deleted, with the feed on. Puts got `OOM` or `DISKFULL` for good, though no key was left. A wiped follower was never rebuilt.

## The cause

There were three. A leader capped its feed by its own node's part, though a follower with more replicas had a smaller one. A feed exceeds its setting by up to one change,
and gave that up only when no byte was free, so a large put was refused for ever. And nothing limited feeds by the disk.

## The fix

Each replica reports its node's part, which now also depends on the disk's size, and the leader logs the smallest. A node also sums its feeds. While they exceed half of the
keys' share, or half of what its disk can now hold, each drops what exceeds its part. That is local, so a disk that another program fills costs no other replica its changes.

A hard limit at the part would be simpler, but one change larger than the part would then make every consumer stale, on a node with memory to spare.

A consumer first gets a second to read a large change. That second used to be the feed's, and not the change's: a change that came at its end was dropped at once, and a consumer that
was keeping up got `STALE`. Now a shard drops only what it held when the second began.

## The tests

`a_node_with_no_keys_takes_a_large_put_whatever_its_feeds_hold` and `a_node_with_no_keys_takes_puts_although_its_feeds_are_set_larger_than_its_disk` fail without the fix.
`a_feed_keeps_no_more_than_a_follower_has_room_for` and `a_crowded_node_drops_a_large_change_once_a_consumer_has_had_time_to_read_it` cover the two rules in `edkv-core`.
`a_consumer_gets_its_time_for_each_large_change_on_a_crowded_node` fails if all changes share one second.

## The cost

A consumer can be made stale sooner: one small or crowded member shortens the whole shard's feed. While consumers read every shard, a burst of large changes can still give `OOM` for up to two seconds.
Reports between replicas have one more field. No speed was measured.

## What is left

A crowded follower drops changes that its leader keeps, so a handover to it can make a consumer stale. To log each drop would make the replicas agree, but then one crowded
follower would make that consumer stale with no handover. That is a known issue, shown by `a_handover_to_a_crowded_node_makes_no_consumer_stale`.
