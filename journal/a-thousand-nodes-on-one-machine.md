# A thousand nodes on one machine

An idle node's cost was [last measured](on-separate-machines.md#a-thousand-nodes) before it had an express thread. We measured it again on one machine of 32 virtual cores and one disk,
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

Nothing grows in proportion, so we changed nothing. A node has four connections with each peer, and at most two peers for each replica. Memory rises by 5 KiB for each node of the
cluster. The executor adds 1.2 MiB. We did not trace the 38 elections. A few minutes later the machine's host was taking 40% of its processor.

## Through the relay it fails

    edkv dev --shards 1024 --nodes-per-zone 334 --threads 1 --rtt 4-8ms

This was **not ready after 90 s, in both of two runs**, at `af89dba` and `f801fcc`. With 30 nodes it took 0.4 s, and with 300 it took 2.2. The first run shared the machine with
compilers, and in the second the host took 40%. Leaders kept stepping down though few lanes had stalled, so the relay, which carries every heartbeat, was probably behind. Late in both runs there was
a storm of flushes: up to 3,000 a second, of 230 to 470 ms each, while hardly any election succeeded. We have not found what sets that off.

## Elections on slow disks

That storm led us to a bug. An election needs two flushes in a row. If its time limit ran out first, the replica began another term, which needed two more, and the limit stopped doubling at 0.8 to 1.6 s.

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
