# Repairing without an operator

2027-01-05

Among a thousand machines, one dies about every day. Its shards ran on two copies, and those that it had led took 4 to 8 ms
a put, until an operator ran `edkv node replace`. [The runbook](../docs/operations/troubleshooting.md#repair) says what happens now.

## The choices

Only the chosen design was built. The others were rejected by argument, and have no figures.

**Repair is a drain that the planner orders.** It sets a node's duty to `Dead`, and ordinary moves do the rest. A move is safe whether its
nodes are alive or not, so a wrong suspicion costs copying and never data. No rule of the protocol changed.

**Who is silent.**

| Option | Verdict |
|---|---|
| The registry's leader probes every node | It needs a thousand connections, and each new leader begins knowing nothing. |
| Each shard's leader reports its silent followers | Nobody watches a node that holds no replica, so its return goes unseen, and so does its fitness to receive one. |
| Heartbeat counters in the gossip | Chosen. It needs no new connection, and every node has an opinion ready when it comes to lead the registry. |

The heartbeats also carry each node's capacity and each shard's size. By calculation, that is about 30 kB/s from each of a thousand nodes, twice
what an idle one sent before. It has not been measured at that size. `CLUSTER INFO` has [gossip of its own](062-what-cluster-info-says.md) about which shards
serve, four times as often and in one byte a shard. The two overlap, and have not been merged.

**Against storms.** Each rule has a trial in the simulator.

| Danger | Rule | Seeded bug, and the first seed that catches it |
|---|---|---|
| A lost zone, or a planner that is cut off | More than a third of a zone silent, or half of the cluster, is an outage | `repair-an-outage`, 11 |
| The last node back from an outage has long been silent | Silence counts afresh after an outage | `count-silence-through-an-outage`, 11 |
| A node that keeps failing | It waits for work, twice as long after each repair. The count is in the placement | `reinstate-at-once`, 53 |
| Repair fills a node, and so stops its other shards' puts | All that is placed on a node must fit in four fifths of its capacity | `repair-without-room`, 5 |

Repaired nodes go on counting as silent until an operator removes them. So a fault that kills each node to which a shard is moved takes just over a third of a zone, and then stops.
Room is judged by capacity and not by free space, since a report of free space is out of date as soon as a move begins.

## Measured

At `f9d6ba2`, with six nodes, the load and the relay all on six cores of a busy machine, and 400,000 keys. The node that dies leads the registry and 11 shards, and
holds half of all shards. The figures for puts are of the other 53 shards.

    EDKV_LINGER=0s taskset -c 16-21 edkv bench --start --nodes-per-zone 2 --threads 1 \
        --event repair --repair-after 4s --duration 27s [--puts 30000]

| Puts a second | Rebuilding took, s | Put p99 in those seconds, ms | In runs with no event | The floor's |
|---|---|---|---|---|
| 150,000 | 6.3, 6.4, 7.0 | 10.8, 11.1, 12.7 | 13.7, 13.1, 10.6 | 0.61, 0.75, 1.1 |
| 30,000 | 6.1 to 6.6, in six runs | 0.56, 0.55, 0.47, 0.66, 0.53, 0.51 | 0.49, 0.61, 0.50 | 0.33, 0.36, 0.40 |

**The target of 1 ms at Kestrel's load has not been shown.** Six cores cannot carry that load on six nodes, with or without a repair. No answer was wrong, and each run had
24 elections: a failover and a handover for each of the dead node's 12 groups. An earlier run at full load, before the fix below, rebuilt in 9.4 s.
Two of the lighter runs had a second whose p99 was over 1 ms. One was 1.3 ms, as the rebuilding began. The other was 102 ms, with a sync p99 of 203 ms. Its table was
not kept, so its time and cause are unknown. Another cluster of 96 nodes was using the same disk.

That cluster, on loopback under a light load and with the default of one minute, was whole again 61.5 s after a node's death, with six elections. The loss of a
zone then brought 64 elections for 64 shards, and no move. `edkv torture check` found every promise kept. It is one run.

The simulator passed seeds 0 to 6,399 before the fix below, and 0 to 399 and 10,000 to 13,999 after it.

## What was wrong at first

- Only the registry's replicas judged silence. When repair moved the registry's lead to a node that had not held it, the moves paused while that node
  began to listen: for 5 s in a run of twelve nodes. The simulator had passed, since its trial asked only that repair end. It now asks that the moves never pause.
- Two new tests expected a returning node to get its old number of shards back. Leaders and followers are evened out separately, so it may get one fewer.
  The end-to-end test now has nine shards, which divide evenly, and checks the leaders too.

## Not done

Repair does not weigh processor time, does not use a spare zone, and does not replace a node that is heard but sick, or that keeps returning within `repair_after`.
The other end-to-end tests, and torture's scenarios with spare nodes, run with repair off: it could otherwise end a wait that the code under test should have ended.
