# A sick node steps aside

2027-01-10

[A second reading](2762-a-second-reading-of-stepping-aside.md) has since left out slow disks and backlogs as causes, and [a third](3060-stepping-aside-lands.md) has brought it into the product.

## The problem

A leader was replaced only when it had all but stopped. With 2% of one zone's packets lost under Reno, nearly all of that zone's requests failed for 45 s, and no shard moved. `edkv home` by hand mended that in 0.5 s.

## The design

Each node takes one reading in each lease, and exchanges it with the voters of its shards. It steps aside if most of them are clearly free of its symptom for five readings. Raft gets one flag. The shards leave by ordinary handovers.

The hard part is not to see a fault. It is to tell a fault from the node's own load, which would follow the shards to the next node.

| What looks like a fault | What tells them apart |
|---|---|
| A queue of the node's own entries lengthens its round trips | That queue delays only its questions. Two clocks' offset from a calm moment shows whether the answers are slower too |
| Its writers wait | It counts only if the peers send twice as much, with no backlog |
| Its own threads crowd its cores | Their time is taken off the waits, and a node whose cores are full is never sick |
| Nodes on one machine are starved unevenly, by chance | Nodes with the same machine, cores and cgroup are not compared on waits. A timer that is late beyond all waits still shows a stopped process |
| A zone is far away by design | A round trip must be twice the shortest ever seen. Peers tell a restarted node what that was |

Pulses ride on the connection of the leases. Reading the grants alone would not do: those go only from a leader to its followers, and the question is whether the followers reach each other.

## Figures

Three nodes of two cores, on 32 AMD EPYC cores, with real packets under Reno, an MTU of 1,500, and 150,000 puts and 3,000 syncs a second. Each spell lasted 6 s. Three runs, in which no answer was wrong and no epoch was cut.
The build lacked the later guards below, the counts of lost packets, and several connections to a peer. Clients had no delay to any node. A calm put p99 was 1.1 to 1.4 ms there. The old build was not run beside it.

| Fault in zone a | It led nothing after, s | Its shards' sync p99 from 2 s on, ms | Longest gap, s |
|---|---|---|---|
| 50 ms more round trip | 1.3 | 16 to 22 | 0.07 |
| Stopped for 30 ms in 100, as a relapse | 0.6 to 0.8 | 14 | 0.07 |
| 2% loss | 1.1 to 1.9 | 15 to 21 | **0.5 to 0.9** |
| Two busy processes on each core, as a relapse | 0.8 | 14 | |
| Flushes of 300 ms, as a relapse | 0.8 | 17 to 21 | |
| 50 ms and 1% loss together, twice | 0.9 to 1.1 | **15, up to timeouts** | **4.7 to 5.4** |
| 50 ms more on every link | Nothing moved | 61 | |

**The last fault misses the target of 0.5 s, and its relapse was worse than its first spell.** The verdict comes in time. But by our reckoning the leaders have by then taken a whole window of 250 ms, which a collapsed connection needs seconds to carry.
Only a shorter window, or more connections, can shorten that with no loss. With a backlog, the shards also went unevenly, 21 to 43, since a leader waits only half a lease for its chosen successor.

## Wrong guesses

The simulator found each of these.

- A leader that has lost its lease holds no writer and has no late tail, and so looked well in the worst of a backlog.
- When all links narrowed at once, every node stepped aside, on its peers' readings from before the fault. Those had waited in the queue. A reading is now dated by its sender's clock.
- A zone that returned filled its own links with what it had missed, and stepped aside again. So did a new home.
- One question at a time spared narrow links, but left no readings when round trips passed a lease.
- A fading sum of lost packets kept a well node away for five seconds more.
- A node handed its shards to a peer that had the same fault but led nothing, and so had no verdict.

## Not done

Probation and the challenges of a stalled leader remain, so the code has grown. A pulse is small, and cannot show a path that drops large packets.
A node whose links are only narrow does not step aside if its peers lead nothing, since idle links show no width.
