# An import made Redis evict keys

2027-01-10.

**Found by** independent testing of [the fix for mixed versions](3642-a-standby-showed-keys-that-redis-never-had.md), which caused it. A Redis with `maxmemory 64mb` and a stream of 7 MB evicted 43% of its keys, and the import copied the deletes.
A Redis that limits output buffers to 8 MB closed the import's connection in every round, and could not be cut over.

**Cause.** A round read any key of up to 64 MiB with one command. Redis holds the whole reply, and counts it towards both limits. The stream's reply had 47 MB, since Redis stores the names of fields once for many entries.

**Fix.** One command reads a collection only if its reply would have at most 1 MiB. The estimate adds the key's exact memory to its count of elements, times their framing or the size of a stream's last entry. At most 4 MiB of such replies are in flight.
Every other collection is read in steps, and dropped if it has changed meanwhile. The import names such a key in a warning, in the line that says "Following", and in its lag.

**Cost.** A collection of over 8 KiB takes two more commands, and a stream three. A larger key than 1 MiB that is never at rest for one read stays old or missing until the cut-over, which is a known issue.
The cut-over's estimate of its time includes reading such a key, but not writing it. It may therefore stop the writers for all of `--timeout`, and then fail.

**The test** is `following_asks_redis_for_no_large_reply`. The test of busy keys had required fresh copies of a list of 1.8 MB that changes before every command. It now requires that the list is named, never mixed, and copied by the cut-over.

**A third tester** found two keys that still passed for small: a list that Redis had compressed, and a stream whose last entry was short. The estimate now also looks at a list's middle element, and a stream's first entry. It stays an estimate, and a known issue says so.
The test is `a_compressed_list_and_a_stream_with_a_short_end_are_not_taken_for_small`. That tester also judged the changed `a_standby_keeps_up_with_busy_keys…` looser: its large list may now be missing until the cut-over.
