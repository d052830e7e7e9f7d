# The megacity at full size

2027-01-08

The megacity [had never had a valid run](965-a-thousand-clients-on-one-machine.md), and we had blamed the generators. **They were not at fault.** With 1,008 clients that each send 16 puts at a time,
the null server's put p99 was 0.32 ms. The causes were the hot shard's lock, our client's retries, and one disk under three nodes. The load is now carried, but **its latency still misses the target.**

All runs are on 32 otherwise idle virtual cores. Each table is from one machine, unless it says otherwise. No answer was wrong.

## The hot shard's lock

The hot node's four loops stayed at 84% of a core, with a queue of hundreds of milliseconds. Temporary counters showed two faults that feed themselves:

- **A busy shard's keys were not prefetched.** They then missed the cache under the lock, so the lock was busier still.
- **A waiter slept after 50 µs,** and took about 90 to get the lock after that. Meanwhile the other loops fell asleep too.

| Runs of 4 s, with the data in memory | Put p99, ms | Commands hold the lock | Sleeps a second |
|---|---|---|---|
| Before | 12.5, 10.0 | 62%, 55% | 1,664, 792 |
| Six loops | 5.0 | 65% | 3,650 |
| Two loops | 48 | 38% | 102 |
| Spin for 1 ms | 2.8 | 61% | 0 |
| Wait for a busy lock, and take every step of the prefetch in one hold | 3.8 | 46% | 323 |
| Both | 0.84 | 44% | 0 |

We kept simpler forms of both. On another machine, a spin of 250 µs left one to three sleeps a second. Waiting at each step of the prefetch gave 2.6 and 1.3 ms there, and one hold 2.5 and 1.9.
A put still holds the lock for 1.8 µs, where it takes 0.8 on one loop of our own machine. So several loops can give one shard about 450,000 puts a second in such packets, and a backlog drains slowly.

## A thousand clients at a handover

A handover of 15 ms cost 100 to 1,500 ms. Each client retried every millisecond, and could fetch every shard's row from two nodes. A client with under 2,000 calls a second now counts as *light*.

| Change | What was timed, ms | Without | With |
|---|---|---|---|
| A light client retries every 10 ms, and asks nobody for 30 | Put p99 in the worst second of the hot node's return | 1,524 | 255, 226 |
| It sends a shard's backlog eight calls at a time | The other shards' put p99, in the 3 s after that node's death | 137, 98 | 84, 54 |
| A returning node spreads its waiting clients over loops | As in the first row | 245 | 82, 140, 133, 283 |
| Clients dial a home before it leads | Not timed by itself | | |
| No pause after a redirection, or after the new leader's [one refusal](../crates/edkv-server/src/commands/tickets.rs) | Not timed by itself | | |

These are few runs, and the third row's gain is not proved. On another machine, the first row's figure was 238 and 145 without any of the first three. All five together took that return's gap from 92 to between 17 and 23.
A light client's call can now wait up to 10 ms longer in a handover. The Python client is unchanged.

We did not pace a backlog by the clock. That would spare the other shards more, but delay every client's calls on a cluster that has room.

## The disk

The three nodes write 520 MB a second to one disk. A node that starts reads all its files, and the others' flushes then take over 100 ms. So we measure with the data in `/dev/shm`, and once on the disk.

    edkv bench --start --warm-up 2s --keys 4000000 --puts 600000 --hot-puts 250000 --gets 0 --clients 1008 --in-a-row 16 \
        --generators 8 --pin --node-cores 7 --data /dev/shm --faults 10s:die:a0,20s:return:a0,35s:die:b,45s:return:b

| 60 s, in ms | In memory | On the disk | Target |
|---|---|---|---|
| Gap when the hot shard's machine dies | **254**, 235, 241 | 242 | 250 |
| Gap when another zone dies | 228, 229, 234 | 240 | 500 |
| Longer gap of the two returns | 21, 22, 23 | 66 | |
| The other shards' put p99, in the 10 s after the first death | **89, 41, 50** | **42** | 1 |
| Put p99 of the ten calm seconds at the start | **1.1 to 9.3**, 0.6 to **5.2**, 0.9 to **8.7** | 0.6 to **5.0** | 1 |
| Put p99 of the whole run, without the hot and struck shards | **40, 25, 36** | **46** | 1 |
| Sync p99, likewise | **79, 44, 79** | **134** | 20 |
| Failed requests, of 36.7 million | 15,379, 15,049, 15,548 | 14,944 | |

The failed requests are about what the clients send to a dead machine in the 50 ms before they suspect it. Six seconds after each return in memory, no second's p99 was above 10 ms.

## What is left

- A backlog of 90,000 puts keeps the survivors full for about 200 ms, and their own shards wait in the same queues.
- For up to six seconds after a return, a second's put p99 reaches 20 to 280 ms. Some of that comes before the handover, although the node has its own cores. We have not traced it.
- The hot node's loops run at 80%, which leaves a p99 near 1 ms. Six loops gave 0.83 in one run, against 1.03, for two more cores.
