# One way to copy a shard

2027-01-10

## The problem

A standby's relay and a continuous archive must both read a shard as a backup does: a snapshot, and then the committed effects.
The backup's 600 lines for that were in the command line, tied to tokio's timers, its tasks, sockets and files. A node could not use them. The simulator had a loop of its own,
so the choice of sources and the retries were tested only on real clusters.

## What was built

[`edkv-copy`](../crates/edkv-copy/src/lib.rs) defines the stream, and has the backup's loop. Its host gives it a `Source`, which opens `ShardStream`s, and a `Sink` for each.
`ED.BACKUP`, the files and the loop's decisions are as before, with two exceptions. A node that a refounding has left in another cluster is no longer asked to take points. And all streams close when the loop ends, and not as each file is patched.

| Option for the loop | Why not |
|---|---|
| A state machine, with events in and orders out | It means rewriting 400 lines of retries, each of which records a real failure. |
| A `spawn` in the host's trait | Every host would need an executor for tasks that are not `Send`, and readers could borrow nothing. |
| **One future, which polls its readers' followers itself** | Chosen. The simulator polls it once in a tick, as it does `edkv recover`. `tokio::select!` had to go, since it draws its order at random. |

We weighed these, and built only the last. Against three nodes of 0.1.0 with 19 MiB, at `--rate 20MiB`, the old command took 1.04, 1.03 and 1.03 s, and the new one 1.04 s each time.
Their shards' files had the same sizes, and each build verified the other's backup.

### The two loaders

`edkv init --from` and `edkv recover --from` each had code to pick a shard's keys out of a backup. They now share `backup::divide`.
A seed's file and a backup's file turned out to have the same frames, apart from the first. They now share [one writer and one reader](../crates/edkv-core/src/backup/key_file.rs), and no byte changed.

The last step on the node is still two. An init writes checkpoints into an empty log that nobody else has open. A seed lies beside a live replica, and must change nothing until the placement opens its history.
Restoring through seeds would write every key twice, and recovering through checkpoints would lose the rule that a run may die at any step.

### The simulator

The target `backup-command` runs the real loop among crashes, partitions, moves and splits, and loses replies that hold writes. Its first 100 seeds made 392 whole backups, 155 of them across a change of leader.
A split ended 240 others. Another 500 seeds passed. The mutants `copy-reads-past-a-gap` and `copy-stops-short-of-its-point` fell to seeds 0 and 1.

The target's first version failed seeds 16 and 20, with "no backup of a healthy cluster is whole". The test was wrong: after the faults had ended, it still delayed a fifth of the requests for points by up to a second,
and a hold lasts 100 ms. Those delays now end with the other faults. They and every bound are otherwise unchanged.
The failure does show a cost: where the nodes' delays often exceed a hold, a backup of many leaders is partial. It is never wrong.

### What it cost

The product grew by about 300 lines, against our aim. The traits, the survey and their comments are 160 of them, and the command's side of the traits is most of the rest.

## What was not built

**A stream still ends with its connection.** A reader has a position, and the replica keeps a bounded trail after it, but only for the connection that began the stream. A backup copies the shard again, as it must against 0.1.0.
Trails that outlive their connections would need names, a time limit and a new command. The relay would not use them, since it must resume at *another* replica after a failover. So that belongs in the log, as below.

## How to extend it

**Resuming.** Add `Source::resume(node, position)` beside `open`. It gives a stream with no snapshot, and the reader begins with `has_snapshot` set.

- The position is now an index, which is enough on one replica. To resume it must be a receipt, so `Changes` needs the epoch of `through`. That is a new reply, in a new cluster version.
- Serve it from the entries that a leader keeps for lagging followers (`keep_after`), and only if the position's fate is `DURABLE`. Entries that are gone are a `TrailEnd`. `Trail` can go once no node of 0.1.0 is left.
- `Shared::follow` is the one place where a failed read ends a stream. A request that names its position can be repeated, so retry there. Keep `copy-reads-past-a-gap` caught.

**The relay** uses `Reader` without `copy_all`.

- Its `Sink` logs the chunks into a staged table, and each read as one batch. `save_writes` then needs the positions before and after, and a call even if a read has no writes.
- `Sink` now takes writes before the snapshot has ended. The relay must spool them as the command does, or begin its follower later and rely on the retention.
- Effects include the source's settings and role. A backup's `Patch` drops the settings with `keys_only`. The relay must leave them out itself.
- A split now shows as `TrailEnd::Replaced`, and the loop learns of it from the placement. A standby must split at that very entry, so the stream needs an end that carries the split and its index.

**The archive** is a `Sink` that writes objects, and a `Source` over the node's own replicas.

- It needs no patching until a restore. `KeyWriter` takes any head, for its snapshots.
- `Copied` is one dated moment. For a moment every few seconds, keep the readers, and repeat `take_moment`. The simulator's `backups` target already reuses copies in that way.
- To restore to a time, move `Spool::patch` out of the command line, and send its chunks through `divide`.

**Following Redis** shares only `Clock`. Its source has no effects and no positions of ours, so it should not pretend to be a `ShardStream`.
