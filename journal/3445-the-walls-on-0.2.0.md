# The old cases and the walls, on 0.2.0

2027-01-10

A tester who wrote none of the code ran the release build of `58d53b10` on twelve cores that nothing else used. Other tests ran on the rest of the machine. The scripts are not in the repository. Every run is below.

**No answer was wrong, and no synced put was lost.** Several targets for speed are missed, and one failover is slower than in 0.1.0.

## The cases of 0.1.0

These are the scripts of [the earlier page](3350-old-cases-the-upgrade-and-a-newcomer.md), with fresh seeds.

| Scripts | Result |
|---|---|
| 20 cases of serving, libraries and the public interface, and 3 variants | All exit as right, but one tests nothing now: see below |
| Automatic pipelining with ioredis 5 | **Fails,** as the manual says |
| Power cuts, with 1, 3 and 5 replicas | **8 of 20 seeds fail,** each by [the needless `LOST` after a split](../docs/known-issues.md#splits): 88849082 to 84, 88849086, 88849182, and 88849282 to 84 |
| The same, with `ED.MARK key SHARD` | None of 14 fails |
| Stored data of four earlier builds | All open |
| `upgrade` from 0.1.0, with 3 and 5 replicas | Pass, with no put lost |
| `upgrade-crashes`, with 3 and 5 replicas | Pass. 5,247 and 4,917 unsynced puts were lost, in spans of at most 120 ms |

The case in which redis-py narrows a mark of ioredis gets its bare `ED.MARK` refused, and then syncs with the error's text. So it shows only that such a mark is no longer given.
The harness of the serving cases also finds a leader by a bare `ED.MARK`. So I ran the eight cases and variants that still used it again, with `SHARD` in the harness. Each ended as before.

## The walls

Each node has two cores and its own network namespace. Real packets take 4 to 8 ms a round trip, under BBR unless a row says Reno. *Bystanders* are the shards whose home is sound.
Times are in ms, and the budget is a put p99 of 1 and a sync p99 of 20. **Each row is one run.** The figures of 0.1.0 are from earlier runs, and were not taken in turn with these.

| Case | 0.1.0 | 0.2.0 | Target | The script |
|---|---|---|---|---|
| `gray_zone`: 2% and 5% loss | Sync p99 28, 31 | 13.0, 12.6, with no cut and no failed request | In budget | Passes |
| The same: 2% loss, Reno, MTU 1,500 | Timeouts | In budget after 2 s | 2 s | Passes |
| The same: 50 ms more delay, alone | Sync p99 61 | In budget after 2 s | 2 s | Passes |
| `gray_machine`: a CPU quota, and stolen cores | Put p99 31, 5.7 | 0.4, 0.4 in the last 4 s. The longest gap was 237 | In budget | Passes |
| The same: stalls of one disk, or of each in turn | Sync p99 11 to 15 | 10 to 14 | 20 | Passes |
| The same: three one-way cuts, and then a stalling disk without a zone | A gap of 260, and sync p99 196 | **A gap of 689, and sync p99 194** | 260. The 194 is inherent in three replicas | **Fails** by the 194 |
| `heal` | Slowest put 28 | 41 | 50 | Passes |
| `sole_link`, for 23 s | Sync p99 150 | 13.6 | 20 | Passes |
| The same: 0.5% loss, Reno, MTU 9,000 | A third of requests fail | None fails by the loss. Sync p99 **27.5** | None, and 20 | **Fails** |
| `power`: an unprepared reboot in an outage, and a power cut | 48 of 96 shards serve | **48 of 96,** in each | 96 | **Fails** |
| A copy with `prepare-reboot`, and with `volume_rollbacks never` | | 96 of 96 at the first look, after 3 s | 96 | Passes |
| `peak_failure`: the bystanders' worst second | Put p99 7 to 9, sync 24 to 28, in returns | Put p99 **1.5.** Sync p99 17.5 in returns, and **52** in one second of the outage | In budget | **Fails** |
| The same, under Reno | | **1.1,** and 14 | In budget | Passes |
| `many_shards`, 102: the bystanders' worst second | Put p99 3 to 6 | **1.1,** and sync p99 16 | In budget | Passes |
| 819 | Put p99 287 to 717 | **17,** and sync p99 **84** | As with 102 | **Fails** |
| 2,048 | Over 66,000 of their requests fail | None fails. Put p99 **79,** and sync p99 **135** | None fails | **Fails** |
| `tls_storm`: 9,000 clients, P-256 and RSA | 3.8 s, and 9 to 10 s | **2.4 s and 3.1 s,** on three cores | 1 s on eight | **Fails** |
| `map_storm`: 9,000 of `CLUSTER SLOTS`, and of `ED.SHARDS` | 2.8 s for the first | 0.47 s, **0.64 s.** Put p99 under 1, sync p99 **84, 119** | 0.5 s | **Fails** |
| `add_node` | 35 MB a second | **135.** The moving zone's put p99 was **20** | 200, in budget | Passes |
| `big_set`: 4 million members lead again after a crash, and a wipe | 7.9 s, 7.3 s | **3.4 s, 2.8 s.** A bystander's put p99 was **25** in one second | 2 s | Passes |
| The same: bytes for a member | 108 | **108** | 73 | |
| `much_data`: 30 million keys lead again after a crash, a stop, and a wipe | 21, 16, 11 s | **8.9, 8.8,** 7.9 s, on two cores | 6, 6, 11 s, on eight | Passes |
| The same: GB read at a start, for 3.1 GB in memory | 7.1 | 3.6, 3.3 | 1.3 times the data | |
| `checkpoints` | Sync p99 8 to 10 | 8.4 to 14.3 | 20 | Passes |
| `many_nodes`: 150 nodes, and a zone freezes | 683 elections in 0.29 s | 683 in 0.30 s | 1 s | Passes |

A script's own limit is often looser than the target, so a pass can hold a miss.
In the first row's run, the shards had not come home before its third fault, a delay, which so tested nothing. That is why the delay also ran alone.
The serving cases' second runs used three other cores during `add_node`, and for parts of the lossy `sole_link` and of `big_set`.

## The failures

- **A node that can send and cannot hear sometimes keeps its shards from serving for 0.5 to 0.7 s.** I ran that cut alone, in turn with 0.1.0, and then three more times with logs. Each of those nine runs fails the script, on both builds, since its span of 4 s includes the failover.

  | | 0.1.0 | 0.2.0 | 0.2.0, with logs |
  |---|---|---|---|
  | Longest gap | 277, 283, 286 | **716,** 265, 259 | 252, 264, **520** |
  | Seconds from the heal until home | 0.8, 1.0, 1.1 | 2.5, 2.7, 2.6 | 2.5, 2.7, 2.7 |

  In the logged case, the old leader stopped leading all its groups within 16 ms. The meta group served on `c0` 50 ms later, but all 22 shards only after 350 ms, and all on `b0`. The log says no more, so the cause is not known.
- **`peak_failure`'s 52 ms** struck the syncs of all zones alike, in the second second without zone a, while puts stayed near 1 ms. So the one remaining link stalled, and not a node. The suspect is BBR's probe, which came in that second in a later run with `ss`. This is not confirmed.
  Neither that run, with 22 s of outage, nor one of 8 s whose sampler had a bug, nor the run under Reno had the stall. They were for finding the cause, and the failure stands.
- **The lossy `sole_link`** is the miss that [the page on spare connections](3062-a-spare-connection.md) has. Each lost packet costs a round trip.
- **`power`** stops as [the known issue](../docs/known-issues.md#a-shard-stops-until-an-operator-acts) and the promises' limits say. Both remedies work. The systemd unit, which prepares a reboot by itself, was not part of the run.
- **`many_shards`** is worst in the seconds of the death, the restart and the way home. With 2,048, the survivors then use up to 1.9 of their two cores. No write was throttled.
- **`tls_storm`** spends 1.9 and 7.5 s of CPU on handshakes, which now have their own threads. The script fails since `reception` would still need 1.3 s for 20,000 clients with RSA.
- **`map_storm`** takes 1.0 s of the node's CPU for 1.3 GB of answers. Why syncs wait meanwhile was not traced. The benchmark also reported a gap of 864 ms, which may be only a shard's idle time, at 15 puts a second for each.

While only the link from `a0` to `b0` was cut, both nodes' `ready` metric was 0, although each served its shards within budget.

The known issues now have the deaf node and the missed targets, and the new figures for 2,000 replicas.

## Not run

- Three runs of each row in turn with 0.1.0.
- Ten minutes without a zone, BBR with loss on the one link, and CUBIC, which this kernel does not offer.
- Nodes of eight cores, for which the targets of restarts and of TLS are set, and a capped disk.
- The bytes written when few of the keys take most puts. The even fills of `much_data` wrote 1.8 to 2.1 for a byte put.
- A second zone's death soon after a return, and links that turn narrow in spells. No script here has those.
