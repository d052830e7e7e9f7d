# A disk for each node

2027-01-08

**The stalled flushes were the shared disk's.** With a disk for each node, 30 million keys went through a restart and a power loss with no flush over 50 ms, and no collapse. No answer was wrong in any run.
**Two parts of the question stay open:** this network cannot carry the megacity, and it misses the budget long before a node's cores are busy.

## The question, written before the runs

On 32 cores, all nodes shared one disk and one set of cores. A returning node [stalled the others' flushes](1061-large-restarts-and-a-shared-disk.md): sync p99 was 150 to 280 ms, and the run with 30 million keys
collapsed on the disk. Put p99 was [20 to 280 ms for seconds after a return](1060-the-megacity-at-full-size.md#what-is-left).

**Is that edkv's fault, or the shared machine's? With a disk and cores for each node, what do a crash and return, and a zone's loss, cost at the peak? Does every answer stay right through
real power losses and partitions? And what does one machine of eight cores carry in budget?**

The layouts must match the earlier ones, so that only the machines differ: three servers of eight cores for the megacity and the steady rates, and then nine for the 30 million keys.
Six smaller machines send the load, and one records and checks the promises. The network is tunnelled, so the null server runs on the same machines. The budget there is a put p99 within 1.25 times
the null server's, and a sync p99 under 20 ms.

**We do not ask whether 60 machines carry five million puts a second.** That question must wait until the targets on one machine are near, and they are not.

## The machines

The program was `1588b089`, with default settings, on AMD EPYC virtual machines. Round trips were a-b 4 ms, a-c 6 and b-c 8. Each server had its own file system of 8 GiB, where most flushes took under 2 ms.
Each zone's two load machines sent the traffic of that zone's shards. These are all the runs, one of each, and they took 41 core-hours.

- **A machine's packets all pass through one thread,** the tunnel. It took 0.5 to 0.8 of a core at our lowest rate.
- **The hosts took up to 1.7 of a server's cores,** now from one server and now from another. Processors can also differ twofold.
- **A power loss** kills the processes without closing their connections, and drops unflushed writes. We deleted the freshness marker too, as a reboot would. A machine that *dies* is first cut off from every other.

## Thirty million keys on nine servers

    edkv bench --addr a0:7000 --keys 30000000 --puts 350000 --generators 2 --turn 1ms --zone a --home-only --part 1/2 \
        --begin-at - --expect-faults 10s:restart:a0,30s:crash:b1,45s:return:b1

There were 2,048 shards, and as many gets as puts. `--turn 1ms` spares the tunnel some packets, and adds up to 1 ms. A node used 1.1 to 1.6 cores and 2.8 GB of memory, and wrote 60 MB a second. Its tunnel took 0.7 to 0.9 of a core.

| Run | Step | Gap of the struck shards, ms | The others' put p99 | Their sync p99 | Leads again after |
|---|---|---|---|---|---|
| First | Each of the ten calm seconds | | 10.7 to 13.2 | 26 to 30 | |
| | a0 restarts | 100 | 11.7 | 30 | 4 to 5 s |
| | b1 loses power | 275 | 12.9 | 32 | |
| | b1 starts, 15 s later | 98 | 13.2 | 33 | **11 to 12 s**, of which 7 to start |
| Second | Each of the ten calm seconds | | 12 to 92 | 27 to 174 | |
| | Zone b's servers die | 395 | 22 | 59 | |
| | They start, 10 s later | 105 | 28 | 75 | **7 s**, of which 5 to start |
| | Zone c's servers are cut off from the other servers | 189 | 25 | 47 | |
| | The cut heals, 5 s later | **447** | 37 | 69 | 2 s |

- **Both runs miss the budget of 20 ms, even before their faults.** Chance alone left gaps of up to 112 ms.
- **142 and 1,137 requests failed,** of 42 million in each run. On the shared disk, 864,393 had failed in 24 s.
- **No flush that we counted took over 100 ms.** Three took over 50, all while the keys were first written. A node's counts are lost when it stops, but no node logged a slow flush either.
- **In the first run, the others' worst second had a sync p99 of 39 ms,** against 170 on the shared disk.
- **The second run was noisier,** and the hosts took a core from each of two servers. Four of the eight seconds after zone b's start had a sync p99 of 114 to 120 ms on the other shards. A calm second had 174, so we cannot say whether the return caused those.
- **The gap of 447 ms after the cut healed was not traced.**
- **No leader stepped down without a fault or a return,** not even after `init`. So [those step-downs](1061-large-restarts-and-a-shared-disk.md#what-remains-of-a-thousand-nodes) on four cores were probably for want of cores.
- **The slow start is not only `/dev/shm`'s,** as we had suspected. After a power loss, the target of 5 s is missed here too.

The last column is from the nodes' logs. `home_after_s` gave 6.8, 14.1, 13.8 and 9.5: it asks about one shard at a time, so across zones it adds seconds.

The null server, with a tenth of the keys, had a put p99 of 7.3 to 10.4 ms on the load machines of zones a and c. The first run's other shards had 11.7 to 13.8 there, which is **1.2 to 1.6 times** as much, machine by machine.
Zone b's part is void. The power loss had killed b1's null server too, and we forgot to start it.

## The megacity on three servers

**The tunnel cannot carry it.** In a trial of 15 s with `--in-a-row 16`, the null server's put p99 was 299 ms on the hot shard and 216 on the others, and a0's tunnel took 0.95 of a core.
So we gave edkv fewer packets, with `--in-a-row 64 --turn 1ms`. a0 died at 10 s and started at 20, and b0 did so at 35 and 45.

Puts to zone a timed out from the fourth second, before any fault, and **4.7 million of 36.7 million requests failed.** The tunnels took 0.8 to 0.98 of a core, while the hot shard's leader used 3 to 5 of its eight.
The gaps were 454 and 372 ms at the deaths, and 90 and 124 at the returns. No flush that we counted took over 50 ms.

From 16 to 20 s, with a0 down and so one follower fewer to send to, the same load had a put p99 of 14 to 20 ms. That points at the network, but does not prove it: the null server's run with these flags failed to start, for the same oversight.
**The slow seconds after the hot node's return on 32 cores remain unexplained.**

## Steady rates on three servers

There were 4,000,000 keys in 64 shards, as many gets as puts, and a sync for every 50 puts. Each run lasted 60 s. A cell gives zones a, b and c, in ms.

| Puts a second | Put p99 | The null server's | Sync p99 | A node's cores | Cores that its host took |
|---|---|---|---|---|---|
| 60,000 | 5.4, 5.7, 16 | 4.6, 4.6, 37 | 17, 17, **35** | 0.7, 0.7, 0.7 | 0.2, 0.0, 1.5 |
| 150,000 | 8.3, **21**, 9.0 | 7.9, 15, 54 | **26, 40, 25** | 1.0, 1.3, 1.0 | 0.1, 1.7, 0.4 |
| 150,000, with `--turn 1ms` | 7.8, 5.3, 13 | Failed to start | **20.1**, 18, **29** | 1.0, 1.0, 0.9 | 0.2, 0.0, 0.0 |

The second row came first. It missed, so we tried no higher rate, and replaced b0's machine before the other runs. **No whole run was in budget.** At 60,000, the two servers whose hosts left them alone were.
So a machine led 20,000 puts a second in budget and 50,000 near it, on one core of its eight. That measures this network, and gives only a floor for a real one.

## The promises

`edkv torture load --puts 10000 --charges 400` ran beside each run with faults, on all 64 shards or on 270 of the 2,048. `edkv torture check` found every promise kept.

| Run | Operations | Syncs that succeeded | Acknowledged writes lost, as the rules allow | Longest loss, of a window of 250 ms |
|---|---|---|---|---|
| The megacity | 1,978,256 | 58,226 | 60 | 9 ms |
| A restart and a power loss | 2,223,460 | 178,002 | 42 | 50 ms |
| A zone's death, a cut, and then a power loss of all nine | 2,778,759 | 202,900 | 867 | 209 ms |

That last power loss came after the benchmark had ended, under the checker's load alone. The last handover home came 8 s after the nodes were started.
We gave the checker no times without a majority, so its rule for promise 5 checked nothing.
