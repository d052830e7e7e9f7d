# How many calls go in a packet

2027-01-04

Throughput at a fixed p99 grew at about a third of linear. A node's own work does not grow with the cluster, but its packets did: a client
sent each call at once, and a client of ten nodes has a tenth as many calls for each.

## Options

Nine servers and nine load machines, 450,000 puts a second, one run of 6 s each. Segments are all that TCP received on a server,
the tunnel's own included.

| Clients | Segments a second | Put p50, ms | Put p99 | Sync p50 | Sync p99 |
|---|---|---|---|---|---|
| Each talks to every node of its zone, and sends at once | 92,000 | 5.1 | 16.8 | 18.0 | 44 |
| The same, but gathers for a quarter of a round trip | 45,000 | 3.4 | 16.4 | 13.8 | 38 |
| Each talks to one node, and sends at once | 54,000 | 3.5 | 12.5 | 12.8 | 30 |
| Each talks to one node, and gathers | 32,000 | 2.9 | 12.7 | 11.9 | 27 |
| The same, with a quick beat of 2 ms and not 0.5 | 30,000 | 2.8 | 12.5 | 12.3 | 27 |
| The same, with client threads that never poll | 30,000 | 3.1 | 20.4 | 12.5 | 52 |
| The floor, for the fourth row | 19,000 | 2.2 | 10.7 | | |

**A link gathers only while it is slow** (`23f8d4f`): when it has waited a millisecond for a reply, and awaits four or more. Then it writes
about four times in a round trip. A fixed linger would tax every call on a fast network, which is where the budget of 1 ms applies.
This way the wait is at most a quarter of what calls are taking anyway, and a network that starts to queue is sent less. It needs no timer,
since a reply is always on its way.

That cannot help a client that has less than a call for each node in that time. Only routing can, so the [runbook](../docs/operations/sizing.md)
advises it, `edkv bench --by-node` measures it, and [the results](020-on-separate-machines.md#speed-again) give both.

## Wrong guesses

- That polling threads took cores from the tunnel. Without polling it was no better, here or on a second set of machines.
- That nodes had more peers in a larger cluster. The dealing gives each a handful, at any size.
- That packets explained the p99. They explain the median. With no load at all, the floor's p99 on these machines was 8.7 ms. On the
  second set, eight load machines saw put p99s of 2.2 to 3.4 ms, and the ninth, whose host was taking one of its four cores, saw 20 ms,
  from the floor as from edkv. One machine in nine is more than one request in a hundred, so it sets the whole cluster's p99, and a
  larger cluster is likelier to have one. That is much of why the p99 rose with size.

## Later: for as long as calls queue

With 21 to 31 nodes on a machine, its network is full however clients behave, and the round trip grows until they send few enough packets. So the wait in queues is only
the signal to gather, and a client that gathers more needs less of it. Nine servers lost a zone one second into each run. A cell is **put p99 / sync p99** in ms, for every run made.

| A slow link gathers for | 189 nodes, 280,000 puts a second | The same, later | 279 nodes, 400,000 | The same, on other machines |
|---|---|---|---|---|
| A quarter of its round trip | 22 / 59 | 38 / 99; 184 / 541 | 42 / 123 | 72 / 205; 66 / 174 |
| Half | 18 / 52 | | | |
| Half, from two calls on, not four | 21 / 60 | | | |
| All of it | 18 / 45 | | | |
| All of it, from one call on | 18 / 46 | | 39 / 116 | |
| **The part beyond the least that it has seen, and at least a quarter** | | 22 / 63; 24 / 63 | | 50 / 130; 64 / 142 |

A whole round trip would also delay a client that is merely in another zone, so we took the last (`ce6533c`). It was better in all four pairs of runs, in one
hardly so. It also left a third to a sixth as many requests missed at the failover, since less is sent to a node that has gone quiet.

Two things were tried behind environment variables, and not kept. Delayed acknowledgements between peers saved 2 to 4% of the packets. Letting a sync wait for the slow beat once commits take 50 ms
saved about as much, and no time.
