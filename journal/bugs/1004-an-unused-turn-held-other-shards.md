# An unused turn held other shards

2027-01-08

While memory is short, [one shard writes a large value at a time](880-large-writes-passed-max-memory.md). That was done by letting only the first shard in the queue write. So a client that was between two tries, or had given up, held every other shard for up to two leases.

A place now says whether its write is running. While none is, any shard may use the first half of the budget, as when memory is ample. The second half is still kept for the first in the queue, but for one lease. The bound on memory is the same. Nothing was timed.

The tests are `a_client_that_gives_up_holds_no_other_shard_while_memory_is_short` and `while_memory_is_short_other_shards_write_between_the_tries_of_the_first`.
