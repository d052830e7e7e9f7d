# A thousand nodes at peak, and where a slow sync's time goes

2027-01-04

[Earlier runs](020-on-separate-machines.md#speed-again) left three questions: whether a thousand nodes survive the loss of a zone at 1,500,000 puts a second,
why sync p99 was sometimes over 20 ms, and whose fault it is that throughput at a fixed p99 grows less than in line.

The machines are of the same kind, with 6 cores for a server and 4 for a load machine. The build was `cad5cef`, with probes that were never committed.
Each figure is a single run. [A later page](052-waiting-out-a-full-link.md) repeats the loss of a zone and the runs for speed.

## Where a sync's time goes

Every append, answer and verdict of one shard in seven was stamped at both ends. Beside the load ran the least that a sync could be: a datagram to
both other zones, each of which writes, flushes and answers. This is 1,500,000 puts and 30,000 syncs a second on 30 servers, in ms.

| In the leader | All 16,900 syncs, mean | The slowest 2% |
|---|---|---|
| Waiting for the beat | 0.14 | 0.29 |
| To the follower and back, with the waking of both lanes | 5.55 | 7.47 |
| In the follower, with its flush | 0.93 | 2.20 |
| From the answer to the verdict | 0.08 | 0.21 |

| | p50 | p99 |
|---|---|---|
| A flush: the probe's, and a node's | 0.42, 0.35 | 1.6, 2.0 |
| The probe's first answer | 5.4 | 8.5 |
| A sync, in the leader | 6.8 | 9.9 |
| A sync, at the client | | 12.5 |
| With its get | 9.2 | 16.8 |
| The same two calls to the floor, which waits for nobody | 2.2 | 11.5 |

So edkv adds about 1.4 ms to what the network and the disk take, at the tail as at the median. The rest of the tail lies between a client and its node. In a run on nine servers whose
load machines were short of processor, sync p99 was 70 ms at the clients and 11.5 in the leaders.

We changed nothing in the node, because nothing that we tried helped. Nine servers, 450,000 puts a second, 6 s each:

| | As it is | One lane | A quick beat of 2 ms | Delayed acknowledgements | No polling |
|---|---|---|---|---|---|
| Sync p50 / p99 | 8.4 / 12.7 | 8.3 / 11.7 | 8.8 / 16.3 | 8.3 / 11.6 | 8.2 / 14.8 |

Runs with no change at all differ by as much. CUBIC in place of BBR made no clear difference either.

## Is it we who do not scale?

To set three machines against thirty mostly measures the chance of having a slow one. So we ran the same thirty as one cluster, and as **ten
clusters of three** that share nothing, under the same load at each machine. The ten together are what perfect scaling would give. A cell is **put p99 / sync p99**, in ms, over 6 s.

| Puts a second | One cluster of 30 | Its floor | Ten of 3, together | Their put p99s, each alone |
|---|---|---|---|---|
| 1,500,000 | 6.0 / 16.8 | 6.8 / 11.5 | 3.7 / 13.4 | 2.3 to 7.3, median 3.1 |
| 4,500,000 | 6.6 / 20.5 | 6.3 / 8.5 | 7.1 / 21.1 | 4.0 to 30, median 6.6 |
| 1,500,000, each client talking to ten nodes | 6.7 / 20.6 | 5.8 / 9.9 | | |

Put p99 was 0.88 to 1.16 times the floor's. At 4,500,000 one cluster did as well as ten, so at a p99 of 7 to 10 ms it scaled in line, as far as that rate. At 5 ms
it did not: most clusters of three met that, and thirty servers did not, but then nor did their floor. In both of those runs a host took a core or so from one load machine, and
in the run of the ten none did. That points to the machines, but one run of each does not prove it, and the floor was not run as ten.

Clients that talk to every node do cost more packets as a cluster grows, for the floor as for edkv. They now [gather for longer](039-calls-in-a-packet.md#later-for-as-long-as-calls-queue).

    edkv bench --addr a0:7000 --puts 1500000 --keys 4000000 --duration 6s --warm-up 2s \
        --zone a --home-only --by-node --part 1/10 --begin-at SECONDS --json > a1.json

## Losing a zone

1,000 nodes and 1,024 shards on 48 servers, with `--threads 1 --linger 0s`. They were all ready 0.9 s after starting. Thirty machines sent 1,350,000 puts a second with the
command above and `--expect-losses`. Eight more sent 150,000 between them, each for a range of shards, since one machine [could not keep up](040-making-room-on-a-crowded-network.md#the-result):

    edkv torture load run.record --cluster cluster.toml --shards 0-127 --puts 18750 --charges 375 --duration 26s
    edkv torture check run.record

Zone c's servers were cut off from all but those eight, lost power 2 s later, and were restarted 8 s after that. 341 elections are needed at the loss, and as many at the return.

| Run | Puts a second under the checker | Writes lost | `LOST` | Verdict | Longest gap in a shard | Elections |
|---|---|---|---|---|---|---|
| First | 143,570 | 7,763 | 5,571 | The five promises kept; **1,555 keys could not be read back** | **19 s** | 823 |
| Second | 141,536 | 7,301 | 5,314 | All kept, over 6.8 million reads and 257,000 syncs and durable puts | **1.3 s** | **1,070** |

In the first run two machines had dead links from the start, which a plain `connect` confirmed afterwards. The shards that went unserved had passed to one of them, whose peers could reach it
and some of whose clients could not. edkv has no answer to that. We replaced both machines before the second.

**The second run fails.** The failover itself was prompt: 341 elections within half a second. But there were 388 more than were needed, and nine shards had a gap of over 1 s.

- While the zone was away, pairs of machines deposed all the leaders that they shared, again and again. With the third zone gone, each pair is a shard's only majority.
  Every tunnel was near 90% of its core before the fault. On the two machines that we looked at, none had dropped packets to speak of, and thousands had been sent twice needlessly, so they were queueing for over 200 ms.
- Five of the six longest gaps began during the return, when lanes stalled for up to 0.4 s.

Since then pulses have a thread of their own, clients send fewer packets to a crowded machine, and [turns are longer](043-taking-turns-after-an-outage.md). That was [not enough](052-waiting-out-a-full-link.md). Nine servers
with as many nodes each, or half as many again, did not show the first failure in 24 runs, all with that thread and many without the rest. They were also fewer machines, and most lost their zone by `kill -9`.
With 11 nodes on each at 150,000 puts a second, at about `cad5cef`, the gap was 285 ms, with just the 68 elections needed and every promise kept.
