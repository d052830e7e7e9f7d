# What a call costs the client and the node

2027-01-08

All figures are from four cores of a machine whose other cores were busy, against the null server unless stated. Old and new took turns. Runs lasted 1 to 4 s.

## Work for each shard

With 2,048 shards the benchmark sent 104 ms late, and the Rust client's timers showed in its profile. Three things grew with the number of shards:

| What | Now |
|---|---|
| Each tick walked every shard five times, and each fast retry once | They visit the shards that have calls, and the queues that were refused |
| A shard's first sync searched for a key of that shard: 4 million hashes for 2,048 shards (by arithmetic) | One search finds all, in about 17,000 |
| While any call was refused, the client fetched every shard's row from two nodes each second | It asks for the shards in doubt. A whole list waits 15 ms for each shard: 1 s for 64, and 31 s for 2,048 |

At Kestrel's load on 2,048 shards and nine nodes, the p99 of lateness went from 1.61, 1.79 and 1.58 ms to 0.60, 0.55 and 0.75. The three were not timed apart, nor apart from the next section's changes.
A client that has been stuck for a second still fetches whole lists from three seeds each second.

## Work for each call

A shard's unsent calls were in a B-tree, and are now in a ring. The deadline and the round trip are now worked out once for each packet. In batches of 256 puts and 256 gets, on one core with glibc's allocator:

| | Thousands of calls a second | CPU for a call, ns |
|---|---|---|
| Before | 1,282, 1,378, 1,415 | 776, 716, 705 |
| After | 1,712, 1,670, 1,588 | 569, 582, 590 |

So a million puts and a million gets take 1.2 cores. The profile is flat: copying 10%, allocating 11%, the channel to the caller 6%. Going much lower would take an interface without a future for each call.

`edkv bench` also makes, times and checks each request, on 4,000,000 keys. One generator on its own core now keeps up with a third of that load (put p99 1.1 ms, against 475 ms before; one run each).
Three generators that shared four cores with the null server fell about a second behind, before and after.

## Packets

[A later page](1050-where-a-slow-put-spends-its-time.md) shortens the wait, and has all links share one pace.

At Kestrel's load each connection carries 25,000 calls a second, under three to a packet. To put more in, a link must wait. tokio's timers round up to a millisecond, and a `timerfd` would tie the client to Linux.
So only a busy link waits, and its next call ends the wait. One generator, with a quarter of Kestrel's load, and servers that did not spin:

| `batch_time`, µs | The servers' cores | Put p99, ms |
|---|---|---|
| 0 | 0.61, 0.60, 0.56 | 0.45, 0.40, 0.49 |
| 150 | 0.59, 0.58, 0.62 | 0.35, 0.47, 0.39 |
| **250** | 0.40, 0.46, 0.45 | 0.57, 0.58, 0.63 |
| 450 | 0.38, 0.30, 0.31 | 3.49, 0.80, 0.80 |

We chose 250, since 450 leaves a node only 0.2 ms of the budget. We had guessed that it would save over half. On edkv itself the gain was lost in the noise: 1.45, 1.72 and 1.55 cores without it, and 1.61, 1.46 and 1.50 with it.
Two of those six runs, one of each, had a sync p99 near 100 ms, which was not traced.

Callers that wait for their answers make no next call. After a wait that ran over, the link therefore holds nothing for 200 times the excess. By design that costs such callers half a percent. They lost about 3%, and at worst 13%:

| Tasks in a closed loop, thousands of puts a second | 0 | 250 |
|---|---|---|
| 4 | 164, 148, 147 | 156, 138, 144 |
| 16 | 449, 387, 388 | 423, 379, 376 |
| 64 | 938, 774, 906 | 812, 750, 941 |
| 256 | 1,212, 1,048, 1,049 | 1,176, 1,173, 1,001 |

A lone caller is never held. Its rate varied from 11,000 to 29,000 a second, with either setting.
