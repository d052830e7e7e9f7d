# Go and Java on their own libraries

2027-01-10

Dispatch services are written in Go and Java. With default settings, their four libraries hung for 10 s when another zone was cut off, and doubled fares.
We wanted no call over 2 s in such a cut, no error in a rolling restart or when nodes are added, pings under 1 ms beside durable writes, and no fare counted twice.

We built go-redis 9.24.1, rueidis 1.0.81, Jedis 8.1.0 and Lettuce 7.9.0 from their sources, outside this repository. Debian 12 has none of them, so CI replays their requests.

## The choice: a short timeout, and ids

A zone that is cut off sends nothing, so no node can free the client. Only the library's timeout can. A short one used to double fares, and `ED.ONCE` has ended that.
So [the settings](../docs/guide/go-and-java.md) give up after 250 ms, read the map again, and repeat the request. The node's budgets stay as they were, for programs with default settings.
The cost is that every write which is not safe to repeat needs an id, and slow commands need a second client.

| Tried | Result |
|---|---|
| A timeout of 300 ms | Jedis took up to 1.6 s in a cut: it tries a node twice, and may then ask the dead seed for the map. 250 ms gave 1.3 s. |
| Lettuce with its own delay between reconnections | A node that had been down for 5 s got no call for 3.8 s after its return, since the delay doubles. A constant 100 ms gave 0.6 s. |
| Lettuce with a refresh every 500 ms | It works, but each refresh opens a connection to every address: 12 a second for one client of three nodes. It now refreshes after a timeout. |
| Jedis without the loop in `call` | One `Could not get a resource from the pool` in 33 additions of a node. By reading, a refresh that lacks the new node closes the pool that a `MOVED` has just opened. It did not come again, so that is not traced. |
| Transactions for the mark and the read | Not tried. Lettuce's cluster API has none, so all four use `WHOLE`. |

## Three faults of the node

When a shard's lead returns, a node [sends commands back](2501-one-decision-and-no-guessed-retry.md) with `ASK` until that connection sends `ASKING`. The rows of go-redis and rueidis said that they always do.
That had been read, and was wrong. `INFO errorstats` kept rising after two handovers.

- **go-redis** sends `ASKING` through its separate pool for pipelines. The refused connections got 27 `ASK`s a second for good, and each made the library read the map.
  `MOVED` to the same address would make it drop the connection, but uses up one of its four tries for each such connection of the pool. Closing after a second, as for Jedis, could cut a pipeline, which go-redis would repeat.
  So the node closes the connection after its second `ASK`, if that request came alone. The count then stopped at 6.
- **rueidis** takes any redirection to the same address for a moved host. It opens a new connection, and closes the old one 5 s later. After `ASK` it keeps its slots on the old one, so calls took 0.8 s at that close.

| What rueidis is told | Result |
|---|---|
| Always `ASK` | 14 a second, and then the stall |
| Always `MOVED` | 1,190 of them, and calls of 170 ms. A command that came from another node's `MOVED` stays on its connection, and loops. |
| `MOVED` and `ASK` in turn, for lone commands | Not run. `DoCache` is never lone, and a `MOVED` behind an `ASK` would overtake it. |
| `MOVED` once, and then `ASK` | Chosen. 68 and 20, all within 2 s, and no call over 40 ms |

A dedicated connection of rueidis follows neither, so the node closes it after 6 s. That was read, and not run.

**A new node was listed as failed,** so go-redis refused the calls for its slots. A node that had never been heard counted as silent since the listener's own start, and a new node leads shards before two of its heartbeats
have arrived. Polling `CLUSTER NODES` showed `master,fail` for up to 2.9 s, for each of six new nodes. Its silence now counts from when the listener first saw it in the placement, and the same polling shows none. The settings' 30 tries had hidden this.

## The figures

`edkv dev` had 12 shards, and zones 6 ms apart. Each library had eight callers of pings, four of fares, and one that put, read and synced trips. A caller repeated a call that had failed, so one fault can give many errors,
and the defaults' fares are doubled by the caller too. Each cell is **defaults, then the settings**. The node was a test build, on a busy machine.

| | go-redis | rueidis | Jedis | Lettuce |
|---|---|---|---|---|
| A ping's p50 in ms, alone | 0.27; 0.25 | 0.29; 0.21 | 0.26; 0.24 | 0.58; 0.57 |
| The same, beside durable writes | 0.21; 0.21 | **3.3**; 0.18 | 0.18; 0.18 | **4.8**; 0.36 |
| Crashes, 5 and 35: errors other than `LOST` | 902; 0 | 2,323; 0 | 0; 0 | 0; 21 |
| The same: the longest call | 0.3 s, but 5 s of errors; 0.7 s | 0.7; 1.0 s | **3.6**; 0.2 s | **9.2**; 0.6 s |
| Rolling restarts, 1 and 3: errors | 0; 0 | 933; 0 | 0; 0 | 0; 0 |
| Adding nodes, 3 and 6: errors | 6; 0 | 0; 0 | 0; 0 | 0; 0 |
| Cuts of another zone for 10 s, 1 and 6: the longest call | **10**; 0.9 s | **10**; 1.4 s | **10**; 1.3 s | **10**; 0.8 s |
| Fares counted twice, in 5 and 70 crashes | **2**; 0 | **4**; 0 | **3**; 0 | **3**; 0 |
| The same, in 2 and 30 stalls of 2.6 s | 0; 0 | **1**; 0 | **1**; 0 | **5**; 0 |

- All 62,998 trips that were charged in the 100 faults were there at the end. Pops were not run.
- **The pings' p99 was not under 1 ms:** 0.7 to 3.3 ms beside durable writes, and 1.0 to 5.3 ms alone. Other programs shared the cores, so the tail says little.
- In the second 35 crashes, all four libraries made no progress for 85 to 95 s, and the cluster was once not ready after a stall. The machine had run out of memory then, and the nodes' logs were not kept, so that cause is likely and not traced.
  Those faults count for the fares, and not for the times or errors. A further 35 crashes gave 0.6, 1.0, 0.2 and 0.6 s, 22 errors of Lettuce, and no doubled fare.
- With defaults, two pings of go-redis failed with `ASK` in a stall, after its four tries.
- The six errors of go-redis when nodes were added came from the third fault above, which was mended after these runs.
