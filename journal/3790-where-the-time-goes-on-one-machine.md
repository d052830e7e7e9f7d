# Where the time goes, on one machine

2027-01-10

These are the figures before the work on a zone's loss and on the million. 0.1.0 (`24a31d73`) and `6eb4aff7` took turns on an idle AMD EPYC of 32 cores, each with its own benchmark.
The host took at most 0.02 cores. No answer was wrong. Each cell has the three runs in order. One machine has too few nodes to show a long tail among them.

## A zone dies, and returns

    edkv bench --start --data /dev/shm --keys 25000000 --shards 102 --node-cores 6 --puts 500000 --generators 8 \
        --duration 65s --faults 5s:die:a,25s:return:a

| | The limit | 0.1.0 | `6eb4aff7` |
|---|---|---|---|
| The last shard serves again, ms | 220: a lease and an election | 255, 241, 242 | 246, 253, 259 |
| The other shards while the zone is away: put p99, ms | 0.4: a null server | 17, 2.2, 1.6 | 0.94, 0.86, 0.80 |
| Their sync p99 | 8.3: an idle cluster | 59, 21, 19 | 21, 20, 20 |
| From its start on: put p99 | 0.4 | 257, 49, 18 | 2.9, 2.9, 1.7 |
| Their sync p99 | 8.3 | 52, 35, 22 | 26, 25, 20 |
| Their worst second's put p99, and its time | 0.4 | 979, 354, 183, all as the lead went home | 56 and 40 at the death, and 52 as the lead went home |
| The node leads again, s | 4.5: its data once, at 1 GB a second | 37.7, 13.3, 12.1 | 13.6, 14.3, 13.8 |

The two survivors' twelve loops computed for 5.1 cores, were in the kernel for 1.9, waited for a core for 0.2, and slept for 4.7. So the worst seconds are bursts, on nodes that have time to spare.

## The million

    edkv bench --start --data /dev/shm --keys 4000000 --node-cores 3 --puts 1000000 --syncs 10000 --generators 10 --duration 25s

| | The limit | 0.1.0 | `6eb4aff7` |
|---|---|---|---|
| Put p50, ms | 0.15: a null server | 11, 1.7, 0.54 | 0.69, 0.67, 0.48 |
| Put p99 | 0.3 | 3% missed, 496, 13 | 89, 56, 7.6 |
| Sync p99 | 8.3 | Missed, 40, 27 | 20, 22, 17 |
| Cores | 2.6: a minimal store | 8.5, 8.5, 8.6 | 8.8, 8.8, 8.8 |

| `6eb4aff7`'s threads, in cores | Computing | In the kernel | Waiting for a core | Asleep |
|---|---|---|---|---|
| Nine loops | 6.7 | 1.5 | 0.6 | 0.2 |
| Three log threads | 0.14 | 0.18 | 0.3 | 2.4 |
| Three checkpoint threads | 0.14 | 0.05 | 0.4 | 2.4 |

The loops sleep for a fortieth of the time, so the slowest requests wait behind others. The nodes need less to do.

## The machines differ

A first set of runs, on another machine of the same kind, ended after one pair, since the harness let old data fill the memory. There the host took 0.2 cores in the runs with a fault.
Neither build led again within 25 s, and `6eb4aff7`'s put p99 at the million was 737 ms. The two builds got slower together, so only figures from one set can be compared.
