# What got faster, and what slower

2027-01-05

The figures are in [the page of earlier figures](113-earlier-figures.md#the-figures-of-bae0dd9). They compare `bae0dd9` with `0699a59`, three runs each, in turn.

## The problem

One flow control, one scaler for threads, one event loop on one core, a bound on memory and a cache of freed blocks all landed together. We wanted to know what they cost, and whether to keep each.

## Better

- Beside a flood, a quiet client's sync p99 fell from over 400 ms to between 16 and 35, and its put p99 to under 5.
- Under `redis-benchmark -P 32` on one-core nodes, p99 fell from 45-55 ms to 15-20, which is under Valkey's.
- At Kestrel's load, resident memory through our client fell by a quarter. A crash stops a shard for 42 ms, where it took 74 to 156.

## Worse

| What | Before | After | The likely cause. None was isolated by a run of its own |
|---|---|---|---|
| Cores at Kestrel's load, our client | 5.8, 6.4, 5.2 | 8.4, 8.4, 5.5 | A second client thread that polls. The first thread's load is near 75%, and the one scaler reacts to 30 ms of it |
| Cores on plain connections | 11.1-11.2 | 11.5-13.2 | The same |
| Put p99 at 1,000,000 a second | 651, 2.5, 0.65 | 3.0, 2.8, 4.6 | Unknown. Three earlier runs gave 1.1-1.5 against 545, 0.86 and 0.61, with sync p99 of 14-16 against 449, 24 and 21 |
| `redis-benchmark` on one core, no pipelining | 114,000-141,000 | 100,000-109,000 | Clients now share their thread with replication, so each waits for its slices |
| The same with `-P 32` | 456,000-551,000 | 421,000-515,000 | The same. Before, clients also ran ahead of the followers |
| The rate carried in a flood | All that the cores could | About 60% of that | [The short queue](091-a-limit-must-carry-the-usual-load.md) |
| 400,000 puts a second on one-core nodes | Put p99 of 2.6 to 280 ms, on another machine | 379 ms, and two runs with misses | The load is above that 60%, so it is throttled as a flood |
| A wiped follower is ready | 0.4-0.5 s | 0.6-0.8 s | Snapshots are paced |

## The decision

We kept all of them. The number that matters, at Kestrel's load, is unchanged, and billing no longer waits behind a flood. The price is paid between 60% and 100% of a node's best rate. A cluster should be sized
below that range anyway, but **that range used to work, with long queues, and now its writers are throttled**. The extra polling threads cost money and no latency: `--linger 0s` turns polling off.

Making each core carry 2.5 times what Valkey's does is far off. We reached 1.5 to 1.8 times with pipelining, as before, and parity without. The designs that were to get there each saved 0 to 7%
([bytes written once](085-bytes-that-are-written-once.md) and the pages beside it), but for [the cache of freed blocks](086-caching-freed-blocks.md), which saved 20%. Without pipelining, a put's cost is mostly the kernel's, for edkv and Valkey alike.

## Other numbers, tried afterwards

Three runs of 4 s each, after a warm-up of 2 s, on the same kind of machine. None was kept.

| Change | Measured | With it | Without |
|---|---|---|---|
| A limit begins at a queue of 20 ms, and not 8 | Put p99 at 400,000 a second, one core | 1,794, 13, 38 | Misses in all three |
| That, and a target of 6 ms | The same | Misses, 12, 173 | |
| The same two | Sync p99 beside a flood of 1,000,000 | 92, 46, 98 | 26, 29, 35 |
| The scaler's memory is 120 ms, and not 30 | Cores at Kestrel's load | 8.3, 6.8, 7.3 | 8.6, 8.6, 8.6 |
| Replication gets a quarter of the clients' time in each slice | `redis-benchmark -P 32`, thousands a second | 454, 454, 312 | 384, 399, 434 |

The first and the fourth look like gains, but we had not measured what they cost in a flood's onset or in surges. **The sync p99 of 26 to 35 ms beside that flood misses the target**, and is worse
than the 13 to 14 that `e9e8af7` gave beside a flood of 1,500,000, before [the target became adaptive](091-a-limit-must-carry-the-usual-load.md). The benchmark writes every key at full speed just before it begins, which raises the
usual rate, and may be the cause.

## What to try next

1. Limit the rate of writes, and not the bytes in flight. One blocked shard stops a whole connection, so a node idles for a fifth of the time in a flood.
2. Let the scaler add a thread only after some hundreds of milliseconds, unless the threads in use are full.
3. On one core, read peers before clients. Under `redis-benchmark`, followers fall behind the log and are sent snapshots.

## Wrong guesses

- We thought that keeping a briefly needed thread only briefly would bring the cores back to 5. It did so in one run of three.
- We expected the cheaper put to show in `redis-benchmark`'s rate. It did not.
