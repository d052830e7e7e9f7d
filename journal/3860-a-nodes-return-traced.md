# A node's return, traced

2027-01-10

[3980](3980-the-work-on-speed-measured.md) has the result on separate machines, and what going home in turn costs `edkv home`.

## The problem

When a node returned at the peak, the other shards' put p99 was 59 to 142 ms in the worst second, and nobody had traced that. On twelve servers, the node led again 8 to 10 s after it had loaded, and sometimes over 25.

## The trace

A throwaway build logged each loop's time every 10 ms, each step of catching up, each held writer and each handover. The benchmark logged its own lateness every 20 ms. Three nodes had four cores each and 102 shards, with their files in memory.
The machine was shared with builds and tests, at a load of 30 to 110 on its other sixteen cores.

| Suspect | What the trace showed |
|---|---|
| **The benchmark** | The largest part. With 20 million keys and 450,000 puts a second, the worst seconds were 110 to 260 ms, and the generators were that late themselves. They shared four cores with the relay, which copied 500 MB a second. Most of the time, no put took over 30 ms once it was sent. `--pin` separates them. |
| **All shards going home at once** | Real. 34 handovers began within 20 ms. The home's one client loop filled, and clients were 5 to 9 ms late for every shard. One handover pauses its own shard for 13 to 20 ms. |
| **Survivors' loops** | Real. Sending costs about 2 ns a byte, and snapshots went over all loops, the clients' too. Puts then took up to 10 to 15 ms. |
| Flow control | Once, for 0.3 s, in the largest run. A survivor's worker had under half of its core. |
| Puts that wait for a handover | No. Our client gets its refusal at once, and keeps a queue for each shard. |
| Checkpoints | Probably. Single seconds of 5 to 14 ms come before the return and long after it too, while a worker waits for its core. Not traced further. |

**Catching up waits for the receiver's loops.** A missed entry has about 250 bytes, and takes 1 µs there. Worker *n* sends to worker *n*, and a leader uses as few workers as will do, so one or two loops applied everything.
Twelve servers showed the same: two loops were full and five idle. One slower node fell to one loop, and stopped gaining. The windows and the budget of steps were not the limit.

Shards catch up from the log until they have missed about three quarters of their own size, so the cheaper way is already chosen.
The limit for leading again is therefore the bytes of the node's *own* shards, which are a third: 0.5 of 1.5 GB on those servers, or 1.7 s at 300 MB a second.

## What was kept

| Change | By itself |
|---|---|
| **Handovers in turn.** A thread hands over one shard at a time, and one more for every 16 that wait. | Clients are up to 1.2 ms late, in place of 5.6. The returning shards' put p99 is 2.6 ms in that second, in place of 9.7. The last is home about 0.1 s later. |
| **Spare loops.** A shard with a snapshot or over 1 MiB to send moves to a loop that has no clients. Up to half of the loops are used so. | With nine nodes, catching up took 0.95 s in place of 1.55. That was on three loops of four, before the bound of a half. With three nodes, where two loops worked either way, nothing changed. |
| **Homes have permits of their own.** A home that slips behind waits for no other shard's permit. | Not measured. Before it, five homes were once 0.4 s late, probably for that reason. |

Each figure is from one pair of runs. **The three were not timed together.** Four bugs were fixed on the way: [3860](bugs/3860-a-successor-queued-for-its-last-entries.md), [3861](bugs/3861-a-lifted-limit-admitted-a-whole-backlog.md), [3862](bugs/3862-a-rebooted-node-heard-nothing-for-a-second.md) and [3863](bugs/3863-unverified-replicas-kept-a-node-from-leading.md).

## What lost: a node's own shards first

The flag that a starting node reports covered only the shards whose home it is. The leaders of its other shards sent nothing old meanwhile, for up to 10 s. No format changed. It is [kept as a patch](attempts/3860-own-shards-first.patch), with its tests.

By itself, the node might lead 0.8 to 0.9 s after loading, in place of 2.0. In the simulator, behind links of 60 MB a second, all shards were home after 0.6 s, and had caught up after 3.7. With the changes above:

    edkv bench --start --data /dev/shm/X --keys 10000000 --shards 102 --puts 300000 --gets 150000 --node-cores 4 \
        --generators 2 --pin --warm-up 0s --duration 19s --faults 1s:die:a,11s:return:a

| Six runs each, in turn | `6eb4aff7` | Own shards first |
|---|---|---|
| Leads again, in s from its start | 6.4, 3.8, 5.2, 4.1, 4.7, over 8 | 3.9, 2.8, 3.8, 4.1, 3.6, 3.3 |
| The other shards' put p99 in the worst second, ms | 14, 6.3, 13, 2.7, 3.1, 4.1 | **285,** 6.9, 11, **80,** 8.4, 17 |
| The returning shards' | 18, 5.3, 13, 6.9, 12, 4.0 | **1,983,** 9.4, 66, **877,** 4.9, 20 |
| Writes held by flow control | None | **1,234,** 0, **153, 682,** 0, 0 |

No answer was wrong. In the first run, 910 requests timed out. The last three had the bound of half the loops, which was meant to cure that, and did not.

**The node now led while catching up kept its workers full.** Our guess is that its own new entries then queued for over 100 ms, so that flow control held its writers. No bad run was traced.
The limit on catching up aims at a short queue, and so at full loops. It would have to leave a node that leads some idle time. Servers of eight cores, whose links carry half of what these did, may never get there. That was not tried.

Handing over each shard as soon as it has caught up was tried once too. The last was home as soon, and the same risk applies.

## What stands in the way

- **The other shards miss their budget.** Their worst second is a few milliseconds, as are some seconds with no fault. With four cores, a survivor's two client loops, two workers, log and checkpoints do not fit.
- **A node still catches up three times the bytes that leading needs,** for the reason above.
- **Catching up can fill a survivor's link,** and then delays its clients. It takes 25 ms of queue for jitter.
- An idle node is rebuilt over half of its loops, in place of all. That was not timed.
- Nothing here has run on separate machines.
