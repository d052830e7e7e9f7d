# Recycling a follower's records

2027-01-04

At 1,000,000 puts a second the lanes took 5.8 cores, and 1.5 of those were in the allocator. A displaced record is old, so
freeing it misses the cache, and so does the block that the next entry gets. We had [called this the redesign](042-fetching-keys-side-by-side.md)
that capacity needed, and we expected to save a quarter of the lanes.

Two steps were built:

- **Spares** (`627b085`). A follower keeps the record that it has just displaced, and copies the next of that size into it.
- **Blocks** (`16f39d3`). The entries of one message share one allocation. With both, a follower hardly calls the allocator.

| 4,000,000 keys, single runs | Lanes, in cores | Resident, MiB |
|---|---|---|
| Before | 5.75 | 3,495 |
| Spares, and spinning for locks | 6.02 | 3,669 |
| And blocks | 5.55 | 3,600 |
| On another machine, with five lanes a node: neither | 7.46, 7.27 | 3,657, 3,771 |
| Both | 7.01, 6.98 | 3,972, 3,551 |

The host stole 3 to 4 cores in the first three, and 0.2 to 5 in the rest, so these show only that the gain is small: about 5%.
The allocator did fall in the profile, from 1.5 cores to 0.6, but the copy and the prefetch rose. The cost had been the first touch of
cold memory all along, whoever made it. That is not worth a new type in `ed-raft`, padded records and a second copy of
every large value. `23150d1` removed both.

What did raise capacity was [elsewhere](048-where-the-tail-came-from.md). Fewer misses would need smaller page tables, which
[huge pages](026-huge-pages.md) give, or followers that apply less often.

[A later design](086-caching-freed-blocks.md) did avoid most of these misses, by prefetching the blocks.
