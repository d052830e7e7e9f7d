# Turns at the memory went unused

2027-01-10

**Found by** the second reading of [3005](3005-busy-shards-took-all-the-memory-for-windows.md), which lists four ways in which large writes still waited. Each has now been reproduced. Nothing was lost.

**The cause.** A starved shard's turn was a place in the queue for the link, which other rules create and end. And the shard's starvation was judged by the size of requests, and by an empty window.

**The fix.** The node has [one turn](../../crates/edkv-core/src/flow/starvation.rs), apart from that queue.

| Before | Now |
|---|---|
| Each shard rested for two leases. Three starved shards left a fourth 80 of its 600 tries | The node rests for twice as long as the turn took, so the others have two thirds of the time. The shard that has starved longest goes first |
| A turn that lapsed woke nobody | Its shard is polled at that time, and wakes the others. So does a leader that steps down |
| Only a large request ended a turn, and any large write ended a starvation | Both end with an entry that is larger than any room in which the shard was refused |
| Only a shard with an empty window starved | So does any that has some of its part left |

A queue of starved shards, served in order, was not built. The node cannot know that a client has given up, and each such turn would keep the others out for a lease.

**The tests** are `tests/replica/starvation.rs`. Five of its six failed before, and the sixth shows that a shard which is only busy takes no turn.

**The cost.** Each write reads one more field of its shard's throttle, which is prefetched. That was not measured.
A write that copies much and logs little, such as `COPY`, may not end its turn, which then lasts for its lease.
