# The second pass, measured

2027-01-08

[A later page](1085-the-final-figures-and-a-busy-host.md) supersedes most of these figures. [The last section](#what-the-performance-page-said) has the commands and the targets. This page puts old beside new. Every cell has all three runs, times are in ms, and no cause was isolated by a run of its own.
Each section ran on a fresh virtual machine of 32 cores. Such machines [differ by up to half](960-clients-first-workers-last.md), so only builds that took turns can be compared closely.

## Steady load

`779ff708` is the build before the second pass. It took turns with `16722212`, each driven by its own benchmark and client, so a gain may be the client's or the generator's.

| Load | Build | Put p99 | Sync p99 | Cores | Cores that the host took |
|---|---|---|---|---|---|
| Kestrel's | Old | 0.94, 0.98, 0.90 | 13.8, 14.2, 13.9 | 4.6, 4.6, 4.3 | 0, 0.1, 0 |
| | New | 0.79, 0.81, 0.74 | 12.4, 12.7, 12.2 | 3.7, 3.8, 3.4 | 0, 0, 0 |
| On plain connections | Old | 2.16, 6.75, 0.93 | 13.9, 24.4, 12.3 | 10.0, 9.9, 9.7 | 0.4, 3.4, 0.1 |
| | New | 0.82, 0.62, 0.47 | 13.2, 13.4, 13.2 | 8.3, 8.2, 7.7 | 0.1, 0, 0 |
| 2,048 shards on nine nodes | Old | 1,475, 1,720, 553 | 59, 65, 53 | 10.4, 10.5, 10.3 | 0, 0.1, 0 |
| | New | 1.67, 1.40, 1.36 | 15.2, 15.7, 15.9 | 9.0, 8.9, 8.4 | 0.2, 0.1, 0 |
| | New, with `--threads 2` | 2.83, 1.36, 1.30 | 16.8, 16.3, 14.8 | 9.0, 9.0, 8.6 | 0.7, 0, 0 |
| A million puts and as many gets | Old | Over 1% missed, 74, 24 | Over 1% missed, 102, 49 | 14.5, 14.7, 16.0 | 2.1, 2.1, 0.1 |
| | New | 21.0, 12.9, 5.7 | 40, 32, 25 | 13.4, 14.9, 15.0 | 2.9, 0.2, 0.1 |

- **The collapse with 2,048 shards is gone.** The old build also failed 2,414 and 5,407 requests in two of those runs, and the new one none.
- **What is left there comes mostly with the nine nodes.** With 64 shards they take twice the cores of three nodes, and miss the budget too. The benchmark gives each one thread, but a second did not help.

## The main race

`50820d59` took turns with Redis 8.8 and `5e345bc4`. The figures of `03173ebf` are from another machine, whose host was busy. Rates are thousands a second, and a dash is a turn that was not run.

| Shape | `03173ebf` | Redis then | `50820d59` | Redis now |
|---|---|---|---|---|
| `set` | 136, 638, 902 | 48, 332, 143 | 884, 913, 797 | 149, 194, 364 |
| `plain` | 33, 121, 104 | 66, 102, 93 | 175, 162, 163 | 126, 123, 119 |
| `hot` | 437, 558, 528 | -, 261, 382 | 611, 570, 634 | 325, 322, 324 |
| `uneven` | -, 723, 641 | -, 356, 360 | 1,019, 983, 950 | 412, 463, 406 |
| `quiet`'s flood | -, 585, 595 | -, 342, 357 | 590, 804, 657 | 344, 457, 349 |
| `set` on four cores | 985, 1,301, 1,112 | 819, 1,079, 1,141 | 1,843, 1,605, 2,090 | 1,257, 1,266, 1,380 |

On the same machine, a separate generator in C sent pipelined puts for 8 s to one store at a time, each on one core a node. The minimal store has three copies, an undo and a flushed log, and nothing else. Neither program is in this repository.

| | Thousands a second | CPU, ns a put | edkv's rate over it |
|---|---|---|---|
| edkv | 983, 1,137, 1,172 | 3,032, 2,619, 2,548 | |
| Redis 8.8 | 263, 268, 200 | 7,609, 7,201, 12,641 | **3.7, 4.2**, 5.9 |
| The minimal store | 3,823, 4,026, 3,429 | 776, 738, 866 | 0.26, 0.28, 0.34 |

**Five times Redis is not shown.** Two runs of six passed it, and both times Redis was slow. Under the C generator Redis used only 1.9 to 2.5 of its three cores, so it was waiting, probably for the disk.
By CPU, edkv leads by 2.3 to 3.1 times in the other four runs. The minimal store is still three to four times as fast as edkv.

## The other shapes

`779ff708` and `e658f4ba` took turns in the first five rows, with a million keys. `03173ebf` is from the busy machine, and its `set` had four times the keys, so it is left out.

| Shape | `03173ebf` | Redis then | `779ff708` | `e658f4ba` | Redis now |
|---|---|---|---|---|---|
| `set` | | | 939, 906, 656 | 1,030, 1,038, 847 | 276, 273, 238 |
| `get` | 1,966, 1,698, 2,048 | 1,384, 1,322, 1,853 | 3,204, 2,602, 2,829 | 3,133, 2,867, 2,397 | 2,517, 2,240, 2,122 |
| `sizes` | 309, 307, 302 | 210, 153, 257 | 493, 467, 257 | 631, 480, 496 | 329, 298, 281 |
| `hset` | 294, 424, 500 | 179, 221, 263 | 664, 713, 604 | 878, 817, 714 | 261, 258, 231 |
| `geoadd` | 193, 158, 258 | 111, 109, 154 | 275, 273, 255 | 371, 353, 338 | 171, 172, 160 |
| `px` | 492, 447, 584 | 118, 108, 153 | | 967, 703, 861 | 178, 175, 177 |
| `tls` | 585, 599, 729 | 167, 189, 237 | | 866, 734, 873 | 241, 222, 228 |
| `multi` | 352, 402, 479 | 147, 155, 190 | | 680, 657, 700 | 213, 192, 213 |
| `feed` | 650, 456, 502 | 212, 242, 198 | | 746, 728, 741 | 268, 249, 259 |
| `five` | -, 616, 694 | -, 356, 387 | | 917, 828, 1,082 | 443, 395, 429 |

**The second pass gained 10 to 29% on a pipelined put,** where it aimed to halve the cost. That includes whatever the features that landed meanwhile cost. Much of the rise over `03173ebf` is the machine's, since Redis rose too.

## What got worse

- **Sync p99 at 500,000 puts and as many gets** went from 15.4, 14.7 and 14.5 at `779ff708` to 15.1, 15.4 and 15.4 at `e658f4ba`.
  We first took put p99 to be worse too, since `e16ad26e` had had 0.98, 0.95 and 1.03 on another machine. Taking turns did not bear that out: it fell from 1.80, 1.23 and 1.11 to 1.26, 1.22 and 0.99, and the cores from 10.6, 9.8 and 9.9 to 9.0, 8.6 and 7.6.
- **Sorted sets of 1,000 members take 6% more memory:** 484, 477 and 478 MiB, against 451, 454 and 450.
- **Gets gained nothing,** and were slower in two turns of three.
- **Sync p99 on plain connections** rose from 12.3 to 13.2, in the one pair of runs with a quiet host.
- **Puts at Kestrel's load are still slower than at `5e345bc4`:** 0.8 at p99, against 0.43.

## How busy the host was

During the three rounds of steady load, the host kept the machine's cores waiting for 117, 59 and 4 s, of about 4,500 core-seconds each. During the main race's rounds it was under 2 s each, and during the other shapes' 9, 26 and 2 s.
Kestrel's load fitted into only one round at `e658f4ba`: put p99 was 0.76 and sync p99 12.2, on 3.4 cores.
We left no run out. No run measured more than 9 s, where the targets ask for 60. We did not run the megacity, or 30 million keys.

## What the performance page said

Bold figures miss their target.

### Steady load, as published

    edkv bench --start --warm-up 2s --duration 5s FLAGS

These figures are from `16722212`, with zones 4 to 8 ms apart. Kestrel's load is 150,000 puts, as many gets and 3,000 syncs a second, on 400,000 keys in 64 shards. The budget is a put p99 under 1 and a sync p99 under 20.

| Load | Flags | Put p99 | Sync p99 | Cores | Target for cores |
|---|---|---|---|---|---|
| Kestrel's, through our client | | 0.79, 0.81, 0.74 | 12.4, 12.7, 12.2 | **3.7, 3.8, 3.4** | 2.5 |
| Kestrel's, on plain connections | `--driver plain --connections 768` | 0.82, 0.62, 0.47 | 13.2, 13.4, 13.2 | **8.3, 8.2, 7.7** | 4.5 |
| Kestrel's, on nine nodes | `--nodes-per-zone 3` | **1.57, 1.28, 1.10** | 14.5, 14.3, 13.5 | 7.9, 7.8, 7.5 | |
| The same with 2,048 shards | `--nodes-per-zone 3 --shards 2048` | **1.67, 1.40, 1.36** | 15.2, 15.7, 15.9 | 9.0, 8.9, 8.4 | 1.5 times the row above |
| 500,000 puts and as many gets | `--keys 4000000 --puts 500000 --syncs 5000 --generators 6` | **2.54, 1.19, 1.21** | 17.5, 16.3, 18.7 | 8.8, 7.9, 7.2 | |
| The same at the later `e658f4ba` | The same | **1.26, 1.22**, 0.99 | 15.1, 15.4, 15.4 | 9.0, 8.6, 7.6 | |
| 750,000 | `--keys 4000000 --puts 750000 --syncs 7500 --generators 8` | **9.9, 1.6, 2.3** | **32.0**, 18.6, **24.8** | 11.6, 11.3, 11.1 | |
| 1,000,000 | `--keys 4000000 --puts 1000000 --syncs 10000 --generators 10` | **21.0, 12.9, 5.7** | **40.4, 31.9, 25.3** | **13.4, 14.9, 15.0** | 9 |

- In `16722212`'s first runs at 500,000, 750,000 and a million, the machine's host took 0.7, 5.1 and 2.9 cores. It took at most 0.3 in the others. No request failed.
- At a million, the generators sent late by 10.0, 3.5 and 1.3 at p99. The latencies include that time.
- On nine nodes, 2,048 shards take 1.1 times the cores of 64. That is still **2.4 times** the cores of the first row's three nodes.

These rows were last measured at the earlier `e16ad26e`:

| Load | Flags | Put p99 | Sync p99 | Cores |
|---|---|---|---|---|
| Kestrel's, on a server that only replies | `--target null` | 0.54, 0.55, 0.55 | | 5.5, 5.5, 5.5 |
| Kestrel's, with five replicas | `--replicas 5` | 0.88, 0.87, 0.88 | 14.7, 15.4, 13.7 | 6.9, 7.2, 6.9 |
| 300,000 puts and as many gets | `--keys 4000000 --puts 300000 --syncs 3000 --generators 4` | 0.78, 0.82, 0.84 | 13.1, 13.5, 13.8 | 5.8, 5.8, 6.0 |

`5e345bc4` took turns with those runs, driven by its own benchmark and client. It answers sooner than today's build, and uses more cores:

| Kestrel's load at `5e345bc4` | Put p99 | Sync p99 | Cores |
|---|---|---|---|
| Through our client | 0.46, 0.41, 0.43 | 10.0, 10.1, 10.2 | 8.7, 8.5, 8.6 |
| On plain connections | 0.34, 0.33, 0.31 | 10.2, 10.2, 10.7 | 13.1, 12.7, 14.1 |

### Against Redis, as published

    edkv bench race EDKV REDIS OLD --rounds 1 --duration 3s --generators 6 --shapes set,plain,hot,uneven,quiet
    edkv bench race EDKV REDIS OLD --rounds 1 --duration 3s --shapes set --node-cores 4

These figures are from `50820d59`. `REDIS` is Redis 8.8's server, and `OLD` is a build of `5e345bc4`. The stores [take turns](../docs/operations/benchmark.md#the-most-that-a-store-can-carry) on one core a node, with three copies of 4,000,000 keys. Rates are thousands a second.

| Shape | edkv | Redis | `5e345bc4` | edkv over Redis | Target |
|---|---|---|---|---|---|
| `set`: pipelined | 884, 913, 797 | 149, 194, 364 | 243, 326, 286 | 5.9, **4.7, 2.2** | 5 |
| `plain`: no pipeline | 175, 162, 163 | 126, 123, 119 | 133, 134, 120 | **1.4, 1.3, 1.4** | 2 |
| `hot`: one shard | 611, 570, 634 | 325, 322, 324 | 388, 355, 341 | **1.9, 1.8, 2.0** | 3 |
| `uneven` | 1,019, 983, 950 | 412, 463, 406 | 313, 328, 328 | 2.5, 2.1, 2.3 | |
| `set` on four cores a node | 1,843, 1,605, 2,090 | 1,257, 1,266, 1,380 | 766, 763, 732 | **1.5, 1.3, 1.5** | 3 |

The high ratios of `set` come from Redis's slow turns, in which it was probably rewriting its append-only file. Against Redis's best turn, edkv is 2.2 to 2.5 times as fast.

| `quiet`: a client beside a flood | edkv | Redis | `5e345bc4` | Target |
|---|---|---|---|---|
| Put p99 | **2.2, 2.8**, 1.9 | 19.6, 14.0, 20.7 | 4.9, 2.6, 3.7 | 2 |
| Sync p99 | 12.1, 15.6, 12.4 | 307, 23.9, 446 | 44.8, 23.9, 30.0 | 20 |
| The flood's rate | **590, 804, 657** | 344, 457, 349 | 283, 341, 210 | 90% of `set` |

The other shapes are from `e658f4ba`, with a quarter of the keys. Their target is twice Redis.

    edkv bench race EDKV REDIS --rounds 1 --duration 3s --generators 6 --keys 1000000 \
        --shapes set,get,sizes,hset,geoadd,multi,px,tls,feed,five

| Shape | edkv | Redis | edkv over Redis |
|---|---|---|---|
| `set`, whose target is 5 | 1,030, 1,038, 847 | 276, 273, 238 | **3.7, 3.8, 3.6** |
| `px` | 967, 703, 861 | 178, 175, 177 | 5.4, 4.0, 4.9 |
| `tls` | 866, 734, 873 | 241, 222, 228 | 3.6, 3.3, 3.8 |
| `multi` | 680, 657, 700 | 213, 192, 213 | 3.2, 3.4, 3.3 |
| `hset` | 878, 817, 714 | 261, 258, 231 | 3.4, 3.2, 3.1 |
| `feed` | 746, 728, 741 | 268, 249, 259 | 2.8, 2.9, 2.9 |
| `five` | 917, 828, 1,082 | 443, 395, 429 | 2.1, 2.1, 2.5 |
| `geoadd` | 371, 353, 338 | 171, 172, 160 | 2.2, 2.1, 2.1 |
| `sizes` | 631, 480, 496 | 329, 298, 281 | **1.9, 1.6, 1.8** |
| `get` | 3,133, 2,867, 2,397 | 2,517, 2,240, 2,122 | **1.2, 1.3, 1.1** |

edkv's resident memory was 0.9 of Redis's with 4,000,000 strings. With a million keys it was **0.93 to 0.96** for strings (target 0.9), 0.8 for hashes (1), and **1.3** for sorted sets of 1,000 members (1.2). With the feed on it was 2.2.

### Failures, as published

These runs are made as for [steady load](#steady-load), at Kestrel's rates. A gap is the longest time for which any shard answered nobody.

| Event | Flags | Commit | Gap | Target | Failed requests |
|---|---|---|---|---|---|
| A process crashes | `--event kill` | `16722212` | 50, 45, 42 | 60 | 83, 78, 91 |
| A machine dies | `--event freeze` | `16722212` | **240, 231, 233** | 230 | 85, 81, 85 |
| A clean restart | `--event handover` | `e16ad26e` | **18, 25, 16** | 10 | 0, 0, 0 |
| A crash and a restart | `--event restart --keys 4000000 --duration 6s` | `e16ad26e` | 55, 55, **76** | 60 | 65, 57, 62 |
| The same with more keys | `--event restart --keys 10000000 --duration 9s` | `e658f4ba` | **149**, 56, 47 | 60 | 66, 79, 65 |

After the crash with 4,000,000 keys, the node was ready again in 1.4, 1.0 and 1.0 s. With 10,000,000 that took 2.5, 2.1 and 1.9 s. The target is to lead again within 5 s, which we did not time.
Over the whole of those larger runs, put p99 was **55, 4.6 and 2.9**, and sync p99 **279, 165 and 153**.

**A megacity on one shard, through a chain of faults, misses its target.** These runs are from `e16ad26e`, and [later ones](965-a-thousand-clients-on-one-machine.md#the-failures) fell behind too:

    edkv bench --start --warm-up 2s --duration 32s --keys 4000000 --puts 600000 --hot-puts 250000 --gets 0 \
        --clients 1000 --generators 16 --faults 3s:die:a0,7s:return:a0,18s:die:b,21s:return:b

The generators fell 2 s behind, and 11.7, 13.4 and 8.9 million of about 19.6 million requests failed or timed out. So these runs do not show what the servers can carry.
The gaps were **298, 280 and 271** when the hot shard's machine died (target 250), and 255, 251 and 253 when another zone died (target 500). That zone's return left gaps of 823, 540 and 318.
