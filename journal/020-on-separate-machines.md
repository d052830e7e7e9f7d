# On separate machines

Begun on 2027-01-04, and added to since.

One machine cannot lose power under one node, give two nodes different clocks, or carry ten times Kestrel's load. So
these runs used virtual machines (AMD EPYC, 8 cores and 32 GiB each, Linux 6.18), with delay added between zones: a-b
4 ms, a-c 6 ms and b-c 8 ms, and 4 to 8 ms to zones d and e. Timing was the default throughout.

They are a poor likeness of a data centre in two ways. Every packet goes through a tunnel in user space, which uses the
machine's own cores. And processors can differ by a factor of two from one machine to the next. So each speed below
stands beside the floor, measured on the same machines.

## Power loss, and clocks that jump

64 shards, one machine for each zone, and a further one for the load, with no delay added between it and any zone. The
load was Kestrel's: 150,000 puts, as many gets and 3,000 charges a second, for 90 s. Every node leads its share of the
shards, so each fault hits leaders and followers at once.

| At | With 3 replicas | With 5 |
|---|---|---|
| 6 s | a loses power for 4 s | a, and half a second later d |
| 20 s | b falls silent, loses power, and is back after 4 s | b and e |
| 36 s | The clocks of a and c jump forward an hour, and b's back | e with a, and d with b |
| 40 s | Each jumps two hours the other way | The same |
| 44 s | c loses power for 3 s, and starts with a clock that is an hour slow | The same |
| 58 s | The clocks jump back to the right time | The same |
| 64 s | Every machine loses power for 6 s | The same |

A power loss kills the processes without closing their connections, and drops every write that was not flushed. The
witness was deleted too, as a reboot would. Each node's log shows that it came back as a new incarnation.

These are all the runs that were made. `029ceae` is from before replication went on a beat, and `e8ff675` from after.

| Commit | Replicas | Puts sent a second | Syncs that succeeded | Writes lost | `LOST` | Longest loss | Calls with no majority | Verdict |
|---|---|---|---|---|---|---|---|---|
| `029ceae` | 3 | 148,735 | 302,175 | 1,443 | 1,423 | 33 ms | 1,641,855 | all kept |
| `029ceae` | 5 | 148,612 | 307,108 | 87 | 379 | under 1 ms | 1,610,760 | all kept |
| `e8ff675` | 3 | 148,702 | 302,461 | 543 | 1,432 | 4 ms | 1,580,109 | all kept |
| `e8ff675` | 5 | 148,646 | 307,463 | 694 | 2,460 | 5 ms | 1,580,115 | all kept |

- The machines carried the load, at 50 to 77% of their cores, tunnels included.
- No election followed a jump of a clock. The first run had one with no fault near it: a's leaders of two shards stepped
  down and won again, a second before the last jump. Its cause was not found, and the later runs had none.
- After all had lost power, every shard served again within 6 s of the restart, with no operator. Most of that went on
  reading back several million keys.
- A node that had lost power led all its shards again within 7 s of its restart on `029ceae`, and 4 s on `e8ff675`.
- In the last run, 4 of 65 handovers back home failed at first. The old leader won again, and the next attempt worked.
  All four came about half a second after the returning node had started, while it was still catching up on its
  other shards. The likely cause is that its vote waited for a busy disk, but that has not been shown.
  A slow disk [does have that effect](006-bugs-found.md#node-a-home-with-a-slow-disk-paused-its-shards-once-a-second), and a leader now looks for one first.

To repeat it, on each node and then on the load's machine:

    edkv serve --cluster cluster.toml --node a0 --data /var/lib/edkv --insecure
    edkv torture load run.record --cluster cluster.toml --duration 90s
    edkv torture check run.record --faults faults.txt

Meanwhile cut the power with the hypervisor or `echo b > /proc/sysrq-trigger`, and move the clocks with `date -s`.
[torture.md](../docs/internals/torture.md#a-cluster-on-other-machines) says what goes in `faults.txt`.

## Speed, from Kestrel's load to ten times that

Commit `c689f0d`, three zones, three replicas, one node on each server, and 64 shards for every three servers. Load
machines stood in each zone and kept to its shards. There were as many gets as puts, and a sync for every 50. Each run
lasted only 10 s, on new servers. These are all the runs that got as far as measuring. None had a wrong answer, and edkv
missed no request.

| Servers | Load machines | Puts a second | Put p50, ms | Put p99 | Worst second's | The floor's p50 | Its p99 | p99 over floor's | Sync p99 |
|---|---|---|---|---|---|---|---|---|---|
| 3 | 3 | 150,000 | 2.2 | 4.3 | 5.1 | 1.9 | 4.6 | 0.92 | 14.1 |
| 3 | 3 | 150,000 | 2.1 | 4.2 | 5.8 | the same run | | 0.90 | 12.4 |
| 3 | 3 | 450,000 | 3.7 | 21.8 | 77 | not measured | | | 32 |
| 9 | 9 | 450,000 | 3.1 | 10.8 | 350 | 2.5 | 5.8 | 1.9 | 28 |
| 18 | 18 | 900,000 | 3.9 | 39.7 | 148 | 3.5 | 11.4 | 3.5 | 64 |
| 18 | 18 | 900,000 | 3.9 | 18.2 | 29 | the same run | | 1.6 | 42 |
| 30 | 9 | 750,000 | 5.4 | 17.5 | 21 | 5.8 | 19.6 | 0.90 | 40 |
| 30 | 9 | 1,500,000 | 21.5 | 118 | 172 | 24.8 | 115 | 1.03 | 279 |
| 15 | 24 | 1,500,000 | 6.3 | 119 | 145 | 4.9 | 77 | 1.5 | 167 |
| 15 | 9 | 1,334,000 of 1,500,000 | 10.2 | 61 | 163 | not measured | | | 109 |
| 30, with 1,000 nodes | 9 | 150,000 | 3.5 | 40.7 | 176 | 2.7 | 7.0 | 5.8 | 77 |

In the row of 1,334,000, one load machine of nine started too late to take part.

| Target | Verdict |
|---|---|
| At Kestrel's load, put p99 within 1.3 times the floor's, and sync p99 under 20 ms | Holds, on 3 servers. |
| Put p99 under 1 ms | Cannot be shown here: the floor's *median* is 1.9 ms. |
| 1,500,000 puts and 30,000 syncs a second | Carried by 15 servers. Fewer were not tried. |
| The two bounds on latency, above Kestrel's load | Do not hold. Sync p99 was over 20 ms in every run, and put p99 was within 1.3 times the floor's only where the load machines were the limit. |
| Throughput at a fixed p99 grows at 85% of linear over a tenfold range | Does not hold here. At a put p99 near 20 ms, 3 servers carried 450,000 and 18 at best 900,000, which is a third of linear. The tenfold step was limited by the load machines. |

The limit that we could see is packets. The tunnel is one thread. On the server that we watched it took 78 to 83% of a core
at Kestrel's load, and 82 to 99% with 9 to 18 servers, while edkv took 1 to 2.7 cores of the 8. With 9 load machines and 750,000
puts or more, theirs took 97% too. A client of one node sends many calls in each packet, and a client of ten nodes sends
few, so the same load on each server takes more packets as the cluster grows. The floor's p99 rises with size as well,
but less than edkv's, which also replicates through that tunnel. The hypervisor at times took 17 to 30% of a server.
Whether edkv scales in line on an ordinary network is therefore still unknown. To let clients and lanes gather more
into each packet is the thing to try, and has not been tried.

To repeat a row, start the nodes (or `edkv bench floor --threads 6`, and add `--target floor`), and on each load machine:

    edkv bench --addr a0:7000 --puts 1500000 --keys 4000000 --duration 10s \
        --zone a --home-only --part 1/3 --begin-at SECONDS --json > a1.json
    edkv bench merge *.json

## A thousand nodes

The same 30 servers ran 1, 10 and up to 34 nodes each, with `--threads 1 --linger 0s` and 1.024 shards for each node. The
figures are a node's mean over 8 idle seconds.

| Nodes | Shards | All ready after | Connections (most) | CPU, of a core | Sent | Memory |
|---|---|---|---|---|---|---|
| 30 | 31 | 1.0 s | 15.6 (18) | 1.3% | 14.8 kB/s | 9.0 MiB |
| 300 | 307 | 0.8 s | 16.5 (18) | 0.8% | 14.9 kB/s | 10.3 MiB |
| 1,000 | 1,024 | 1.0 s | 19.6 (24) | 0.7% | 15.7 kB/s | 12.8 MiB |

Nothing grows in proportion. Memory rises by 4 KiB for each node of the cluster, since every node knows the placement.

There were 27 elections in the idle time at 300 nodes, on five of the machines, and one at 30 nodes. Their cause was not
found, and the logs were not kept. A second run at 300 nodes had none in 40 s, which does not clear the first.

## Losing a zone

Zone c's servers were cut off in silence, lost power 2 s later, and were restarted 8 to 10 s after that. Its clients stayed
up, and crossed zones. At peak, `edkv bench --expect-losses` sent 1,350,000 puts a second, and `edkv torture load` the other
150,000, which is what the checker saw. With 1,000 nodes there was only the benchmark, at Kestrel's load.

| Nodes | Build | Longest gap in a shard | Elections at the loss (needed) | At the return | All ready again | Checker |
|---|---|---|---|---|---|---|
| 30, at peak | `c689f0d` | 465 ms | 213 (213) | 213 | 1.9 s | all kept: 402 writes lost, 879 `LOST` |
| 30, at peak | `79556c2` and the client's fix | 467 ms | 213 (213) | 213 | 2.1 s | all kept: 2,244 writes lost, 2,260 `LOST` |
| 1,000 | `c689f0d` | **2,727 ms** | 341 (341) | 362 | 1.4 s | not run |
| 1,000 | `79556c2` and the client's fix | **2,463 ms** | 386 (341) | 498 | 2.7 s | not run |

With 30 nodes every shard served again within 1 s, and the return took one handover for each shard and no more.

**With 1,000 nodes it failed.** [A later page](040-making-room-on-a-crowded-network.md) has the causes and the fixes. In the first run the nodes had elected every leader within 0.6 s,
and the fault was the client's: see [bugs found](006-bugs-found.md#client-surveys-swamped-a-client-of-a-thousand-nodes). The
fix took the clients' lateness from 317 ms to 5 ms at p99, and put p99 from 709 ms to 196 ms. But in that run some
leaders took 2 s to settle, and both the loss and the return brought needless elections. The late ones were mostly on two
or three machines. A machine with 34 nodes had its tunnel at 96% *before* the fault, so overload is the likely cause. That
has not been shown, and the test should be run again with fewer nodes on each machine as well as in this form.

## Speed, again

After [clients learnt to gather calls](039-calls-in-a-packet.md), on four new sets of machines. Each server has a load machine of four
cores. Runs lasted 6 to 15 s, with the floor's just after. A cell is **put p99 / the floor's / sync p99**, in ms, and a sync
includes its get. These are all the runs but the trials on that page. None had a wrong answer.

The third set of machines, at `6e00eb3` and then at `910b397` with the change of `bcc7c81`:

| Servers | Puts a second | Each load machine talks to one node (`--by-node`) | To every node of its zone |
|---|---|---|---|
| 3 | 75,000 | 71 / 2.3 / 14 | the same thing |
| 3 | 150,000 | 508 / 2.4 / 106; 4.9 / 3.4 / 15; 4.9 / 3.4 / 16; 3.1 / 251 / 11; 3.4 / 2.4 / 13 | |
| 3 | 300,000 | 3.8 / 2.7 / 48; 4.0 / 3.3 / 14; 5.4 / 3.0 / 16; 3.2 / 3.6 / 12; 4.5 / 3.8 / 15; 3.2 / 2.7 / 12 | |
| 3 | 450,000 | 7.0 / 5.8 / 20; 9.2 / 6.7 / 20; 6.0 / 6.1 / 18; 6.8 / 7.3 / 19; 4.4 / 9.4 / 14 | |
| 3 | 600,000 | 36 / 148 / 52; 121 / 11 / 85 | |
| 9 | 450,000 | 4.8 / 3.9 / 16 | |
| 12 | 1,500,000 | 7.2 / 5.5 / 22; 21 / 11 / 25 | |
| 15 | 1,500,000 | 7.7 / 5.4 / 21 | |
| 30 | 750,000 | | 4.0 / 3.5 / 15 |
| 30 | 1,500,000 | 5.0 / 5.1 / 14; 3.7 / 3.3 / 13; 4.9 / 3.0 / 15 (a) | 8.3 / 7.0 / 23; 6.0 / 5.4 / 19 |
| 30 | 3,000,000 | 8.5 / 61 / 22 (a); missed / 6.9 (b); 8.8 / 5.3 / 22; 5.6 / 5.3 / 17; 5.6 / 3.6 / 17 | |
| 30 | 4,500,000 | 12 / 13 / 23 (b); 14 / 8.8 / 27; missed / 13 (b); 7.8 / 23 / 20 | |
| 30 | 6,000,000 | 35 / 96 / 51 | |
| 36 | 1,800,000 | 4.2 / not measured / 14 | |

(a) A link between servers stalled: 29 and 33 elections, and 2,513 and 4,830 writes left unknown. (b) One load machine, the same each
time, lost its link for up to 4 s: 1.3 million, 9,113 and 1.2 million requests were missed.

The second set, with the changes up to `8485c3c`, and the fourth, at `db632f3`, whose hosts took 0.6 to 0.9 of a core from the average server:

| Set | Servers | Puts a second | One node each | Every node |
|---|---|---|---|---|
| second | 3 | 150,000 | 3.3 / 2.6 / 13 | |
| second | 9 | 450,000 | 12 / 14 / 26; with `--threads 3`, 14 / 14 / 30; with `--linger 0s`, 12 / 14 / 26 | 7.6 / 5.8 / 22 |
| second | 9 | 900,000 | 16 / 14 / 33 | |
| fourth | 3 | 150,000 | 18 / 8.7 / 30 | |
| fourth | 30 | 1,500,000 | 12 / 9.5 / 33 | 18 / 15 / 53 |

| Target | Verdict |
|---|---|
| 1,500,000 puts and 30,000 syncs a second | Carried by 12 servers. Thirty carried 6,000,000, and missed no request. |
| Put p99 within 1.3 times the floor's | At 1,500,000 on 30 servers, in six runs of seven. With 12 or 15 servers it was 1.3 to 1.9. At Kestrel's load on three it was mostly about 1.4, and 1.0 over half an hour. |
| Sync p99 under 20 ms | At 1,500,000 on 30 servers, in four runs of five on the third set, and in neither on the fourth, where the floor's own was 15 and 25. With 12 or 15 servers it was 21 to 25. |
| Throughput at a fixed p99 grows at 85% of linear from 3 servers to 30 | Only with routed clients and a loose p99. By the third set's medians, at 15 ms it is 450,000 and 4,500,000, or 100%. At 10 ms it is 67%, and at 5 ms 50%. The rates tried are far apart, and the runs short. |

## Stalls that were unexplained

**Links stall.** Between one pair of machines at a time, nothing gets through for 0.2 to 1.4 s, and once for 4. TCP retransmits at both
ends, while both have idle cores and neither pauses. The floor suffers alike: on 30 servers, 14 of its 16 runs on the third set
had a request that took over 150 ms, and half had one of a second or more. A stall between a client and its node is the p99 of a short run. One
between servers that outlasts a lease is an election, and a rightful one. That is the likely cause of the 28 idle elections above, whose
logs are gone. In the runs that kept theirs, the only elections with no fault came with such retransmissions.

**One load machine is too few.** An earlier half-hour run had a put p99 of 37 ms, and no floor. We repeated its form for 60 s, with one machine
sending all of Kestrel's load to three zones. Put p99 was 50 ms at `9d96876`, and the floor's was 25. With a client that gathers it was 9.0 ms.
That run's 10,449 timeouts look like case (b), but nothing is left to show it.

**Handovers home that failed** came back only when a zone returned to machines at their limit: see
[that page](040-making-room-on-a-crowded-network.md#the-return). There some flushes took over 100 ms, but it was the network that failed them. On three servers with
4,000,000 keys, four power losses brought 88 handovers home, none failed, and no flush took 100 ms. The four of 65 above remain unexplained.

## Half an hour

`6e00eb3`, at Kestrel's load, on three servers with a load machine each.

| | Put p50, ms | Put p99 | Put p99.9 | Sync p99 |
|---|---|---|---|---|
| The floor, for 20 s before (one load machine of the three started too early, and took no part) | 1.3 | 3.5 | 10 | |
| edkv | 1.4 | 4.2 | 65 | 12.7 |
| The floor, for 20 s after | 1.2 | 4.3 | 15 | |

There was no election, no missed request and no wrong answer. The slowest put took 1.5 s, in a stall of zone b's links. Disks stayed between 165
and 184 MiB. Memory stood at 137 to 153 MiB, rose in the seconds after that stall, and stayed between 199 and 234 for the last 15 minutes.

### Again, at `f801fcc`

One run of thirty minutes at Kestrel's load, on three servers of six cores with a load machine each, and the same delays:

    edkv bench --addr HOST:7000 --duration 30m --zone a --home-only

There was no election, no missed request and no wrong answer. Each node's disk stayed between 249 and 255 MiB, and its memory between 152 and 173 MiB. From the
first reading to the last, the three nodes' memory changed by +16, +3 and -9.

Put p99 was 4.9 to 7.8 ms in the three zones, and sync p99 15.6 to 17.4. That network is slow: its floor has been 4 to 5.5 ms, and was not measured beside this run.
Each zone's client also met a stall of 0.5 to 1.1 s, at a different time from the others. No node logged a warning, so we take those for [the network's](#stalls-that-were-unexplained).

## Moves and backups

`edkv bench --start --duration 21s --event drain` adds a node and drains a leading one into it, which takes about 12 s. `--event backup`
takes about 2. The question is whether put p99 stays under 1 ms, and **we could not settle it**: on the day, no machine that we had met 1 ms
reliably at Kestrel's load with nothing happening. The 32-core machine's host was taking up to three cores, so we also ran a whole cluster on each of 30 machines of 8
cores, with the three cases in turn. Each cell is the best, median and worst put p99, in ms.

| Machine | Puts a second | Runs | Nothing | A drain | A backup |
|---|---|---|---|---|---|
| 32 cores, shared | 150,000 | 5 | 1.3, 2.8, 4.0 | 1.5, 1.8, 5.6 | 2.6, 4.1, 23 |
| The same later, with nothing stolen but other work on it | 150,000 | 2 or 3 | 0.55, 0.97, 1.1 | 0.61, 1.6, 4.1 | 1.1, 1.1 |
| 8 cores | 50,000 | 15 | 0.6, 2.2, 5.3 | 1.1, 2.8, 6.5 | 0.6, 2.3, 4.8 |
| 8 cores, overloaded | 150,000 | 15 | 2.5, 7.8, 19 | 2.8, 9.3, 50 | 1.8, 5.8, 23 |

In the best drain, put p99 was 0.8 ms even in its worst second, and sync p99 was 11 ms. A backup does not show above the noise. A drain added about half a millisecond on 8 cores, which then also ran a fourth node. It pauses
each leading shard once, for 20 to 35 ms on 32 cores. One overloaded drain missed two requests.

## A hundred machines, one node on each (5 January 2027)

Commit `e9e8af7`, which is from before that day's last changes to flow control, snapshots and repair's detector. There were 96 servers of two cores, 32 in each zone, with
192 shards, three replicas, the delays above, and the default lease and `repair_after`. A load machine in each zone sent that zone's part of Kestrel's load. A fourth
added 31,000 puts a second from `edkv torture load`, which is what the checker saw. One cluster served every run, and these are all the runs.

| Target | Verdict |
|---|---|
| The promises | Kept in all twelve runs under `edkv torture check`, and in three under the independent checker. The benchmark had no wrong answer. |
| A dead machine is replaced with no operator | Holds: 66 s after its death. |
| A machine's death stops its shards for at most 230 ms | **Missed in both runs:** 280 and 239 ms. |
| A zone's loss stops no shard for 350 ms | **Missed in three runs of three** when the zone was cut off: 420, 382 and 384 ms. Met when it only lost power, or was paused: 258 to 314 ms. |
| No needless election | Holds in every run. |
| Other shards' put p99 stays under 1 ms during repair | Cannot be shown here: the floor's *median* is 7 to 9 ms. |
| Sync p99 under 20 ms | Missed even with no fault, at 34 to 39 ms. The floor's own is 20 to 25. |

Each cell gives zones a, b and c, in ms. The floor carried only the benchmark's load, which is a sixth fewer puts. Under edkv's load the median machine used 65% of its cores, tunnel included.

| | Put p50 | Put p99 | Worst second's | Sync p99 | Longest gap |
|---|---|---|---|---|---|
| The floor, for 20 s before all runs | 8.9, 7.1, 6.6 | 19, 16, 14 | 36, 25, 19 | 25, 22, 20 | 49, 50, 37 |
| edkv, for 30 s with no fault | 10, 7.3, 8.6 | 20, 16, 20 | 23, 20, 23 | 35, 34, 39 | 28, 36, 29 |
| a0 dies and is replaced, 95 s | 8.7, 9.3, 7.2 | 18, 20, 16 | 81, 28, 48 | 33, 38, 34 | **280**, 56, 55 |
| a0 returns and is given work, 90 s | 7.1, 13, 7.9 | 15, 34, 18 | 32, 47, 23 | 29, 52, 37 | 41, 39, 35 |
| The floor, for 20 s after all runs | 8.6, 6.8, 7.6 | 17, 14, 17 | 21, 16, 21 | 24, 20, 25 | 62, 47, 28 |

### A machine

a0 led two shards and the registry. It was cut off in silence, and lost power 3 s later. The two shards stopped for 273 and 280 ms, and 20 requests were missed. Repair began
after 63 s. A second later both shards were led from their own zone again, and after 66 s all seven of a0's replicas had been rebuilt. That took three failovers and three handovers, and
no other term rose. A minute after a0 returned it was given replicas again, in 2 s and with two handovers. In a later run a0 lost power without being cut off, and the gap was 239 ms.

### A zone

Zone c's 32 servers led 64 shards. Its clients stayed up, and crossed zones. Each fault brought 64 elections, and each return 64 handovers. In the first run the zone stayed down for two
minutes: repair moved nothing, and `edkv status` said that it looked like an outage. Lost writes are those of the checker's load.

| Fault | Longest gap, ms | In the median shard | Shards at 350 ms or more | Requests missed | Writes lost | Longest loss, ms |
|---|---|---|---|---|---|---|
| Cut off from every machine, then loses power | **420** | 257 | 6 | 345 | 180 | 112 |
| The same | **382** | 246 | 2 | 447 | 119 | 39 |
| The same | **384** | 236 | 4 | 386 | 43 | under 1 |
| Loses power, and its machines then answer with resets | 258 | 235 | 0 | 342 | 106 | 8 |
| Cut off from the other servers but not from clients, then loses power | 152 | 96 | 0 | 408 | 2,226 | 159 |
| Every node is paused for 5 s, at one time by its own clock | 314 | 242 | 0 | 280 | 89 | under 1 |
| The same | 276 | 244 | 0 | 285 | 72 | under 1 |
| The same | 266 | 240 | 0 | 297 | 52 | 4 |

The first three are the test as planned, and they miss. The likely cause is that the cut does not reach a hundred machines at one instant. By their own clocks, the old leaders stepped down over a span of
180 to 220 ms. A client that loses a leader before its followers do waits for that difference, and then for the lease. We added the pauses afterwards to try this, since a pause silences a node to everyone
at once. They fit it, but no slow shard was traced, and a paused node's kernel still acknowledges packets. So they do not clear the miss.

After the first three, the zone led all its shards again within 4 s of its first node's start, and the longest gap was 53 ms. **One return of the three failed nine calls** as `Unavailable`: three puts and six gets.
No gap was near a timeout. They may have been refused during a handover and overtaken by a later write to the same key, which the client does not send again. The benchmark does not keep the cause, so that has not been shown.

### The independent checker

In three runs the recorder of the [independent checks](023-independent-checks.md), which shares no code with edkv, took the place of `edkv torture load`. The benchmark ran beside it at Kestrel's load. Each run
included the restart, with no witness. Its judge found no fault.

| Fault | Calls | Writes acknowledged | Lost | Syncs that succeeded | Calls to nodes with no majority | Longest gap, ms |
|---|---|---|---|---|---|---|
| A leader loses power | 4,131,500 | 1,770,347 | 0 | 201,257 | | 520 |
| A zone loses power | 4,816,322 | 1,971,822 | 106 | 221,556 | | 982 |
| A zone is cut off from the other servers, then loses power | 5,335,548 | 2,178,044 | 2,226 | 244,844 | 68,147 | 954 |

The recorder looks for a new leader by asking a random node every 200 ms, so its gaps are longer than our client's. Its limit, set beforehand, was 2 s.

To repeat the runs, start the nodes as [above](#power-loss-and-clocks-that-jump), and then on each zone's load machine and on the checker's:

    edkv bench --addr b0:7000 --zone a --home-only --expect-losses --duration 95s --begin-at SECONDS
    edkv torture load run.record --cluster cluster.toml --puts 30000 --charges 600 --duration 113s --patience 1m
    edkv torture check run.record --faults faults.txt
