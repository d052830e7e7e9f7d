# A zone dies and returns, on twelve servers

2027-01-10

## The question

Twelve servers of eight cores are in three zones, 4, 6 and 8 ms apart. They hold 100 million keys in 408 shards, which is 25 million a server, and take 1 million puts, 2 million gets and 4,000 syncs a second.
A zone dies at that peak, and returns 20 s later.

1. How long does each phase take, for half, 90% and the last of the shards or machines? The phases are noticing, electing, settling, clients finding the leader, loading, catching up, and going home.
2. What do the machines do meanwhile, and why are the last ones last?
3. What do the other shards' put and sync p99 do, second by second, beside their calm figures and a null server's?

One machine cannot answer this. There the last takeover takes 0.25 s, and [on separate machines](3020-where-the-time-goes.md) it has taken 5.5 and 11.7 s. Twelve servers are the fewest that have shown it.

## The answers

- **With two sound survivors, a takeover is near its limit:** 596 such shards, in six deaths, all served again within 0.32 s. So the number of keys and BBR were not the cause of the slow ones.
- **Every slower shard had a starved machine as one of its two survivors.** If that machine was level, the last shard took 0.45 to 1.14 s. If it was far behind, half took over 25 s, and some took minutes.
- **A sound machine leads again after 14 to 19 s, against a limit of 6.3.** Loading takes 6 to 9 s, waiting for connections 1.1 s, and catching up the rest, on two of the eight cores.
- **The other shards are slowed by the catching up, and not by the going home.**

## The method

The build is `6eb4aff7`, with a log line for each step of an election and of a start, compiled incrementally with thin LTO. The machines are virtual, with AMD EPYC processors and BBR.
Each server has a load machine of five cores in its zone. The commands are [the earlier ones](3020-where-the-time-goes.md#the-method), at a fifth of the size, without the torture's record.

**The death is exact.** At an agreed moment, each machine of the zone stops its node and watchdog with SIGSTOP, and within 4 ms (25 on a starved machine) drops every packet that it sends from or to edkv's ports.
The processes are then killed, the freshness markers deleted, and the data dropped from the page cache. Each start read all of its data from the disk. Unflushed writes were not dropped.
Clocks were compared before and after each run, and are right to about 10 ms. The last comparison was 0.1 s out on nine servers, and is not used: with it, their elections would have begun later in each death than those of the other three.

Elections and starts are timed from the logs, and gaps by the benchmark. A replica has *caught up* when it is verified and has what its leader had committed half a second before. That comes from `ED.STATUS`, twice a second, so it can be a second late.

There were two sets of three deaths. In the first, the hosts took 4 to 5 of the cores of a3 and b3, so no machine had to be starved on purpose. Those two, b2 and a load machine were replaced for the second set.
In that set a0 lost 1 to 4.5 cores at times, and b2 and c3 needed about twice the others' time for the same work. The benchmark checked every answer, and none was wrong.

**A p99 of 1 ms cannot be judged here.** Every packet passes through a tunnel in user space, and the null server's put p99 was 8.5 ms on the median machine, and 328 on the worst.

## The table

This is the second set. Each cell has half, 90% and the last, in seconds from the death or from the start. With four machines in a zone, 90% of the machines is the last.

| Phase | Of | The limit | Zone a | Zone b | Zone c |
|---|---|---|---|---|---|
| Noticing | Shards | 0.15 to 0.2 | 0.17, 0.17, 0.18 | 0.16, 0.17, 0.18 | 0.17, 0.18, 0.20 |
| Winning the pre-vote | Shards | 0.20 | 0.20, 0.20, 0.21 | 0.20, 0.21, 0.41 | 0.20, 0.40, 0.49 |
| Elected | Shards | 0.21 | 0.22, 0.23, 0.24 | 0.21, 0.27, 0.43 | 0.21, 0.60, 0.62 |
| **Settled, and serving** | Shards | 0.22 | 0.24, 0.26, **0.26** | 0.23, 0.31, **0.45** | 0.22, 0.83, **0.87** |
| Clients' longest gap | Machines | 0.23 | 0.31, 0.37 | 0.39, 0.49 | 0.88, 0.93 |
| Loading | Machines | 2.5 | 6.3, 7.6 | 6.5, 11.9 | 6.2, 13.5 |
| Catching up | Replicas | 6.3 | 12, 14, 18 | 15, 31, 33 | 15, over 40 |
| Going home | Shards | 6.3 | 13, 14, 15 | 16, 31, 32 | 16, over 40 |
| **Leading all its shards** | Machines | 6.3 | 13.9, **14.9** | 15.9, **32** | 16.0, **over 40** |

How the limits were counted:

- **Takeover:** a lease of 200 ms, and then three round trips.
- **Loading:** the median start read 6.7 GB. The median disk gave 2.7 GB/s to direct reads of a new file of 2 GiB (1.5 to 4.9). The hosts may have cached that file.
- **Catching up:** a server misses 52 MB a second, for 22.5 s. The best one received 358 MB/s, of which 52 go on new writes. That is 3.8 s after the loading.
  One TCP stream between zones carried 96 to 321 MB/s, with a median of 186. So on these machines the link, and not the disk, is the larger part of the limit.

The first set, with a3 and b3 starved:

| In seconds: half, and the last | Zone a | Zone b | Zone c |
|---|---|---|---|
| The starved survivors | b3, which was level | a3, 200,000 entries behind in each shard | a3, 30,000 behind, and b3 |
| Serving, with two sound survivors | 0.23, 0.24 (77 shards) | 0.22, 0.27 (77) | 0.22, 0.32 (102) |
| Elected, with a starved one | 0.51, 0.54 (33) | 1.44, 32 (38) | 1.2, 34 (68) |
| **Serving, with a starved one** | 0.63, **1.14** | 30, **over 90** | About 30, **over 85** |
| Loading, by machine | 6.7, 26 | 7.4, 14 | 6.0, 12 |
| Leading all its shards, by machine | 16, over 60 | 69, over 70 | 48, over 65 |

Six shards had not served again when zone c died, 90 s after zone b. Those two deaths failed 49 million of 571 million requests. Every shard served within a minute of the load's end.

### The other shards

The p99 of the median load machine in each second, in ms, in the second set. Each cell has the typical second of the phase, and then the worst.

| Phase | Put: a dies | b | c | Sync: a dies | b | c |
|---|---|---|---|---|---|---|
| The null server | 8.5, 10 | | | 11, 15 | | |
| Calm | 19, 40 | 14, 19 | 12, 16 | 35, 56 | 29, 33 | 25, 36 |
| The second of the death | 38 | 27 | 36 | 95 | 55 | 233 |
| The next four | 35, **513** | 13, 14 | 13, 17 | 78, 232 | 33, 56 | 35, 59 |
| Away | 21, 40 | 13, 20 | 9, 14 | 129, 244 | 46, 174 | 26, 36 |
| Loading, the first 7 s | 19, 48 | 13, 19 | 10, 11 | 86, 253 | 44, 124 | 28, 29 |
| Catching up, 7 to 13 s | **450, 532** | 21, 27 | 16, 25 | 182, 278 | 67, 97 | 46, 58 |
| Going home, 13 to 19 s | 23, 43 | 13, 29 | 15, 17 | 35, 49 | 28, 64 | 30, 36 |

Over all machines, a calm put took 4 to 7 ms, with a p99 of 43 to 565, and a calm sync 16 to 20, with a p99 of 53 to 145. The null server's were 2.7 and 102, and 4.1 and 119. One or two machines make those tails.

### What the servers did

The median server's eight cores, over the second set's three deaths. *Sending* is the tunnel and the kernel.

| Phase | Computing | Sending | Waiting for the disk | Taken by the host | Idle | What it waited for |
|---|---|---|---|---|---|---|
| Calm | 1.4 to 1.5 | 1.6 to 1.7 | 0.2 | 0.5 to 0.7 | 3.8 to 4.3 | Requests |
| The second of the death | 1.6 to 1.7 | 1.8 to 2.1 | 0.2 | 0.4 to 0.8 | 3.3 to 4.0 | The lease |
| Away | 1.6 to 1.7 | 1.8 to 2.1 | 0.2 | 0.4 to 0.5 | 3.5 to 3.9 | Requests |
| Loading | 2.6 to 3.6 | 2.5 to 3.0 in the kernel | 0.2 to 0.6 | 0.0 to 0.2 | 1.4 to 2.1 | Little. It reads 1.0 to 1.3 GB/s |
| Catching up | 1.8 to 2.1 | 1.9 to 2.2 | 0.3 | 0.5 to 0.7 | 3.0 to 3.5 | Two of its own loops |
| A survivor meanwhile | 1.7 to 2.1 | 1.9 to 2.3 | 0.2 | 0.4 to 0.5 | 3.2 to 3.7 | The returning servers |

## Why the last were last

### In the takeover: waiting for a slower machine

The starved machines had stepped aside, or did so at times. But with a zone down, a shard needs both of its other replicas.

**If the starved replica is level,** the time goes in timers and limits that suit a round trip of 8 ms. Its own was 20 to 140 ms.

- It notices up to 0.15 s later than the sound one. The sound replica's pre-vote is then tried two or three times, about 0.1 s apart.
- The real campaign times out after 0.1 to 0.2 s, often just before the vote arrives.
- Settling took up to 0.63 s, for a follower that lacked 130 to 1,544 entries. Its sockets had no backlog for all of that time, so the leader was sending too little.

**If it is behind,** no shard can commit until that replica has caught up, and the machine's scarce time goes mostly to shards that do not need it.
From 40 to 55 s into the run, about 20 shards were down, and a3 received 15,000 to 20,000 entries a second for them. Only five or six moved at all. It received 170,000 to 190,000 for shards that were serving without it.
Each of its eight leaders knows only its own shards. In these elections, the sound replica also noticed the death only after 0.7 s.

**The zone's return does not end that outage.** After a power loss, a replica does not count until a commit has verified it, and that commit needs the starved replica. So two complete copies served nothing. The rule is what keeps a restored disk from erasing synced puts.

### In loading: busy processors

Opening the log, which also loads the checkpoints, takes 88% of the time. Nearly half of the processors' time is in the kernel. The last were the slower machines, which took twice as long, and the starved ones, which took up to four times.

### In catching up: a wait, and then two cores

- **Nothing arrives for 1.1 s after a node has started.** The survivors' old connections are deep in TCP's backoff. A new connection is answered at once, but replaces a silent one only after a grace period of 1 s.
  All ten nodes of the second set that loaded within 9 s showed this. One machine hides it, because a killed process resets its sockets.
- **Two loops do most of the receiving,** and were 74 to 97% busy on all twelve servers, beside two or three idle cores. That gave 210 to 360 MB/s on sound processors, and 100 to 130 on the two slower ones.
  On c3 the work later fell to one loop, with four cores idle. It then took in 235,000 to 260,000 entries a second, while 250,000 new ones were written.

### In going home: waiting for others

No shard goes home until the node may lead, although its first replicas have caught up 4 to 8 s earlier. Nearly all then go within 0.15 s.
In the first set, a few replicas that could not be verified held back whole nodes, since [the rule for stragglers](3021-deputies-and-stragglers.md#not-waiting-for-stragglers) counts every replica of their leaders.
b0 had 90% of its replicas after 16 s, and led after 35, with two still behind.

### The other shards' worst seconds

- **Catching up can fill a survivor's link.** Survivors sent 170 to 300 MB a second, against 90. In each return of zone a, one or two of them then failed their own clients for about 7 s, and missed 170,000 to 280,000 puts.
  In the first set, a put spent 0.5 ms on that node, so the queue was outside it.
- **Zone c's leaders held their writers for about 2 s, from 2.5 to 3 s after each death of zone a.** They did so in shards with sound followers too, with empty windows and round trips of 9 ms. One fell from 111,000 puts a second to 17,000.
  It did not follow the second set's other deaths. **This is not traced.** A guess is that one slow follower begins an overload, and writers are then paced to the dead voter. [An earlier run](3021-deputies-and-stragglers.md#on-24-servers) had such a spell, and blamed its handovers.

## Wrong guesses

- That many keys slow an election. A sound survivor with 25 million served 0.03 s after the lease's end.
- That the handovers make the worst second of a return. On these machines the catching up does.
- That the worst takeover was about 12 s. It has no bound while a needed follower is slower than the writes.
