# A tiny node counted its own code against its keys

2027-01-10

**What showed.** `at_the_memory_limit_only_writes_that_would_grow_the_data_are_refused` failed in 5 of 105 runs on busy cores. A node with a `max_memory` of 8 MiB took only 40 to 58 values, of the 64 or more that fit.

**The cause.** What a process holds beyond its heap is taken from the keys' share, once the process is larger than the heap's limit. Here that limit is 40.5 MiB. A test build holds 34 to 36 at its start, most of it code, and about 42 when full.
So if the memory thread looked before the keys were all in, their share fell from 4.5 MiB to nothing. A slow writer showed that in the node's status, at 42,560 kB.

**The fix.** Nothing is taken from the keys of a process below 52 MiB. Its bound is at least 68. That changes nothing for a `max_memory` of 29 MiB or more.

**Not chosen.** Leaving the code out of the count at every size would let larger nodes grow by as much, and [one of their tests has no room for that](../3322-looking-for-tests-that-fail-by-chance.md).

**The tests** are that one, unchanged, and `the_program_itself_takes_nothing_from_the_keys_of_a_tiny_node`.
