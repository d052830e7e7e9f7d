# Connections kept their share beside fragmentation

2027-01-10

**What showed.** `the_largest_values_and_a_slow_follower` failed in one of 27 runs on busy cores: the leader held 258 MiB of its 256. [An earlier fix](1890-a-large-write-found-no-room-for-its-copies.md) had left 13 MiB of slack, and the test build's mapped code has since grown by 7.

**The cause.** The program and fragmentation took 38 MiB, where their share is 24. The excess is taken from the keys' share, but the keys were stored already. Connections still had their whole 32 MiB, and an overdraft of 16 while evicted ones close.

**The fix.** Connections give up to a quarter of their share for fragmentation that the keys cannot make way for. Their overdraft is half of what is left. A node of 192 MiB or less does not change.

| Six runs at once | Runs | The leader's peak, MiB |
|---|---|---|
| Before | 12 | 241 to 244 |
| Before, on busier cores | 27 | Mostly 242 to 249. One had 252, and one 258 |
| After | 24 | 238 to 242 in 21 runs. The others had 245, 245 and 248 |

So the usual peak is 4 MiB lower, and the most that connections can hold is 12 lower. These runs are too few to show that the rare peak is gone.

**The cost.** A node that is both full and fragmented closes greedy connections sooner, and admits up to a quarter fewer.

**The tests** are that one, unchanged, and `connections_make_way_for_fragmentation_only_if_the_keys_cannot`.
