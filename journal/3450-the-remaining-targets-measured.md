# The remaining targets, measured

2027-01-10

Several of this release's targets had never had three runs beside 0.1.0. So `24a31d73` and `58d53b10` took turns on an AMD EPYC of 32 cores, each with its own `edkv bench`.
**Most of these targets are missed.** Floods, searches and the bytes that a start reads are better than in 0.1.0. Durable puts, and the other shards' tails while a node returns, are worse.

No answer was wrong. **No run lasted the 60 s that the targets ask for,** since there was time for many short loads or for a few long ones. Every run is below, in order. Times are in ms unless marked, and bold figures miss their target.

## A node of 30 million keys

`edkv bench` cannot wipe a leading node, or give one node its own disk, so a script drove three nodes with 102 shards, 4 to 8 ms apart over real packets. `a0` had eight cores and the disk. The others had seven or eight cores, and their files in memory.

1. Pipelines wrote 30 million keys with values of 64 bytes, which is 2.3 GB. They then wrote 4 million of those fifteen times, of which the last eight count.
2. For each zone, `edkv bench --keys 200000 --puts 250000 --gets 0 --syncs 3000 --zone Z --home-only --duration 36s` ran.
3. `a0` got `kill -9` at 2 s, and was started again. At 17 s the same happened, and it lost its disk.
4. 5,000 keys and every confirmed durable put were read back. All were right.

| Figure | 0.1.0 | Now | Target |
|---|---|---|---|
| Stolen cores under the load | 0.004, *6.9*, 0.003 | *8.8*, *1.1*, 0.008 | |
| Leads again after `kill -9`, in s | 11.0, over 14, 6.3 | **8.9, 7.0,** 5.3 | 6 |
| Read from the disk, over the data | 3.11, 3.11, 3.11 | **1.71, 1.69, 1.70** | 1.3 |
| The other shards' put p99 meanwhile | 3.4, 401, 3.2 | 451, 5.6, 3.2 | |
| Their sync p99 | 27, 430, 18 | 397, 27, 16 | |
| Leads again after losing its disk, in s | 3.7, 12.9, 3.9 | **Over 18, 6.4, 4.4** | No slower |
| The other shards' put p99 meanwhile | 4.8, 92, 6.9 | **Timeouts, 12.4, 5.2** | 1 |
| Their sync p99 | 68, 173, 75 | **Timeouts, 86, 111** | 20 |
| Their put p99 before any fault | 2.2, 206, 1.1 | 66, 2.9, 1.5 | |
| Missed requests | 180, 100, 223 | **4,476,649,** 169, 146 | |
| Bytes written for a byte put | 1.71, 1.70, 1.68 | **1.57, 1.70, 1.55** | 1.5 |
| Thousands of those puts a second | 1,739; 768; 1,820 | 1,006; 1,295; 1,720 | |

**Only the last pair of runs was calm on both sides.** In the new build's first run the host took nine cores, the generators were 1.8 s late, and half of the requests were missed. 0.1.0 missed only 100 with seven cores stolen.
One pair cannot say whether the new build bears a starved machine worse. That is worth a test.

- **The start** meets its 6 s in the one calm run. The bytes read are as in [2800](2800-increments-of-checkpoints.md), whose arithmetic shows why 1.3 and 1.5 cannot both hold with so many busy keys.
- **The rebuild** took half a second longer than 0.1.0's, and the others' syncs are far over budget in both builds. Our guess is that 2.3 GB of snapshots in 4 s queue ahead of the log's packets, in the one thread that carries this test's links. Those generators were also about 1 ms late, so this setup cannot show a put p99 of 1.
- The script's threads added up the bytes put without a lock. In 0.1.0's first run that lost a third of the first pass, and its ratio of bytes read is corrected here. The same slip would raise a ratio of bytes written by 4% each time, which may explain the new build's 1.70.

## A standby

Only the new build has one. Both clusters, their links and the load shared the 32 cores, with no pinning.

    edkv dev --data /dev/shm/X --rtt 4-8ms --threads 5 [--standby 30ms]
    edkv bench --keys 4000000 --puts RATE --gets 0 --syncs 10000 --generators 6 --warm-up 4s --duration 12s

The lag is every shard's `edkv_shard_standby_lag_seconds`, read about five times a second. The standby's keys were not compared with the source's.

| Puts a second | Figure | No standby | A standby | Target |
|---|---|---|---|---|
| 500,000 | Stolen cores | *Unknown*, *9.5*, 0.009 | *11.5*, *3.1*, 0.16 | |
| | Put p99 | Timeouts, 201, 0.72 | 98, 5.2, **2.4** | A tenth more |
| | Sync p99 | Timeouts, 189, 12.4 | 124, 20, 15.4 | |
| | Lag p50 | | 227, 79, 74 | |
| | Lag p99 | | **581, 180, 209** | 100 |
| 1,000,000 | Stolen cores | *15.1*, *4.1*, 0.10 | *11.8*, *0.67*, *1.5* | |
| | Put p99 | Timeouts, 11.8, 0.86 | Timeouts, 13.1, **15.2** | A tenth more |
| | Sync p99 | Timeouts, 30, 12.4 | Timeouts, 32, 32 | |
| | Lag p50 | | 8,307; 530; 228 | |
| | Lag p99 | | **15,026; 16,120; 13,185** | 100 |

Only the three loads marked with timeouts missed requests: at least 3.0, 5.3 and 2.4 million. The first gave no final report within 45 s. Only the third round compares anything.

- **At a million, some shards of the standby stood still for the whole run.** The largest lag was 15.5 to 17.4 s, and the load lasted 16. So they may have stopped during the flood that first writes the keys.
  Our guess is that they fell out of the entries that the source keeps, and waited for a new copy. Whether they catch up under that load was not seen. **This is the worst finding here, and is not traced.**
- At 500,000 the median lag is two and a half round trips. The tail was not traced.
- The puts' longer tail may come from six nodes sharing one machine, and not from the source's work. That is a guess, which only separate machines can test.

## Speed

    edkv bench race EDKV REDIS --node-cores 4 --rounds 1 --duration 10s --shapes set
    start="edkv bench --start --data /dev/shm/X"
    $start --durable --puts 30000 --warm-up 2s --duration 15s
    $start --dispatch --flat-out 16 --warm-up 2s --duration 10s
    large="$start --keys 4000000 --syncs 10000 --generators 10"
    $large --node-cores 3 --puts 1200000 --warm-up 4s --duration 12s
    $large --node-cores 6 --puts 1250000 --warm-up 10s --duration 10s

The files were deleted after each load. The host took under 0.04 cores, and no request was missed, unless a row says otherwise.

| Load | Figure | 0.1.0 | Now | Target |
|---|---|---|---|---|
| A flood, four cores a node | Thousands of puts a second | 1,581 (2.7 stolen); 2,512; 2,770 | 2,847; 3,172; 2,862 | |
| | Redis 8.8.0 | 749; 1,284; 1,405 | 1,232; 1,358; 1,257 | |
| | Ratio | 2.11, 1.96, 1.97 | **2.31, 2.34, 2.28** | 3 |
| | CPU for a put, in µs | 6.07, 4.42, 4.01 | 4.07, 3.66, 4.06 | |
| 30,000 durable puts, and as many gets | Cores | 2.68, 2.81, 2.43 | **3.34, 3.56, 3.48** | 2.6 |
| | Put p99 | 11.5, 11.6, 11.5 | 12.3, 12.5, 12.2 | |
| One city, with 40,000 moves | Searches a second | 24,659; 24,854; 24,610 | **32,225; 31,370; 30,046** | 40,000 |
| | Cores | 1.23, 1.20, 1.18 | 1.12, 1.13, 1.17 | 1.5 |
| | A move's p99 | 1.33, 1.32, 1.35 | 1.10, 1.18, 1.16 | |
| 1,200,000 puts and gets, three cores a node | Thousands of puts carried | 913; 1,200; 1,143 | 1,146; 1,200; 1,127 | The rate holds |
| | Missed requests | 6,850,957; 3,874; 1,377,508 | **1,308,214;** 0; **1,753,243** | |
| | Put p99 | Timeouts, 958, timeouts | Timeouts, 557, timeouts | |
| | Sync p99 | Timeouts, 383, timeouts | **Timeouts, 28, timeouts** | 20 |
| | Sent late, p99 | 446, 362, 610 | 1,163; 3.4; 1,122 | |
| | Cores | 8.3, 8.7, 8.8 | 9.0, 8.9, 9.0 | |
| 1,250,000 puts and gets, six cores a node | Put p99 | 5.4, 3.7, 5.1 | **8.3, 216, 16** | 1 |
| | Sync p99 | 22, 19.7, 21 | **22, 228, 28** | 20 |
| | Sent late, p99 | 0.6, 0.5, 1.5 | 4.2, 214, 14 | |
| | Cores | 15.9, 15.8, 16.1 | 16.3, 16.4, 16.3 | |
| | Stolen cores | 0.19, 0.01, 0.09 | 1.34, 0.01, 0.03 | |

- **The flood.** A put takes 3.7 to 4.1 µs on four cores, against 2.7 on one. The likely cause is that [several loops share each shard](3042-where-the-million-goes.md).
- **Durable puts take a quarter to two fifths more CPU than in 0.1.0.** That contradicts [2980](2980-the-failure-work-measured.md), where they took 2.6 cores against 7.0. These runs had their files in memory, and that is the one difference that we know of. It was not traced.
- **The city** is bound by one shard's lock, on little more than one core. So only a cheaper search would raise it.
- **Beyond capacity the rate holds, with every core busy, but syncs time out.** The load was a fifth over the million, and only about 5% over what the cores carried, so it is milder than the target's. The generators were a second late, and they send the syncs too, so this does not show what a separate light client would see.
- **Eighteen cores carry at most a million within budget,** which [one calm run](3360-three-figures-that-were-worse.md) did. The target is two million. At 1,250,000, most of the new build's tail is its benchmark's own lateness, which is far greater than that of 0.1.0's. We do not know why, so these runs do not compare the nodes.

## A second fault soon after the first

    edkv bench --start --data /dev/shm/X --warm-up 2s --duration 28s --keys 4000000 --puts 600000 --hot-puts 250000 --gets 0 \
        --clients 1008 --in-a-row 16 --generators 8 --pin --node-cores 7 --faults 3s:die:a0,8s:return:a0,20s:die:b

| Step | Figure | 0.1.0 | Now | Target |
|---|---|---|---|---|
| The hot shard's machine dies | Gap | 243, 230, 257 | 250, 241, 244 | 400 |
| | The others' put p99 | 94, 68, 84 | **103, 99, 85** | 1 |
| | The others' sync p99 | 152, 93, 127 | **184, 158, 151** | 20 |
| It returns | Gap | 33, 28, 22 | 38, 20, 20 | 400 |
| | Leads again, in s | 3.8, 2.5, 2.3 | 3.0, 2.4, 3.0 | |
| | The others' put p99 | 43, 8.1, 24 | **68, 32, 47** | 1 |
| | The others' sync p99 | 111, 27, 67 | **171, 83, 114** | 20 |
| Another zone dies | Gap | 250, 277, 242 | 232, 231, 239 | 400 |
| | The others' put p99 | 56, 28, 25 | **77, 29, 28** | 1 |
| | The others' sync p99 | 131, 67, 56 | **191, 75, 65** | 20 |
| The whole run | Missed requests | 15,870; 15,103; 14,863 | 16,574; 15,058; 15,223 | |
| | Sent late, p99 | 9.2, 2.5, 4.4 | 18.6, 6.8, 6.8 | |
| | Stolen cores | 0.24, 0.007, 0.012 | 0.80, 0.007, 0.017 | |

The gaps are met. **The other shards are no better off than in 0.1.0, and worse in every pair of runs, most of all during the return.** The steps lasted 5, 12 and 8 s, so a p99 here is about a step's worst tenth of a second.
Our guess is that the backlog of a gap, some 90,000 puts, reaches the survivors at once, on the connections and loops that the other shards share.

## Not measured

- The million on plain connections from pipelining proxies. `--driver plain` has one request in flight on each connection, and a race has no steady rate.
- A fifth more than the disk can carry, two million puts, and a large node's clean stop.
