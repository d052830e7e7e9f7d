# Where the time goes, on separate machines

2027-01-10

## The questions

The target is 5 million puts, 10 million gets and 20,000 syncs a second, on 500 million keys in 2,048 shards, with 60 servers of eight cores, while a zone is lost.
One machine of 32 cores can hold four such servers and none of their clients, so it cannot answer these:

1. Does the rate grow to 85% of linear from 6 servers to 60? Is put p99 within 1.25 times a null server's, and sync p99 within 20 ms of it?
2. When a zone is cut off and loses power at the peak, is every gap under 1 s, every loss under 300 ms, and every other shard as fast as before? Is all normal within 15 s of its return?
3. Does a zone with lossy links step aside? Does a record of the clients' requests keep every promise through all of this?
4. In each phase, what do the machines do with their time, and why are the last ones last? What breaks first beyond the target?

Six servers come first, each with the same keys and traffic as one of the sixty. Sixty follow only if the six carry their load.

The first six did not: the hosts took up to half of their cores, and the null server failed too. So a second set of six asked whether that was those hosts or edkv.
The second set carried the load, through the loss of a zone as well, so sixty follow.

## The method

The build is `4dd5b207`, with thin LTO, which is before nodes could step aside. Each server is a virtual machine of eight cores and 32 GiB, in one of three zones that are 4, 6 and 8 ms apart.
Each has a load machine of six cores in its zone (four, with six servers). Every figure is from one run.

    edkv serve --cluster cluster.toml --node a0 --data DIR --insecure
    edkv bench --addr HOST:7000 --keys 500000000 --puts 5000000 --gets 10000000 --syncs 20000 --duration 115s \
        --zone a --home-only --part 1/20 --by-node --generators 3 --expect-losses --begin-at - --json \
        --expect-faults 24s:die:a,45s:return:a,95s:loss=2%:a,112s:heal:a
    edkv torture load run.record --cluster cluster.toml --shards 0-681 --puts 10000 --charges 500 --duration 120s
    edkv torture check run.record

Three further machines ran the last two commands, on a third of the shards each. They record every request, and read every key back.
At 26 s, zone a's servers are cut off in silence, and 2 s later they lose power. Their clients stay up, and cross zones. At 46 s they start again, without their freshness markers.
From 96 to 111 s, they lose 2% of the packets that they send. Then come runs of 8 s, on 4 million of the keys, at one, two and three times the rates.

Twice a second, each machine recorded `/proc/stat`, `/proc/diskstats`, `/proc/net/dev`, each thread's CPU time, and the node's metrics. The times of elections are from the nodes' logs.
Beforehand, each server timed 512 MiB of direct reads (median 3.1 GB/s), and one TCP stream to the next zone (39 to 268 MB/s, median 129).

**These machines are much worse than a data centre's, in two ways.** Every packet passes through a tunnel in user space, which is one thread, and the target's traffic keeps that thread 75% busy.
And the hosts took 1.5 of the median server's eight cores, and over 3 from thirteen servers. A tunnel that loses a third of its time is full. Packets may have 60,000 bytes, and processors differ by up to a factor of two.

## The table

This is the full size: 60 servers, 2,048 shards and 492 million keys. One load machine of the sixty had not written its keys after 240 s, and took no part, so 98% of the traffic was offered. Times are in seconds.

| Phase | The limit | Half of the machines | 90% | The last | Six servers: half, last |
|---|---|---|---|---|---|
| Writing every key, and reading it back | 37 | 133 | 204 | Over 240 | 75, 105 |
| Takeover: a dead server's last shard serves again | 0.23 | 2.0 | 11.5 | 11.7 | 0.41, 0.45 |
| Loading, from the start | 1.7 | 8.3 | 12.6 | 14.9 | 9.4, 9.4 |
| Catching up 80 of 102 replicas, from the start | 5 | 16 | 31 | 50 | 13, 14 |
| Catching up all | 6 | 24 | 40 | 67 | 15, 15 |
| Leading again | 6 | 26 | 43 | 45 | 15, 16 |

How the limits were counted:

- **Writing:** a server receives 25 million keys of 190 bytes, at 129 MB/s. The benchmark spends about 25 s on listing the keys.
- **Takeover:** a lease of 200 ms, then three round trips and three flushes. The median *shard* took about 0.4 s.
- **Loading:** 5.2 GB of checkpoints and log, at 3.1 GB/s.
- **Catching up:** a server misses 47 MB a second, for the 20 s of the outage and the 2 of loading. The best one received 310 MB/s, of which 47 go on new writes.

Single requests, as the median and p99 in ms. A *miss* took over 2 s, or failed.

| 60 servers | Puts answered a second | Put | Sync | Load machines with no miss | The median machine's put p99, and sync p99 |
|---|---|---|---|---|---|
| The null server, 8 s | 4.93 million | 7.0, miss | 9.4, miss | 57 | 33, 37 |
| edkv, the same requests | 4.83 million | 15, miss | 33, miss | 50 | 125, 131 |
| Steady load on all keys | 4.45 million | 19, miss | 39, miss | 41 | 259, 184 |
| Zone a is away | 4.26 million | 37, miss | 70, miss | | Miss, 348 |
| It catches up | 3.91 million | 119, miss | 84, miss | | Miss, 383 |
| It loses 2% of its packets (its own clients) | 1.62 of 1.67 million | 47, miss | 43, 489 | | 1,017, 286 |
| Twice the rates | 8.57 million | 45, miss | 57, miss | 34 | 624, 213 |
| Three times | 10.1 million | 723, miss | 152, miss | 14 | Miss |

| 6 servers, the second set | Puts answered a second | Put | Sync | Load machines with no miss | The median machine's put p99, and sync p99 |
|---|---|---|---|---|---|
| The null server | 500,000 | 3.4, 15 | 5.5, 19 | 6 | 11, 15 |
| edkv, the same requests | 500,000 | 6.1, 422 | 20, 444 | 6 | 13, 32 |
| Steady load on all keys | 500,000 | 6.1, 80 | 20, 98 | 6 | 30, 37 |
| Zone a is away | 500,000 | 13, 514 | 37, 566 | 6 | 37, 80 |
| It catches up (the other zones' clients) | | 800 to 1,800, miss | | | |
| Twice the rates | 848,000 | 24, miss | 35, miss | 5 | 125, 119 |
| Three times | 1,160,000 | 723, miss | 624, miss | 3 | 1,362, 1,362 |

With six servers, the worst figures are one load machine's, whose two generators were too few for its slow processor. So the sixty had three.
The first six missed 8% of their puts over the whole run, and led again after 21 and 24 s.

### What the servers did

The median server's eight cores, at sixty servers. *Computing* is edkv's user time. *Sending* is the tunnel, interrupts, and edkv's time in the kernel, which includes its writes to the disk.
Each figure is its own median, and the kernel's workers are left out, so a row does not add up to eight.

| Phase | Computing | Sending | Waiting for the disk | Taken by the host | Idle | What it waited for |
|---|---|---|---|---|---|---|
| Writing every key | 0.5 | 0.9 | 0.1 | 0.8 | 5.3 | The benchmark, which keeps a fixed number of puts in flight |
| Steady load | 1.3 | 1.5 | 0.2 | 1.5 | 2.9 | Requests. They queue in the tunnel, which is one thread |
| Zone a is away | 1.6 | 1.7 | 0.2 | 1.3 | 2.6 | The same |
| Loading | 2.8, and 2.4 in the kernel | 0.3 | 0.0 | 0.4 | 1.5 | Nothing. The kernel clears new pages, and copies from its cache |
| Catching up | 2.1 | 1.6 | 0.3 | 1.0 | 1.9 | The tunnels, at both ends |
| Three times the rates | 2.0 | 1.7 | 0.2 | 1.4 | 2.1 | The same |

In steady load edkv takes 1.8 cores: 1.4 for the loops, 0.16 for the log, 0.08 for checkpoints, and 0.06 for the control thread. That is 7 µs for a request, with its two copies.
A server sends 74 MB and handles 21,000 packets a second (17,000 with six servers). It holds 6.2 GB, and writes 98 MB a second, **in 2,800 writes, which is nearly all that a cloud volume of 3,000 allows.**

### Why the last were last

**In steady load: a slower machine, which kept its shards.** The misses follow the time that the host took:

| Cores taken from the server | Servers | Put p50, ms | Puts missed |
|---|---|---|---|
| Under 0.5 | 10 | 7 | None |
| 0.5 to 1.5 | 20 | 11 | 0.3% |
| 1.5 to 3 | 16 | 29 | 2.9% |
| Over 3 | 13 | 1,430 | 40% |

**In the takeover: waiting for a slower machine.** One sound server, b2, needed up to 12 s for its 34 new shards. That is what an earlier run saw, with 5.5 s, and did not trace.
The third replica of all 34 was on c1, whose host took five cores. Before the cut, c1 was about 1.2 million entries behind, and nobody had to wait for it.
Afterwards no shard could commit until c1 had caught up, through a tunnel that its own clients filled. The slowest shards each had only one election.
Of 649 shards, 68 took over 2.5 s. (The cut itself took about 0.7 s to reach every machine.)

**While the zone is away: more work.** Survivors led from 31 to 69 shards, where 51 is even, and sent up to 130 MB a second, against a median of 83.
A survivor shares all 34 shards that it may inherit with one server of the other zone. The longer log wins an election, so whichever of the two is a little ahead wins nearly all: 29 to 5 between two sound servers.

**In loading: a slower machine.** The five that took 12 s or more lost 1.8 to 4.4 cores to their hosts.

**In the return: waiting for others.** A server leads nothing until *all* its replicas have caught up, and eight or more other servers send those.
a16 had 80 of its 102 after 15 s. It then received little more than the new writes for 17 s, while a starved survivor sent the rest. Meanwhile the survivors kept its shards, and so stayed overloaded.

## The answers

1. **The rate grows at 89% of linear at the target** (4.45 million puts a second against 500,000; 97% on 4 million keys), and at 87% when three times the target is offered. At three times, the load machines were a limit too.
   **Latency misses.** On the median machine, put p99 was 1.2 times the null server's with six servers, and 3.8 times with sixty. Sync p99 was 17 ms and 94 ms above the null server's.
2. **Every loss was under 300 ms:** the longest spanned 74 ms. **Gaps were under 1 s only with six sound servers.** The first six had a gap of 8 s, because a survivor's disk hung for 4 s and then 3 s.
   **Other shards were slower,** by a factor of two or three at the median, and by more during the return: catching up takes the survivors from 83 to 165 MB a second, and the tunnel cannot carry that beside the clients.
   **Normal within 15 s was missed,** by a second with six servers, and by 30 s with sixty.
3. **The lossy zone did not step aside** in this build, and moved no leader. [A later build did, at 10%](3021-deputies-and-stragglers.md#on-24-servers). **Every promise was kept, in all three runs.** The sixty's records have 12.6 million requests, 1.4 million successful syncs and 63 lost writes, and 2.9 million keys were read back.
   The benchmark had no wrong answer in 1.5 billion requests. The data was too large for the volume that drops unflushed writes, so these power cuts dropped none.

## Beyond the target

- **Three times the rates** were carried by 14 of 60 servers, on under three cores. The tunnel is the limit, and then the benchmark, which takes 5 µs of CPU for a request.
- **Clients that talk to all twenty servers of their zone** fail even against the null server: 3.4 million puts a second, at a median of 1.4 s, with the load machines late by 2 s. At this size, gateways must route by shard.
- **A late benchmark does not recover.** One load machine got 35 answers a second at three times the rate, with its generators 2 s behind.

## What stands in the way

[The next page](3021-deputies-and-stragglers.md) ends the wait for stragglers. These remain:

- **Uneven survivors.** That page has an attempt that evened them out, and why it was removed.
- **A starved server.** It fails its own clients, and once a zone is down, it stops every shard that needs it. Whether stepping aside cures that was not measured, since no later host took enough.
- **Catching up competes with clients** for a survivor's network. It has a budget of processor time, and none of the machine's bytes.
- **Loading takes five times the disk's limit,** with the processors busy, nearly half of the time in the kernel. Reading past the page cache would save the copy, which a profile put at a quarter of that half.
- **A p99 of 1 ms cannot be judged on these machines.** The null server's median is 3 to 7 ms.
