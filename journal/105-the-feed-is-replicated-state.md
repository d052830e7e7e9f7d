# The feed is replicated state

2027-01-05

A consumer of [the change feed](../docs/guide/feed.md) must be able to go on from its last id at any replica, after any restart, move or failover, within `feed.keep`.
The log cannot promise that: a checkpoint reclaims it, and a new replica gets a snapshot and no earlier entries.

## Where the kept changes live

| Option | For | Against |
|---|---|---|
| Keep more of Raft's log in memory | No copy | 56 bytes and an allocation for each entry. Checkpoints and snapshots would have to carry entries from before their own index, which changes `ed-raft`. |
| Read the node's log files | No memory | All shards share one log, so a read needs an index and I/O, and one quiet shard pins every segment. A new replica has no such files. |
| **A queue of committed effects in the store** | Checkpoints, snapshots, replay, and the accounting of memory and disk all handle it as they handle keys. | A copy of each effect on each replica. A snapshot is larger by `feed.keep`. |

Only the third was built, and the other two were not measured: each fails a requirement without a second mechanism. Effects are copied into blocks of 16 KiB.
A read shares blocks under the shard's lock, and writes its reply outside it.

## The setting is a log entry

The placement reaches each node at a different time, and a node that was down replays its log before it hears of a new one. If each replica obeyed its own placement,
a failover to that node would make every consumer stale. So the leader logs the setting, with the placement's version, and a leader whose placement is older logs nothing.
The mutant `feed-off-by-an-old-placement` removes that comparison, and the simulator's first seed catches it. The entry also gives the upgrade one thing to gate.

## How soon a followed shard sends

A put that nobody waits for is sent within 10 ms, or 40 ms if the shard has few. A consumer is waiting, so a shard whose feed was read in the last second sends at a shorter interval.
The aim is a change's p99 within 5 ms of a sync's, with put p99 under 10% higher.

    edkv bench --start --puts 30000 --gets 30000 --keys 200000 --duration 8s --warm-up 2s [--follow]

| Interval | Change p99 | Sync p99 | Put p99 | Servers' cores |
|---|---|---|---|---|
| Feed off | | 13.6 ms | 1.9 ms | 1.7 |
| 2.5 ms (`206c9968`) | 18.9 ms | 18.8 ms | 4.8 ms | 3.4 |
| **5 ms** | 17.0 ms | 14.8 ms | 3.4 ms | 3.2 |
| 10 ms | 20.0 ms | 12.4 ms | 2.6 ms | 2.5 |

Each row is one run, with the three nodes and the load on eight cores of a machine whose load average was near 90. Five is the longest interval that met the first aim.
**No row meets the second aim there,** where even the row without the feed is twice the put's budget. At the full load those cores were saturated, though all 150,000 changes
a second arrived and were right. [A quiet machine](112-consumers-take-turns.md) later showed the cause.

The first guess was 2.5 ms, on the view that syncs already cause rounds that often. But a round costs a message for each shard in it, and each commit costs a reply to `XREAD`.

## What it costs elsewhere

With the feed off, a commit compares each effect's length with a constant, and nothing is logged, sent or kept. That cost was not measured by itself.

With the feed on, a shard with few keys is no longer small. That exposed [two faults in catching up](006-bugs-found.md#feed-a-snapshot-with-large-kept-changes-never-arrived).

## What was run

- `edkv-sim feed`, seeds 0 to 17,999, after the fixes on that page: no failure. The last 12,000 read ten million changes. Each of the four `feed-` mutants is caught within five seeds.
- `edkv torture --short --feed --replicas 3`, the 28 scenarios of that day: 27 passed, and `slow-handovers` did not. Four also passed with five replicas and 10,000 puts a second. None ran at the full load.
  With the mutant `feed-shows-speculation` as its `--server`, `divergent-tail` breaks both claims about the feed.
- The three `store_` fuzzers and `peer_message`, 90 s each on a busy machine: no failure.
