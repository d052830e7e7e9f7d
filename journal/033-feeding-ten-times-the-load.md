# Feeding ten times the load

2027-01-04

## The problem

The capacity target is 1,500,000 puts a second on one machine. With the gets and charges that go with them, that is three
million requests, and the load and the relay may take about eight cores. At `b0cd7ca` ten generators could not keep up.

One generator spent 3.3 microseconds on a request. A sixth of that was waiting for the key's versions to come from memory,
about a tenth was its task, and over a third was the kernel, mostly in waking the server. `edkv-client` took a fifth,
with no one part above 3%.

## What we did

- **Keys are fetched ahead.** An open loop knows its next keys. It draws 64 requests, and reads their keys in a loop of
  nothing else, so the misses overlap. That needs no prefetch instruction, and so no `unsafe`. From 17% to about 3%.
- **No task for a put or get.** A shard answers them in order, so they wait in a queue for each shard, and only its
  head is polled. One queue for each node would be cheaper, but a stalled shard would then be charged to its neighbours.
  `a443b2b` queued boxed futures, and `e6b4a19` replaced those with plain data.
- **Turns.** A generator starts requests at most every 100 microseconds. They are still timed from when they were due.
- **A busy generator does not sleep.**
- **In the client and the node,** a key's slot takes 18 ns where it took 36, and reading a receipt 22 where it took 27.

The figures below are from runs of 4 s against the floor, on 20 cores of a virtual machine whose other 12 were mostly
compiling. That decides the tails, and the same loop ran up to twice as slowly from one minute to the next.

    edkv bench --start --target floor --keys 4000000 --puts 1500000 --threads 4

| | Generators | Their cores | Put p50, ms | p99 | The floor's cores |
|---|---|---|---|---|---|
| `b0cd7ca`, two runs | 10 | 9.0-9.9 | 0.32, 2.5 | 27, 220 | 3.0-4.4 |
| Now, three runs | 8 | 8.0 | 0.14-0.18 | 0.40, 0.63, 1.9 | 4.3-4.4 |
| With `--turn 200us`, three runs | 8 | 8.0 | 0.22-0.23 | 0.46, 0.50, 0.51 | 3.3-3.5 |

While other work ran on the same cores, the old generator had a p99 of 620-1,530 ms, and the new one 3-13.

## How long a turn

A send costs both ends several microseconds, whatever it holds. One run each at `a443b2b`, with seven sleeping generators:

| Turn | Put p50, ms | p99 | The generators' cores | The floor's |
|---|---|---|---|---|
| none | 0.15 | 0.60 | 7.0 | 4.1 |
| **100 microseconds** | 0.24 | 0.80 | 6.5 | 3.0 |
| 200 | 0.26 | 0.61 | 5.4 | 2.6 |

A longer turn makes the servers look cheaper, by sending them a burstier load. So the default is a short one, about what
the timer's own lateness made it before: at Kestrel's load the floor's p50 went from 0.25 ms to 0.26, and its cores from
2.3 to 2.0. We did not put such a wait into `edkv-client`, where every user would pay for it in latency.

## Sleeping or polling between turns

Two runs each, both with turns of 100 microseconds. The p99s were noise.

| | Put p50, ms: sleeping | Polling | The benchmark's cores: sleeping | Polling |
|---|---|---|---|---|
| Kestrel's load, edkv, 4 generators | 0.17-0.21 | 0.10-0.12 | 3.1-3.2 | 4.5 |
| Ten times that, the floor, 8 | 0.61-0.64 | 0.24-0.35 | 7.6-7.7 | 7.9-8.0 |

So a generator polls only from 150,000 requests a second, where sleeping saves next to nothing. Below that,
[the timer](010-pacing-the-load.md) stays.

## A stall of 35 ms

Some runs had a p99 under 1 ms and a p99.9 of 33. Linux doubles a process's table of descriptors when it is full, and if
the process has threads, the one that asked then waits for every core. A script that only opened sockets stood still for
31 to 51 ms at each of 256, 512, 1,024, 2,048 and 4,096. The client opens connections for syncs as it needs them, so a
generator could meet that in mid-run, and so could a node that accepts them.

Now `edkv` grows the table before it starts a thread. In the next six runs p99.9 was 2.6 to 6 ms, where the four before had
6.6, 7.0, 33 and 37. A program that uses `edkv-client` can meet the same stall, and avoid it in the same way.

## What failed, or needed nothing

- **Keeping request buffers for reuse** in the client, on the guess that the allocator hands out cold memory. The time
  moved from the allocator to its callers, and the sum did not fall. It was not committed.
- **Plain connections** spend 80% of a generator's time in the kernel, on a send, a wake-up and a read for each request.
  That is what they are there to measure, so they gained little: 7.2-7.8 cores at Kestrel's load, from 8.3-8.4. They still
  need ten generators, which is now the default.
- **The relay** was thought to carry only 21 MB/s on a connection. It holds 4 MiB each way, like a TCP window, and the
  scenario in which that was seen adds 190 ms: at that delay we measured 22 MB/s. At 3 ms one connection carried 790 to
  1,260 MB/s. Six streams of 117 MB/s each cost it 0.4 of a core, and were late by 0.16 ms at p50 and 0.37 at p99
  (`relay_bench`; on a busier machine, 0.30 and 5.8). It is unchanged.
