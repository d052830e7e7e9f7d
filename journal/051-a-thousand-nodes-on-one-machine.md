# A thousand nodes on one machine

2027-01-04

An idle node's cost was [last measured](020-on-separate-machines.md#a-thousand-nodes) before it had an express thread. We measured it again on one machine of 32 virtual cores and one disk,
which other work shared. There were three zones, no delay between them, and 1.024 shards for each node. Each node was started with:

    edkv serve --cluster cluster.toml --node a0 --data a0 --threads 1 --linger 0s

*Ready* runs from the first start until `edkv status` finds every shard served from home. The rest are a node's means over 8 idle seconds, from `/proc` and `ss -tin`. Traffic leaves out
TCP's headers. Memory is what is resident, and in brackets the node's share of that, since all share one program.

| Build | Nodes | Ready | Connections (most) | CPU, of a core | Sent | Memory | Elections while idle |
|---|---|---|---|---|---|---|---|
| `f801fcc` | 30 | 0.6 s | 26 (28) | 1.4% | 5.4 kB/s | 12.8 MiB (2.3) | 0 |
| | 300 | 4.4 s | 29 (32) | 2.1% | 5.5 kB/s | 14.6 MiB (3.8) | 0 |
| | 1,000 | 24 s | 32 (40) | 1.7% | 5.8 kB/s | 18.3 MiB (7.5) | **38** |
| `af89dba`, with the change of `92c1765` | 1,000 | 8.9 s | 32 (40) | 1.1% | 5.5 kB/s | 18.8 MiB (7.6) | 0 |
| `0a9bd3e`, later, with no other work | 30 | 0.4 s | 26 (28) | 1.0% | 5.4 kB/s | 12.7 MiB (2.4) | 0 |
| | 300 | 1.2 s | 29 (32) | 1.0% | 5.4 kB/s | 15.1 MiB (4.5) | 0 |
| | 1,000 | 7.4 s | 32 (40) | 1.0% | 5.6 kB/s | 19.7 MiB (9.0) | 0 |

Nothing grows in proportion, so we changed nothing. A node has four connections with each peer, and at most two peers for each replica. Memory rises by 5 KiB for each node of the
cluster. The executor adds 1.2 MiB. We did not trace the 38 elections. A few minutes later the machine's host was taking 40% of its processor.

## Through the relay it failed

    edkv dev --shards 1024 --nodes-per-zone 334 --threads 1 --rtt 4-8ms

This was **not ready after 90 s, in both of two runs**, at `af89dba` and `f801fcc`. With 30 nodes it took 0.4 s, and with 300 it took 2.2. The first run shared the machine with
compilers, and in the second the host took 40%. Leaders kept stepping down though few lanes had stalled, so the relay, which carries every heartbeat, was probably behind. Late in both runs there was
a storm of flushes: up to 3,000 a second, of 230 to 470 ms each, while hardly any election succeeded. We had not found what sets that off.

## The relay was starved

Later we read the relay for anything whose cost grows with its connections, and found nothing on the way of a byte. Then we ran that command again, and read the scheduler's
accounts of its twelve workers every 3 s. They nearly always had work, and spent most of their time waiting for a core. The cluster has about 8,000 threads, a start saturates the machine, and Linux then
gives each ready thread the same share. So the whole network got two or three cores, where it needs four to six. Heartbeats and votes came late, and every election that failed cost more flushes.

In the first two runs it also took the lab over 30 s and over 10 just to open the relay's listeners, since each is a question to a starved process. Meanwhile the nodes dialled the closed ports, up to 160,000 times a second.

The relay cannot raise its own priority without privilege, but the lab can lower the nodes'. These are all the runs that were made. Other work was compiling beside every one. In the last
three, our scheduling group had a raised priority (nice -15), so that the compilers gave way to it.

| The nodes | Compilers | The workers ran, in cores | And waited | Outcome |
|---|---|---|---|---|
| As they were | Competed | 0.6-3.3 | 6-10 | Not ready in 48 s |
| With `--linger 0s` | Competed | 1.3-2.1 | 7-11 | Not ready in 46 s |
| At nice 19, two runs | Competed | 1.1-1.8 | 10-11 | **Not ready in 51 s** |
| As they were | Gave way | 2.1-2.8 | 9-10 | Not ready in 32 s. Only 20 of the 1,025 groups had a leader |
| At nice 10 | Gave way | 3.0-5.1 | 7-9 | Not ready in 34 s, but every group had a leader |
| **At nice 19** | Gave way | 4.1-6.3 | 2-3 | **Ready in 17 s** |

The ranges leave out the first 6 s. We took the last row: `edkv dev` now starts more than 100 nodes at the lowest priority. The benchmark and the tests of faults do not. A relay process also takes 5,000 connections at most,
which is what this machine's limit on descriptors came to anyway, so that a higher limit does not mean fewer workers.

That is one success, and it needs the machine. Once it was ready and idle, the relay took 4.2 cores, and the machine was using 23 in all, other work included. We had expected nice 19 to be enough beside compilers too, and in those
two runs the workers waited though four to eight cores were idle. Our guess is that Linux woke them on the compilers' cores, which it takes for idle because those ran at idle priority, but in
another scheduling group, against which our own priorities count for nothing. We did not check that.

At `0a9bd3e` we tried once more, with nothing else on the machine. **It was not ready in 90 s.** So free cores are not enough, and the one success may have been luck or the raised priority.
The same number of nodes without the relay had just been ready in 7.4 s. We have not traced it further.

## Elections on slow disks

The storm of flushes led us to a bug. An election needs two flushes in a row. If its time limit ran out first, the replica began another term, which needed two more, and the limit stopped doubling at 0.8 to 1.6 s.

We cut off the leader of three real replicas, on model disks that were always busy. The model was never committed. A cell is the median of 200 seeds: the time until another served, and the terms that it took.

| A flush takes | As it was | The limit doubles seven times | No new term while a vote waits | **That, and it doubles six times** |
|---|---|---|---|---|
| 20 ms | 0.34 s, 1 | 0.34 s, 1 | 0.34 s, 1 | 0.34 s, 1 |
| 240 ms | 2.7 s, 7 | 2.7 s, 7 | 2.5 s, 4 | 2.5 s, 4 |
| 500 ms | 7.1 s, 10 | 5.5 s, 9 | 5.7 s, 5 | 4.9 s, 4 |
| 1 s | Not in 300 s | 12 s, 10 | 28 s, 12 | 9.3 s, 4 |
| 2 s | Not in 300 s | 28 s, 12 | Not in 300 s | 22 s, 4 |

We took the last (`756d6fd`). After six failures in a row, a replica may now wait 6.4 s to try again. At first a voter's limit doubled too, and a review showed that this kept a shard leaderless
for seconds after its disk was well. Now only a candidate's does (`6b57dbb`), which left that column as it was. None of this cured the run through the relay.
