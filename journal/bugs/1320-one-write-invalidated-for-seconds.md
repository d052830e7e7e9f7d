# One write invalidated caches for seconds

2027-01-09

Found by independent testing of limits.

## How it showed

An `MSET` of 5,000 keys beside 9,000 `BCAST` clients held its shard for 3 s. The shard changed leader, and other clients' acknowledged puts were lost. The node took 790 MiB of 512.

## The cause

Each key was posted to each client under the shard's lock, and nothing counted those 45 million posts. Each inbox could hold 1 MiB that was charged to nobody.

## The fix

To invalidate too much is always safe. A write that has taken 131,072 posts and lookups invalidates every key of the shard's readers and of the `BCAST` clients, at one post for each. Readers without `BCAST` count too.
All waiting lists, redirected ones included, share 1/64 of `max_memory`. A list that finds no room becomes an invalidation of every key.
Refusing the write was the other option, but readers could then stop a writer.

## The tests

`a_write_that_would_take_long_to_invalidate_drops_every_cached_key` and `lists_share_their_pool_and_give_back_what_they_took`.

## The cost

Such a write empties the caches of clients that it does not concern.
