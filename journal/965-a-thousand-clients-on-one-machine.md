# A thousand clients on one machine

> **Superseded in part** by [The megacity at full size](1060-the-megacity-at-full-size.md).

2027-01-08

The benchmark [could not send its two largest loads on time](691-the-new-data-path-measured.md), so those runs said little of the servers. Against the null server it now can.
**Against edkv at full size it still falls behind, and both targets are missed.** No answer was wrong in any run. Unless stated, a figure is from one short run.

## What was slow

| Cause | Change |
|---|---|
| After each turn, a generator polled one queue for each client and shard that had a request. A backlog made every turn slower. | Each request has a waker, and only answered requests are polled. |
| A late generator started 256 requests a turn. Among 84 clients those share no packets, so it never caught up. | It starts up to 16 for each client. |
| The allocator's cache handed freed blocks from one generator to another, and all wrote each shard's time of last answer. | Generators bypass the cache, and that time has a resolution of 1 ms. |
| Each of 256 preloading tasks synced every shard. With 2,048 shards and 6,000,000 keys, a run of 20 s had not ended after 70 s. | A thread syncs each shard once. That run takes 43 s. |
| A client ticked every 5 ms while it had calls: one tick for every three calls of the megacity. | It ticks when a node could be suspect, or a call is hindered: ten times less often. |
| In a failover, each client asked two nodes about all 22 stalled shards at each tick. By arithmetic, that is nine million rows a second from 1,000 clients. | It asks every 20 ms until the lease may be over. A light client asks half the nodes about an eighth of the shards, until there is news. |
| A client that had waited a second for an overloaded leader dialled its seeds every second. We take that to be why a node's `reception` thread used up to a fifth of a core. | It does not while another replica names that leader. Not measured again. |

The slower asking has a price. A client whose first unanswered call comes long after a leader's death may find the successor up to 15 ms later.

We did not time these changes one by one. The first, third and fifth together gave this, on 32 cores, for 2 s, without `--pin`:

| Load | Late at p99, before and after, ms | Put p99 |
|---|---|---|
| A million puts and as many gets from five generators, to the null server | 17, 0.3 | 18, 0.8 |
| The same to edkv | 1,106, **205** | 1,106, **207** |
| The megacity's 600,000 lone puts from 1,008 clients and twelve generators, to the null server | 47, 0.5 | 57, **2.5** |

The host took 1.6 cores during the first run to edkv. On one saturated core, a request cost 1.75 and 1.85 µs before, and 1.68 and 1.39 after. Among 84 clients it cost 16.6 and 11.4, and then 11.2 and 11.8.
So a request is hardly cheaper. What changed is that a backlog no longer feeds itself.

## The roofline

A lone request costs about 10 µs at each end, mostly in TCP. So 600,000 a second need twelve cores that are never idle, before any work. With twelve polling cores at each end, the null server's p99 was 2.5 ms.
**Lone puts cannot meet 1 ms on this machine.** With `--in-a-row 16`, on eight and six cores, its p99 was 1.0 ms in one second and 2.0 in the other. The scenario now uses that.
With `--in-a-row 4 --pin` the p99 was 29 ms, and 65 with a busy host. That is worse than lone puts, and is not explained. So we do not know the smallest batch that would do.

A generator is slower against edkv than against the null server, which polls. A write to a sleeping loop must wake its core. The kernel function in which that shows took 7 to 15% of the generators' time. That explains only a part.

## The failures

**At full size we have no valid run.** In three megacity chains the host took 2.7, 8.0 and 5.1 cores, and the generators were 2 s late before the first fault.
So they were with 30,000,000 keys in 2,048 shards, where the host took 8.2. That run took 150 s, 23 GB of memory and 35 GB of disk.
Such runs report gaps of seconds. We first read those as stalls of the servers. But an answer that is over `--timeout` late ends no gap.

These are at half the size, on twelve shared cores: 300,000 puts, of which 125,000 go to one shard, from 333 clients with `--in-a-row 32`.

| Step | Gap, ms | The other shards' put p99, in the step's worst second |
|---|---|---|
| The hot shard's machine dies | 234, 234 | 59, 57 |
| It returns | 26, 27 | 100, 7.6 |
| Another zone dies | 252 | 42 |
| It returns | 36 | 101 |

The shards were home within 3 s of each return, and the p99 was then about what it had been before the faults: 1.3 to 7 ms.
A third run met a saturated disk and crowded cores. It had a gap of 362 ms, and puts took seconds.

- **The other shards suffer after the election, and not before.** For about 200 ms their puts took up to 78 ms, on both nodes alike, while the backlog of 47,000 puts was sent. The generators were up to 30 ms late then. We did not separate their share from the nodes'.
- **In the second run a return slowed syncs to 200 ms.** The nodes share one disk, and two flushes took over 100 ms as the node started.

With 680 shards on nine nodes, 3,000,000 keys and 115,000 puts, a restart left a gap of 87 ms, and a crash 108 and 171. Put p99 was 3 to 6 ms between the faults.

At a third of the size, on cores that other work had filled, the old and the new benchmark took turns against the same servers, through a death and a return. Of 1.4 million requests,
989,285, 647,957 and 388,175 timed out before, and 543, 236 and 170,834 after. The last run met a stalled disk.

## Not built

| Idea | Why not |
|---|---|
| Huge pages for the generators | 1.56 and 1.65 µs a request, against 1.68 and 1.39 |
| A client that paces its backlog | By arithmetic, a pace that spares the other shards keeps the struck ones late for a second. It is the next thing to try. |
| A cheaper relay | It takes 0.3 to 0.6 cores in the megacity, and up to 1.5 with nine nodes: about 45 µs a packet, with two wake-ups. A coarser timer would distort the delay. |
| A watchdog that resets a frozen node's client connections | It needs the right to trace the node, the frozen listener goes on accepting, and several libraries then send their writes again. [Built later](1003-a-frozen-nodes-clients.md). |
| A watchdog that kills a frozen node | That would free every library, as a crash does. But it turns each pause into a restart, and like the last idea, it does nothing for a dead machine. Only a [reply timeout](../docs/guide/redis-clients.md) covers both. |
