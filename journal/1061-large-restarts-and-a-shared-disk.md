# Large restarts, and a shared disk

2027-01-08

Through a large node's restart, sync p99 was 150 to 280 ms. **Most of that is the one disk that all nodes share in a benchmark.** The other nodes log flushes of over 100 ms while the node starts.
We changed nothing for it, and [later confirmed it on separate disks](1065-a-disk-for-each-node.md). All runs are on 32 otherwise idle virtual cores, and no answer was wrong.

    edkv bench --start --warm-up 2s --shards 2048 --nodes-per-zone 3 --keys 30000000 --puts 350000 --generators 6 --pin \
        --data /dev/shm --faults 10s:restart:a0,30s:crash:b1,45s:return:b1

| One run each, in ms | On the disk, 24 s | In memory, 24 s | In memory, 60 s |
|---|---|---|---|
| Put p99 of a second before the faults | 1.6 to 1.8 | 1.5 to 1.6 | 1.5 to 1.9 |
| Sync p99 in the restart's worst second | 170 | 37 | 45 |
| Gap at the restart, the crash and the return | 79, 72, 1,212 | 60, 69, 43 | 86, 69, 47 |
| Put p99 and sync p99 of the run | Misses | 5.2, 27 | 3.7, 26 |
| Failed requests | 864,393 | 55 | 50 |

**The target of 1 ms and 20 ms is missed, even before the faults.** Chance alone leaves gaps of 45 to 60 ms among so many shards. On the disk, writes fell from 450 to 100 MB a second after the return.
The runs in memory came after [the changes to the lock](1060-the-megacity-at-full-size.md).

## Ten million keys lead again

`step1_home_after_s` now times this, from the signal to stop. With `--keys 10000000 --faults 1s:restart:a0`, at Kestrel's load and on the disk, it is **2.1, 1.9 and 2.0 s**. The target is 5 s.

Among the nine nodes above, which also hold ten million each, it was **7.4 and 8.4 s, and 10 s after an absence of 15 s.** One of those starts spent over 3 s on a single thread.
We suspect that allocating the reserve file again is slow in `/dev/shm`, since a start on a disk showed no such phase. That is not verified.

Serving each shard as it is loaded is still not built, for [the same reasons](957-reading-a-checkpoint-once.md).

## What remains of a thousand nodes

We started 33 nodes with 138 shards on four cores.

- **Connections.** A node had 171 on average. It holds `2 × (workers + 2)` with each peer, used or not, so that no election or new worker waits for a dial. Eight workers and 20 peers make 400, so the 410 that were once seen are possible by design.
- **Leaders still step down after `init`:** nine did. With 2,048 shards on nine nodes and four cores, about a fifth of the shards first served in a later epoch, while workers logged stalls. Not traced further.
- **`edkv status`** prints a line for each zone, and three examples of each problem.
- **Healthy nodes that went unready** while a zone was down were not traced. With four of the 33 killed, the other 29 were ready.
