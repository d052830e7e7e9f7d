# Going home in a flood

2027-01-05

[Pacing to the slower follower](098-pacing-to-the-slower-follower.md) left two failing fault tests and one unmeasured risk. No answer was wrong in any of the three.
All runs on real processes were made on a shared machine, with a load average of 70 or more.

## `edkv home` behind full links

The test has six shards, values of 1 MiB, links of 5 MB/s, and three changes of home. It is restored unchanged, as `shards_go_to_a_new_home_while_a_flood_fills_every_link`.
A trace of each leader's view of its followers showed six causes. Most had one root: a timeout measured how *late* a message was, where it should have asked whether messages still *arrive*.

| Cause | Change |
|---|---|
| The home always had a backlog | In an overload, a new home gives heavy writers no credit until it has taken over |
| The home's responses waited behind the entries of the shards that it already led | A follower with the whole log is fit, and any follower may get a snapshot, while responses keep arriving |
| The release waited behind other shards' entries, and the old leader was elected again | Once the successor holds the log, repeats of the release use the control connection |
| The term was released when the *other* follower committed the tail | The successor must still be close at the release |
| With round trips of 2 s, every snapshot timed out at its first chunk | The timeout grows by the time that appends queue |
| A shard lost its limit, apparently on moving to another thread, took 15 MiB at once, and its leader resigned | A blocked writer keeps its thread overloaded |

| Design | Runs that passed | One change of home |
|---|---|---|
| Pace to the home, one byte for two (removed in `5775b73a`) | 1 of 6 | |
| The first two changes | 0 of 1 | |
| The first three | 1 of 1 | 2 to 16 s |
| The first four, stopping writers for at most 10 s and not for a snapshot | 0 of 1 | |
| **All six, for at most 30 s** | 11 of 14 | 1 to 19 s |
| The same, and a new home's tail is capped for its first 2 s (not kept) | 14 of 18 | 2 to 19 s |

**The test did not yet pass reliably.** No change of home timed out in those 32 runs, most of which ran five to ten at once. The seven failures:

- Six ended with a cut epoch, so the last sync rightly said `LOST`. We have logs of two. In one the leader's process had stalled for 296 ms on the busy machine. In the other **the new home resigned as stalled**, with a tail.
  Probably late responses held its rate below what a follower's probe had shown.
- In one, the order did not become durable within the tool's 5 s. The meta group's entries queue behind the flood, here for about 2.5 s, and the machine's disk was slow then.

The simulator's new `full-links-home` has six elections for six shards. Without the first change, three shards move in 20 s.

The wait is for a *change* of home only. A home that lost the lead is probably faulty, and stopping writers for it would turn one bad node into an outage.
The shard's typical writer is frozen during the wait, or billing would become the typical writer and wait too. So a flood of small values is only halved.

**`narrower-home` is not mended, and is worse.** There the clients fill the home's own link until every packet queues for 350 ms, so that node cannot keep a lease of 200 ms.
Handovers to it now begin more readily, and the lead then comes back. Seeds 0 to 2 had 6, 1 and 4 elections before, and 8, 14 and 12 after, with no shard at home and outages of 10 to 17 s instead of 2 to 5. Backing off between failed handovers might help, and was not tried.

Its step-downs in seed 0 all come one and a half leases after the last response from a quorum. None is a resignation, so the changes below do not help: 17, 12 and 9 elections, and outages of 7 to 13 s.

## The failures that remained

We ran 12 to 16 copies of the test at once, and each stalled leader printed its measurements. There were five causes. The test is unchanged.

| Cause | Change |
|---|---|
| The followers' responses queued behind the entries of shards that their own nodes led. The leader's link was idle, and seemed slow | A follower also tells a stalled leader of newly flushed entries on the control connection |
| A follower counted bytes on the connection where it last heard from the shard. The shard had moved to another thread, and so to another connection | A follower counts all of the leader's connections for entries |
| One pause of 270 ms left a leader with 974 KiB of the 1,024 that it needed. It resigned just after a commit | A leader that met the bar in the last period, and has committed meanwhile, has eleven leases to meet the bar again |
| The new home won its election late, and was deposed before anybody responded. It went on probation, its own flood failed every probe, and `edkv home` never finished | Losing a race between candidates starts no probation |
| The order queued behind the flood, usually for 2 to 4 s of the tool's 5 | The meta group is led on the last replication thread, which has its own connections. An order now needs about five attempts, where it needed about 120 |

| Code | Runs that passed | The failures |
|---|---|---|
| Before | 7 of 12 | Three runs had resignations, and two a probation |
| The first, third and fourth change, without the third's need for a commit | 11 of 12 | The wrong connection |
| The first four | 15 of 16 | The order timed out |
| **All five** | 53 of 53, at a load average of up to 190 | |

Not built:

- *Never resign while commits advance.* Small entries also commit over a crawling link, and such a leader must be replaced within 3 s.
- *Send the meta group's entries on the control connection.* A large placement would then delay every shard's lease probes.
- *Name the shard's connection in the leader's question.* That is exact, but needs a new message.

What is left:

- One connection that crawls, beside others that carry enough, no longer causes a resignation. TCP still closes a connection that is silent for 2 s.
- An order still queues if shards use every replication thread, as on a node that has only one.
- A home that is rightly on probation cannot pass a probe while its other shards fill its links.
- A process that is kept off its core for longer than a lease loses the lead and its tail, as in any pause.

## A snapshot that never caught up

`edkv torture slow-handovers --short --feed --replicas 3` failed again at `68a2884c`. We changed two things together, so their shares are not known.

- A snapshot had at most 1 MiB in flight, and entries 2 MiB. With slow flushes a follower that needed a snapshot was thus never *over* half as fast as the quorum. A chunk may now have 512 KiB.
- A new connection has written nothing, so it was light, and a flood of new connections was never paced. Now a large request waits for a follower's credit.
  It still passes the quorum's limit, where the window bounds the harm. The scenario relies on that to fill the window.

## A load that stayed paced

The risk was real. In the simulator's new `slower-voter`, an overload ends after 6 s. The load is then 10 MB/s, the quorum's link 13 and the other voter's 8. Half a minute later
29% of the puts were still not carried. Pacing builds a backlog at the clients, and one unpaced lease cannot tell a backlog from a flood.

No signal in the leader can, until the backlog is gone. So an overload is now unpaced for 10 s when it is 20, 40, 80 s old, and so on. The same run then holds no put.
A fixed period was the alternative, and was not built: a follower that needs longer than the period would never catch up.

The costs: in a true flood the slower follower falls behind during those 10 s, and a load may stay paced for as long as its overload had already lasted.
A load so near the quorum's capacity that 10 s do not clear its backlog still stays paced.

## Ordinary load beside a slow follower

`edkv bench --start --puts 50000 --keys 100000 --duration 12s` ran on eight cores, with `--event slow-disks` and `hiccups` (both with `--leader-zones a,b`) and `wipe`. With the data in memory (`--data /dev/shm/...`),
no write was held or refused. An earlier run had its data on a disk that other programs were filling: 2,530 writes met a full window in `slow-disks` and 83 in `hiccups`, and 70 and 28 were throttled.
