# A start took gigabytes

2027-01-10

**Found by** independent testing at the limits, on 0.1.0. It was still in 0.2.0.

**How it showed.** After 30,000 `HSET`s of five fields to a hash of 3 MB, each start passed 1 GiB with a `max_memory` of 512 MiB. Every replica has that log, so under a limit on memory none came back.

**The cause.** A change of over four elements builds a new version of its collection, and the old one keeps about 14 kB for each element. A call that applied entries kept every old version until it returned, for the garbage thread.
A start applies 4 MiB of entries in one call, and that garbage then waited until every shard was loaded. A follower's slice could keep 100 MB.

**The fix** is in the store, so it covers a start, a follower, a split, an export, a recovery and a standby.

| Old value | When it is freed |
|---|---|
| A version that has only what its edits copied, up to 64 KiB for each | At once. That takes no longer than the copying. |
| Any other, if the caller's work has no limit | At once, since nobody waits for that thread |
| Any other, in a slice | On the garbage thread. Its bytes are charged to the slice, which ends after 16 MiB and one entry. |

We first thought of freeing every value under 1 MiB at once. But one `DEL` of a thousand such hashes is cheap for its leader, and would hold a follower's thread for longer than a lease.
Editing in place whenever no undo is needed would also save the copying. It was not built, since the replicas' encodings would then differ, and `COPY` needs the other two rules anyway.

**The figures** are each node's peak in MiB, with three nodes, 64 shards and a `max_memory` of 256 MiB, from one run each.

| Writes | Serving | A start |
|---|---|---|
| 300,000 `HSET`s of five fields, to eight hashes of 100,000 | 77 to 108 | 97 to 98 |
| 1,500 of 500 fields, to a hash of a million, with one follower paused | 81 to 113 | 89 to 97 |
| 1,500 times a `COPY` of a hash, and an `HSET` of 200 fields to the copy | 52 to 59 | 58 to 59 |
| A stream of 100,000 entries that is trimmed 130,000 times | 46 to 68 | 78 to 79 |
| Plain puts that keep the keys' share nearly full | 190 to 211 | 195 to 215 |

**The tests** are in `overload/old_versions.rs`, whose starts took 388 to 1,026 MiB before, and the last two of the store's `work.rs`.

**The cost.** A follower frees small old versions on its own thread. Plain puts are not affected.

**A standby** applies each relayed batch whole, so no slice ends it. A second tester took its nodes to 539 MiB of 256, with 3,000 changed copies of one hash during a cut of the link. Past 16 MiB, such a batch now frees each old value at once.
The test is `a_batch_of_many_copies_leaves_no_more_garbage_than_a_slice_of_entries`.
