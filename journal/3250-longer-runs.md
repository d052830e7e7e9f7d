# Longer runs

2027-01-10

The runs of [3042](3042-where-the-million-goes.md) lasted 3 to 10 s, and the race against Redis was older than 0.1.0. So `24a31d73` (0.1.0) and `b8fa1b26` took turns, three times each, on an AMD EPYC of 32 cores that ran nothing else.
**Each build used its own `edkv bench`,** unlike in 3042. Every run is below, in order. Times are in ms. No answer was wrong, and no request failed except at the crash.

    edkv bench --start --data /dev/shm/X --warm-up 2s --duration 60s
    edkv bench --start --data /dev/shm/X --keys 4000000 --syncs 10000 --generators 10 \
        --node-cores 6 --puts 1000000 --warm-up 12s --duration 40s
    edkv bench race EDKV REDIS --generators 6 --rounds 1 --duration 20s --shapes set
    edkv bench --start --warm-up 2s --duration 3s --event kill

The first two kept their files in memory, which were deleted after each run. The others used one disk.

| Load | Figure | 0.1.0 | `b8fa1b26` |
|---|---|---|---|
| Kestrel's, 60 s | Put p99 | 0.61, 0.67, 0.62 | 0.64, 0.70, 0.66 |
| | The worst second's put p99 | 0.73, 2.4, 1.1 | 0.69, 0.90, 1.0 |
| | Sync p99 | 11.5, 12.0, 11.5 | 11.5, 11.8, 11.5 |
| | Cores | 3.5, 3.8, 3.5 | 3.7, 4.5, 4.0 |
| | Stolen cores | 0.003, 0.008, 0.005 | 0.004, 0.015, 0.004 |
| A million, six cores a node, 40 s | Put p99 | 2.4, 5.2, 2.8 | 1.7, 4.6, 1.1 |
| | The worst second's put p99 | 5.5, 11.3, 7.4 | 16.8, 7.5, 5.6 |
| | Sync p99 | 16.8, 23.3, 17.4 | 13.8, 18.9, 14.0 |
| | Cores | 14.8, 14.9, 14.9 | 15.1, 15.3, 14.6 |
| | Stolen cores | 0.17, 1.21, 0.39 | 0.08, 1.63, 0.07 |
| Pipelined puts, one core a node, 20 s | edkv, thousands a second | 1,015; 964; 1,002 | 979, 854, 856 |
| | Redis 8.8.0 | 308, 304, 305 | 323, 299, 299 |
| | Ratio | 3.30, 3.17, 3.29 | 3.04, 2.85, 2.87 |
| | edkv's CPU for a put, in µs | 2.84, 2.99, 2.88 | 2.95, 3.38, 3.37 |
| | edkv's memory over Redis's | 0.85, 0.87, 0.85 | 0.88, 0.86, 0.88 |
| A crash at Kestrel's load, 3 s | Gap | 52, 51, 45 | 62, 72, 59 |
| | Failed requests | 62, 57, 61 | 66, 66, 66 |
| | Put p99 | 0.92, 1.4, 0.85 | 3.4, 2.2, 1.5 |
| | Stolen cores | 0.007, 0.007, 0.007 | 0.007, 0.007, 0.010 |

## What they show

- **Kestrel's load meets both targets for latency over a whole minute.** It still misses that of 2.5 cores.
- **The million misses its put p99 in every run of 40 s.** In runs of 10 s it had 0.81 to 1.3. The tail follows the stolen cores, so these runs do not show that the newer build is better.
- **The newer build is worse than 0.1.0 in three figures, in each pair of runs.** Its pipelined rate is 4 to 15% lower, while Redis's is about the same. Kestrel's load takes 6 to 18% more cores. A crash's gap is 9 to 21 ms longer, and missed its target of 60 twice, where the performance page had 52 to 54.

None of the three was traced. The race does not report stolen cores, and the million just before its second pair lost over a core to the host.
