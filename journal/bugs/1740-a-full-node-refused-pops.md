# A full node refused every pop from a sorted set of 17,476 members

2027-01-09

**Found by** independent testing of a recorded load.

**How it showed.** `ZPOPMIN` and `ZREM` got `OOM` for as long as the node was full. So did `ZCARD`, if a member had expired.

**Cause.** The estimate of an allocation added an eighth below 1 MiB, and a twelfth from there. An index that shrank past 1 MiB thus seemed to grow by 43 kB.
The same step was in a hash's index of expiries, and in a list's element that was replaced by a slightly smaller one.

**Fix.** The estimate never falls as the size rises. And a change that stores no value counts as no growth, whatever any type's estimate says.

**Tests.** `the_memory_limit_lets_a_collection_of_any_size_be_drained`, for five types, and its two neighbours for reads and large elements. All three fail without the fix.

**Cost.** An allocation of 683 KiB to 1 MiB counts as up to 4% less than before.
