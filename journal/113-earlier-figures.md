# Earlier figures

2027-01-05

This was [the performance page](../docs/operations/performance.md), which now has only the figures of the latest code. The text is unchanged, but for two headings. It comes from four commits:

| Section | Commit |
|---|---|
| The opening lines, and [the first tables](#the-figures-of-bae0dd9) | `bae0dd9`, beside `0699a59` |
| [Dispatch](#dispatch) | `f5d47946`, or just before, on an overloaded machine |
| [Gaps](#gaps) | `836008f`, on a shared machine |
| [Everything else](#the-figures-of-0a9bd3e) | `0a9bd3e` |

The scripts have changed since. `summary` now takes a section, and its rows differ.

At Kestrel's load, **put p99 is 0.4 ms and sync p99 is 10 to 12 ms** through our client, and on plain connections put p99 is 0.3. That takes cores that are really free.
On a virtual machine whose host is busy, [the same code does much worse](060-how-much-is-the-machine.md), and so does a server that only answers.

## The figures of bae0dd9

These are from `bae0dd9`, in turn with `0699a59`, on one 32-core AMD virtual machine. Each cell has three runs of 5 s, and the host was busy during the last of `bae0dd9`. No answer was wrong.
Times are in ms. [The journal](093-what-got-faster-and-slower.md) weighs what got worse.

    cargo xtask bench summary VALKEY-SERVER

| 32 cores | | `bae0dd9` | `0699a59` | Target |
|---|---|---|---|---|
| Kestrel's load, our client | Put p99 | 0.42, 0.41, 0.38 | 0.43, 0.37, 0.37 | 1 |
| | Sync p99 | 10.2, 11.6, 9.7 | 9.9, 9.9, 19.2 | 20 |
| | Cores | 8.4, 8.4, 5.5 | 5.8, 6.4, 5.2 | |
| | MiB | 549-558 | 704-858 | |
| The same on 768 plain connections | Put p99 | 0.36, 0.33, 0.29 | 0.33, 0.29, 0.27 | 0.5 |
| | Sync p99 | 11.0, 9.9, 9.7 | 10.8, 9.7, 9.9 | 20 |
| | Cores, where Valkey 9 took 12.4, 12.4, 10.4 | 13.2, 11.5, 12.1 | 11.2, 11.2, 11.1 | 0.6 of Valkey's: **missed** |
| 1,000,000 puts/s on 4,000,000 keys | Put p99 | 3.0, 2.8, 4.6 | 651, 2.5, 0.65 | 1: **missed** |
| | Sync p99 | 19, 23, 28 | 332, 25, 25 | 20: **missed** |
| | Cores | 19.2-19.3 | 17.7-18.6 | 6: **missed** |
| 2,000,000 puts/s | | Not carried | | **Missed** |

| Three nodes of one core, no added delay | | `bae0dd9` | `0699a59` | Valkey 9 | Target |
|---|---|---|---|---|---|
| `redis-benchmark -P 32` | Thousands of puts/s | 421, 470, 515 | 515, 456, 551 | 280, 285, 285 | 2.5 times Valkey: **1.5 to 1.8** |
| | p99 | 17, 15, 20 | 45, 55, 47 | 23, 27, 30 | No worse: met |
| With no pipelining | Thousands of puts/s | 100, 109, 104 | 126, 114, 141 | 100, 104, 109 | 1.5 times Valkey: **1.0** |
| 150,000 puts/s | Put p99 | 1.05, 1.85, 2.5 | | | 0.5: **missed** |
| 400,000 puts/s | | Not carried in time | | | **Missed** |

In a flood, a second client sends 1,000 puts and 3,000 syncs a second. Its targets are a put p99 of 5 ms and a sync p99 of 20, and 1 ms within a second of the flood's end.
No flood caused an election. At `0699a59` that client's p99s were [over 400 ms](078-one-flow-control.md).

| Flood offered | Carried, thousands a second | Quiet put p99 | Sync p99 | Put p99 just after |
|---|---|---|---|---|
| 3,000,000 a second, one core a node | 307, 250, 99 | 2.6, 2.4, 3.2 | 15.9, 15.7, **24** | 0.6, 0.5, 0.6 |
| The same, four cores a node | 1,140, 1,109, 1,042 | 3.2, 3.3, 4.7 | 17.3, **21, 22** | 0.5, 0.6, 0.5 |
| 600,000 on plain connections, one core | 102, 68, 70 | 2.9, 4.4, 3.5 | 17.3, **25, 22** | Not seen: the flood's backlog outlasted the run |

With a flood of 1,000,000 a second after a shorter warm-up, sync p99 was **26, 29 and 35**. A flood is carried at [about 60% of the best rate](091-a-limit-must-carry-the-usual-load.md), where the target is 90%, and at less on a slow core.

| At Kestrel's load, 400,000 keys | Longest gap | Target |
|---|---|---|
| A machine dies | 233, 232, 231 | 230: **just missed** |
| A process crashes | 42, 40, 42 | 60 |
| A handover | 15, 18, 15 | 10: **missed** |
| A machine dies and is repaired, with two nodes to a zone | 229, 226, 234. Other shards' put p99 meanwhile was 0.43, 0.50, 0.68 | A put p99 of 1 |

On [a hundred separate machines](020-on-separate-machines.md), a dead machine was repaired 66 s after its death. A zone that was cut off stopped its shards for 382 to 420 ms, and one that lost power for 258.

## Dispatch

100,000 drivers in one key, crowded as in a city's centre: see [the workload and its commands](../docs/operations/benchmark.md#dispatch). These runs had eight cores of a machine that
was **overloaded by other work**, so their tail latencies are mostly the machine's. No answer was wrong.

| | edkv | Valkey 9.1 | Target |
|---|---|---|---|
| 40,000 moves and 2,000 searches a second: put p50, in ms | 0.24 to 0.28 | Not carried | |
| Put p99, in four runs | 1.3, 1.8, 3.9, 4.9 | | 1: **not yet shown** |
| Search p99 | 1.3, 1.9, 4.0, 4.9 | | 1: **not yet shown** |
| For comparison, put p99 of strings at that rate on one shard (`--hot shard`) | 1.6, 3.3, 2.8 | | |
| Searches a second, flat out, within 5 km | 29,200 | 44 | Ten times: met |
| The same, while the drivers move | 25,900, 14,700 | 18 | |
| Within 200 m (`--radius 200`) | 28,300 | 900 | |

Valkey sorts every member in the area, so its rate follows the radius. In edkv, one key's searches share one shard's lock, and so one core.

## The figures of 0a9bd3e

Every figure from here on, but for [the gaps](#gaps), is from the older commit `0a9bd3e`, with default settings, on one otherwise idle 32-core virtual machine. That held the load, the nodes, and a relay that puts 4, 6 and 8 ms between
their zones. The load is 150,000 puts, as many gets and 3,000 get-then-sync charges a second, open-loop, with every answer checked ([how](../docs/operations/benchmark.md)). No answer was wrong.
Each row was run three times, in turn with the others, and a cell gives all three runs or their range. Cores and memory are those of all the servers together.

    cargo xtask bench compare BASELINE > compare.txt    # BASELINE is a release build of e036d1c
    cargo xtask bench targets > targets.txt
    testing/bench/scripts/table compare.txt

[`testing/bench/`](../testing/bench) has the scripts, and every figure of every run. Only its first run is left out, which pays for the first touch of memory.

## Against the baseline, the null server and Redis

The [baseline](028-the-baseline.md) is our first, untuned commit. The *null server* is a server that only answers. Runs are of 60 s, and the null server's of 20. No request was missed.
The machine grew quicker from round to round, so compare the first run of one row with the first of another.

| Through our client | Put p50, ms | p99 | p99.9 | Worst second's p99 | Sync p99 | Cores | MiB |
|---|---|---|---|---|---|---|---|
| **edkv** | 0.13-0.17 | **0.34, 0.30, 0.27** | 0.59-0.88 | 0.30-0.38 | **9.7, 8.8, 8.3** | 4.6-5.0 | 583-620 |
| The baseline | 0.21-0.33 | 1.47, 0.79, 0.48 | 1.7-4.2 | 0.63-2.4 | 9.9, 8.5, 7.7 | 8.3-8.9 | 562-567 |
| The null server | 0.10-0.14 | 0.28, 0.20, 0.18 | 1.3-2.8 | 0.19-0.30 | | 6.0 | |

    edkv bench --start --target edkv,null

| 768 plain connections | Put p50, ms | p99 | p99.9 | Worst second's p99 | Sync p99 | Cores | MiB |
|---|---|---|---|---|---|---|---|
| **edkv** | 0.09-0.11 | **0.25, 0.19, 0.17** | 0.24-0.72 | 0.22-0.44 | **9.9, 8.5, 8.4** | 10.7, 7.7, 7.5 | 504-532 |
| Redis Cluster, nine masters | 0.14-0.19 | 0.92, 0.74, 0.47 | 1.7-9.7 | 5.2-33 | 7.7, 7.3, 6.9 | 11.5, 10.4, 10.0 | 676-681 |
| The baseline | 0.13-0.16 | 1.60, 0.70, 0.73 | 2.3-3.4 | 1.1-2.9 | 9.4, 8.2, 8.3 | 11.1, 10.2, 10.1 | 522-552 |
| The null server | 0.08-0.09 | 0.17, 0.15, 0.15 | 0.17-0.23 | 0.15-0.21 | | 9.0 | |

    edkv bench --start --target edkv,null,redis --redis-masters 9 --driver plain --connections 768

Gets had the same p99 as puts. Redis's sync is `WAIT`, which waits for no disk. Our syncs are no quicker than the baseline's, and mostly a little slower, since entries now
[are sent in batches](029-when-to-send-and-flush.md). The null server [polls as edkv does](050-the-core-that-the-disk-interrupts.md), on more threads through our client.

## Capacity

4,000,000 keys and no gets, through our client, with one sync for every 50 puts.

| Puts a second | Put p50, ms | p99 | p99.9 | Sync p99 | Cores | Within 1 and 20 ms? |
|---|---|---|---|---|---|---|
| 750,000 | 0.10-0.12 | 0.17, 0.17, 0.25 | 0.23-0.41 | 9.5, 9.8, 11.3 | 10.6-13.1 | Yes |
| 1,000,000 | 0.10-0.13 | 0.18, 0.17, 0.49 | 0.25-1.5 | 11.3, 9.8, 19.3 | 11.6-17.3 | Yes, once narrowly |
| 1,500,000 | 0.11, 0.11, 49 | 1.2, 0.36, a miss | 3.3, 1.6, a miss | 14.7, 12.3, 485 | 16.4-17.9 | One run of three |

    edkv bench --start --keys 4000000 --gets 0 --warm-up 10s --duration 15s --puts 750000

Add `--generators 5` at 1,000,000, and `--generators 8` at 1,500,000. The last run at 1,500,000 missed 276,000 requests, and its generators fell behind too. None had an election. Beyond what
the nodes can carry, requests wait or are refused, [leaders stay](045-a-thread-that-keeps-leaders.md), and [followers still catch up](049-catching-up-in-an-overload.md).

## Latency against load

![Put and sync p99 against load](113-latency.svg)

One sweep of 4 s a point, made just after the third round of targets, which was the slowest. The figures are in [latency.csv](113-latency.csv). Redis has plain connections and the others our client, so its line is
not a like-for-like comparison: the tables above are.

    edkv bench sweep --start --target edkv,null --rates 37500,75000,150000,300000 --duration 4s --warm-up 2s
    edkv bench sweep --start --target redis --redis-masters 9 --driver plain --connections 768 \
        --rates 37500,75000,150000,300000 --duration 4s --warm-up 2s

## Every target

Add the flags and the length to `edkv bench --start`. Rows are through our client, and *plain* stands for `--driver plain --connections 768`. Some are shorter
than the 60 s that the targets ask for. Where a row with flags names the null server, that ran for 10 s, just after edkv.

| Target | Flags | Length | Measured | Met? |
|---|---|---|---|---|
| Put and get p99 under 1 ms | | 60 s | above | Yes |
| And within 1.3 times the null server | | 60 s | 1.23, 1.50, 1.48; plain 1.45, 1.27, 1.12 | **One run of three**; plain, two |
| p99.9 within twice the null server, and no second over 2 ms | | 60 s | above; plain's p99.9 was once 3.2 times the null server's | Yes; plain, two runs of three |
| The same with 5 replicas | `--replicas 5` | 60 s | p99 0.26-0.30, worst second 0.36-0.66, sync 8.9-9.9; 1.2-1.4 times the null server | Under 1 ms, but **not** always so near the null server |
| | and plain | 60 s | p99 0.18-0.24, worst second 0.33-1.2, sync 9.0-10.5; 0.9-1.2 times the null server | Yes, but for one run's p99.9 |
| The same in surges | `--surges` | 60 s | p99 0.26-0.40, worst second 0.36-0.54; 1.5-1.7 times the null server | Under 1 ms, but **not** so near the null server |
| | and plain | 60 s | p99 0.18-0.33, worst second 0.45, 1.1 and 4.3; 1.2-1.9 times the null server, and 2.3-8.9 times at p99.9 | Under 1 ms, but **not** the rest |
| Sync p99 within 3 ms of a majority's round trip, 6 ms at worst | | 60 s | 9.4, 8.6, 8.1; plain 9.7, 8.4, 8.3 (`sync_alone_p99_ms`) | Two runs of three |
| 5,000 syncs in 10 ms: p99 under 20 ms, and hardly more packets or flushes | `--burst 5000 --generators 8` | 10 s | 12.9-13.3 ms; 11,800-12,900 packets and 5,900-7,100 flushes a second, where runs with `--large 200` had 11,700-12,500 and 6,000-7,000 | Yes |
| A hot shard at 100,000 puts/s | `--hot shard --puts 100000` | 10 s | p99 0.40-0.44 | Yes |
| A hot key | `--hot key --puts 100000` | 10 s | 0.36-0.67 | Yes |
| 64 KB values among small ones | `--large 200` | 10 s | 0.27, 0.95, 0.43 | Yes, once narrowly |
| A follower rebuilt from nothing | `--event wipe` | 6 s | 0.42-0.45; ready in 0.3-0.4 s, and [since flow control](084-overload-in-the-simulator.md) in 0.6-0.8 | Yes |
| Puts under 1 ms during a backup | `--event backup` | 6 s | 0.29-0.55; done in 1.6-1.7 s | Yes |
| Or while shards move | `--event drain` | 24 s | 0.30-0.41; done in 11 s | Yes |
| With passwords and TLS | `--secure` | 6 s | 0.29-0.46, on 4.7-6.3 cores | |
| 1,500,000 puts/s on 4,000,000 keys | | 15 s | [above](#capacity) | **One run of three** |
| 0.6 of Redis's CPU | | 60 s | 0.44-0.46 through our client, which batches; 0.74-0.93 on the same plain connections | Plain: **no** |
| No more memory than Redis | | 60 s | 0.74-0.79 of it on plain connections, and 0.86-0.91 through our client | Yes |
| An idle node under 2% of a core | `--puts 0 --warm-up 13s` | 6 s | 1.6, 1.0 and 3.5%, with 64 replicas | Two runs of three |
| A handover, a crash or a machine's death | | | [below](#gaps) | |
| Serving within 400 ms of a cut | `--event cut` | 6 s | 114-136 ms, after the old leader has served out its lease of 180; about 180 requests missed | Yes |
| Ready within 5 s with 4,000,000 keys | `--keys 4000000 --event restart` | 6 s | 1.1-1.7 s, with the files in the page cache | Yes |
| Memory and disk level off, with no needless election | | 30 min | Not run on this commit | [On an earlier one](020-on-separate-machines.md#again-at-f801fcc) |

## Gaps

The longest time that any shard answered nobody, in ms, at Kestrel's load. These are from `836008f`, **on a shared machine**: the load and all three nodes had eight cores, and the other cores and the
disk were busy with builds. Shards that nothing happened to had gaps of 5 to 50 ms. *Before* is one run of `7872596` there, with each number of keys.

    edkv bench --start --generators 2 --duration 6s --keys 400000 --event freeze

| Event | Flags | Before | 400,000 keys | 4,000,000 | Target | Met? |
|---|---|---|---|---|---|---|
| A machine dies | `--event freeze` | 280; 271 | 237, 263, 224 | 234, 250, 238 | 230 | **No**: one run of six. The median shard took 216 to 230 |
| The same, with a 50 ms lease set online | `--event freeze --lease 50ms --suspect-after 12ms` | | 80.4, 79.2, 77.8 | 79.0, 79.7, 80.5 | 80 | Four runs of six |
| A process crashes | `--event kill` | 64; 139 | 37, 36, 52 | 55, 58, 38 | 60 | Yes |
| A handover, over a round trip of 4 ms | `--event handover` | 18; 28 | 12, 14, 21 | 15, 13, 18 | 10 | **No**. With the data on tmpfs, 10.3 to 13 |
| A crashed node returns | `--event return`, for 12 s with 4,000,000 keys | | 15, 14, 43 | 16, 71, 15 | A handover | Four runs of six |
| The same on plain connections | and `--driver plain --connections 512 --generators 3 --leader-zones a,b --puts 100000` | 23 | 20, 16, 24 | | A handover | **Not shown**: the worst second's put p99 was 13, 39 and 991 |

Eight cores cannot carry the whole load on plain connections, so the last row has two leading nodes, each with its usual share. With a short lease, a client that keeps the default `suspect_after`
still waits 200 ms for calls that were under way. [The journal](090-shorter-gaps.md) says where the time goes.

## Where the bottleneck is

At Kestrel's load it is the kernel, and polling. Through our client a node keeps one client thread awake. Plain connections need two or three, most of whose work is a `send`
for each reply, as it is for the null server. [Their load](041-a-rota-for-client-threads.md) decides how many.

At ten times that load it is cache misses, since each put is applied on three nodes, even with [keys fetched side by side](042-fetching-keys-side-by-side.md).
[A cache of freed blocks](086-caching-freed-blocks.md) avoids those of the allocator, and [three more ideas](053-three-ideas-that-gained-nothing.md) gained nothing. The load and the relay
also take part of the same machine, and all three nodes share its one disk.

To go further we would [encode each entry only once](085-bytes-that-are-written-once.md), which saved 7% in a trial.

For separate machines, see [sizing](../docs/operations/sizing.md#large-clusters).
