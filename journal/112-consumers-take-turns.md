# Consumers of the feed take turns

With every shard followed at Kestrel's load, put p99 should rise by under 10%. It rose by about 50%. It now rises by 13% to 30%, depending on the series, so **the target is still missed.**

## What a put waited for

`perf` showed nothing large under the shard's lock, and no long reply: a reply holds about a dozen changes. But a round commits a node's 21 shards at once, and so wakes
21 consumers on the client thread. tokio ran all of them before it looked at a socket again. With its request, each cost about 30 microseconds on a busy machine.

## Options

    edkv bench --start --keys 400000 --warm-up 2s --duration 3s [--follow]

The options were run in turn, from one build with a switch, on an otherwise idle virtual machine of 32 cores. Its host had other tenants, who account for the highest
figures. Times are in ms, and no answer was wrong.

| | Put p99 in each run | Change p99 | Servers' cores |
|---|---|---|---|
| Feed off | 0.39, 0.39, 0.40, 0.41, 0.50, 0.58 | | 8.3-8.6 |
| Followed, as it was | 0.57, 0.60, 0.63 | 14.1-14.7 | 9.5-9.6 |
| Threads of their own for consumers | 0.43, 0.45, 0.46, 0.47, 0.50, 0.68 | 14.3-15.0 | 10.1-10.5 |
| The same, with rounds every 10 ms and not every 5 | 0.45, 0.47, 0.60 | 19.8-20.0 | 9.3-9.9 |
| **The client thread polls its sockets between replies** | 0.45, 0.45, 0.47 | 14.1-15.1 | 9.4-9.7 |
| Both threads and polling | 0.44, 0.49, 0.54 | 14.3-15.0 | 10.1-10.4 |

Polling won. It gives the same p99 for 0.7 of a core less, is a quarter of the code, and applies to a node of one core too. The threads are in the two commits before
"client: let puts go between the replies to consumers of the feed".

A first guess was that more rounds were the cause. Halving them did nothing for puts, and made changes miss their own target, so `FOLLOWED_INTERVAL` stays.

## Which polls take a turn

This series had a busier host. Sync p99 was 10.6 to 12.9 in the chosen row, and a change's p99 was 3.1 to 3.9 more, which meets that target of 5.

| | Put p99 in each run |
|---|---|
| Feed off | 0.41, 0.41, 0.42, 0.46, 0.71, 1.79 |
| No turns | 0.62, 0.67, 0.83 |
| **Only a blocked `XREAD`** | 0.51, 0.54, 0.72 |
| Every poll of a consumer | 0.48, 0.50, 0.51, 0.55, 0.55, 0.66 |
| The same, with strictly one consumer between two polls of the sockets | 0.47, 0.54, 0.65 |

These runs do not tell the last three apart. A strict turn would give a consumer one reply
for every 21 passes of a flooded thread. So consumers run for as long as the last yield took. Overloaded nodes of one core showed no such starvation with either rule.

We first chose every poll, and `edkv torture greedy --short --feed --replicas 3` then failed: the consumer of the shard that is filled with values of 1 MiB got `STALE`.
A consumer that is behind should lose no time, so now only a blocked one takes turns.

| Server, on an overloaded machine | Runs with `STALE` |
|---|---|
| Without either design | 0 of 7 |
| Threads for consumers | 1 of 4 |
| A turn before every poll | 2 of 5 |
| A turn only when blocked | 0 of 5 |

So few runs do not prove the cause. That shard keeps only about 4 MiB of changes, so the scenario may still fail in this way.

## What is left

Put p50 rises by 0.02 to 0.04 ms with every option, also with separate threads, and that is not explained. The benchmark itself registers each put under a lock when it follows.
About a sixth of a consumer's cost is finding its place: a search of the blocks, and then a scan from the start of one. No cure for that was tried.

## Dispatch, in the same runs

| `edkv bench --start` with | Put p99 | Search p99 |
|---|---|---|
| `--dispatch`, for 7 s, which ends before any driver expires | 0.74, 0.79, 1.80 | 0.79, 0.85, 1.50 |
| Strings on one shard at that rate (`--hot shard`) | 0.78, 0.84, 0.93 | |
| `--dispatch --expiry 3s` | 0.92, 1.02, 1.13 | 0.98, 1.07, 1.16 |
| `--dispatch --expiry 5s`, in the busier series | 1.2, 1.5, 1.5 | 1.3, 1.5, 1.5 |

So the earlier 1.3 to 4.9 was mostly the busy machine, and the sorted set adds nothing to the tail of one hot shard. The benchmark's own lateness was 0.3 to 0.5 ms at p99.
Checkpoints were 0.1% of the profile. With a short expiry, thousands of members expire each second, and the tail grows. Our guess, not tested: the worker removes up to 128 of them under the shard's lock.
