# A node's own shards first

2027-01-10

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

## The design

| Change | By itself |
|---|---|
| **Own shards first.** The flag that a starting node reports now covers only the shards whose home it is. The leaders of its other shards send nothing old meanwhile, for up to 10 s. | The node may lead after 0.8 to 0.9 s, in place of 2.0, with 1 GB missed. In the simulator's `narrow-start`, all shards are home after 0.6 s, and all have caught up after 3.7. |
| **Handovers in turn.** A thread hands over one shard at a time, and one more for every 16 that wait. | Clients are up to 1.2 ms late, in place of 5.6. The worst second of the returning shards has a put p99 of 2.6 ms, in place of 9.7. The last is home about 0.1 s later. |
| **Spare loops.** A shard with a snapshot or over 1 MiB to send moves to a loop that has no clients. | With nine nodes, catching up took 0.95 s in place of 1.55. With three, where two loops worked either way, nothing changed. |

Each figure is from one pair of runs. Four bugs were fixed on the way: [3860](bugs/3860-a-successor-queued-for-its-last-entries.md), [3861](bugs/3861-a-lifted-limit-admitted-a-whole-backlog.md), [3862](bugs/3862-a-rebooted-node-heard-nothing-for-a-second.md) and [3863](bugs/3863-unverified-replicas-kept-a-node-from-leading.md).

| Other option | Verdict |
|---|---|
| Each leader puts homes first, with no flag | It already did. But a leader with few shards for that node has permits for all of them, and cannot know of other leaders' homes. |
| Each shard goes home as soon as it has caught up | Tried once: the last was home after 0.8 s, as with the flag. The handovers then share the link with other homes' backlogs, and paused for 30 ms. It would relieve survivors a little sooner, and is the next thing to try on separate machines. |
| Spread over every loop that has no clients | **Tried, and cut to half of the loops.** The node now leads while it catches up. In one run of three it held its own writers, and 910 requests timed out. That three full loops of four were the cause is a guess. |

## Everything together

    edkv bench --start --data /dev/shm/X --keys 10000000 --shards 102 --puts 300000 --gets 150000 --node-cores 4 \
        --generators 2 --pin --warm-up 0s --duration 19s --faults 1s:die:a,11s:return:a

RESULTS

## What it costs, and what is left

- **The other shards miss their budget.** Their worst second is a few milliseconds, as are some seconds with no fault. With four cores, a survivor's two client loops, two workers, log and checkpoints do not fit.
- **The returning node serves while it still catches up,** so its own shards' syncs queue behind that for a few seconds.
- Its other shards have two current copies for longer, and its own for less long. One that needs the node for its quorum does not wait.
- A node of 0.1.0 or 0.2.0 keeps its flag until all its shards have caught up. Among leaders of this build, it therefore gets its other shards 10 s late.
- An idle node is rebuilt over half of its loops, in place of all. That was not timed.
- **Catching up can still fill a survivor's link,** and then delays its clients. It takes 25 ms of queue for jitter. Now that the last two thirds are not needed for leading, they could yield sooner.
- Nothing here has run on separate machines.
