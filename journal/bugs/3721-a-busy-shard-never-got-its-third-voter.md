# A busy shard never got its third voter back

2027-01-10

**Found by** independent testing of replicas, on real nodes. One client wrote 16 MB a second to a shard whose disks took 20 ms for a flush. After a node's death, the new replica stayed 0.1 s behind, and was still a learner a minute later.
A second death then stopped the shard. A drain, the return of a written-off voter and a split did not end either.

**Cause.** A member was fit only if it lacked at most 256 KiB of committed entries. A learner is sent only committed entries, so it always lacks what commits during its own flush. So does a voter whose disk is slower than the quorum's.
The bound was in bytes, where the question is one of time.

**The fix** has three rules. None changes a message, and none has a part in safety: a voter may lag by any amount in Raft.

| Rule | What it mends by itself |
|---|---|
| A member is also caught up if it has flushed all that had committed at some time in the last lease | Every load that the member keeps up with. No writer waits. |
| In an overload, heavy writers are paced to a move's new replica as to a voter, from the end of its first copy until it is fit | A flood that fills every disk, in which the learner is no faster than the quorum and so keeps its backlog |
| A vote that nobody uses goes to a sound member although it lags | A load that the member cannot keep up with. That is a written-off voter, or a learner that replaces a dead voter of its zone. |

The table has the time from the order to its end, in the core's simulated group, with 8 MiB of keys. "Never" is over 20 s.

| Load, flush | Repair before | After | Return of a written-off voter before | After | Split before | After |
|---|---|---|---|---|---|---|
| 16 MB/s, 20 ms | never | 0.36 s | never | 0.10 s | declined | 44 ms |
| 60 MB/s, 2 ms | 1.2 s | 0.08 s | 1.2 s | 0.05 s | 8 ms | 8 ms |
| 60 MB/s, 10 ms | never | 0.18 s | never | 0.07 s | declined | 24 ms |
| 60 MB/s, 20 ms | never | 0.27 s | never | 0.10 s | declined | 44 ms |
| A flood on disks of 20 MiB/s | never | 0.9 s, and never with the first rule alone | | | | |

On real nodes, with four crowded cores and one run each, the first case ended in 7 to 8 s, of which 2 are `repair_after`. Its drain took 5 s, and its written-off voter 7. No write was held.
At 60 MB a second, with flushes of 2, 10 and 20 ms, a repair took 4, 7 and 8 s, a drain 1, 4 and 5 s, and a written-off voter 1, 1 and 2 s. Most of that time is the copy, which may need a second try.
With flushes of 20 ms on every disk, the shard carries only about 17 MB a second, before and after.

| Option that lost | Why |
|---|---|
| Stop the writers until the member is within 256 KiB | That was the first plan. It pauses the main job at each move, for a member that needs no help. |
| A larger bound in bytes | Any bound is too small for some load, and too large for a slow link. |
| Slow the writers to any member that lacks a vote | A member that cannot keep up would set the shard's speed for a whole copy, and then fall behind again. |
| Hand the lead to a member that is caught up only by time | Writes pause until a successor has the whole log. So a successor must still be within 256 KiB. |

**A wrong guess.** The first two rules seemed enough, since the simulated disks keep up at 60 MB a second. On real nodes, a written-off voter whose disk alone took 20 ms got one snapshot after another at that load, and no vote.
Such a voter is still worth having: once commits wait for it, it catches up. Hence the third rule. It asks for a recent flush, so that a voter with a hung disk stays written off.

**What stays.** A drain or a balancing move does not swap a sound voter for a replica that cannot keep up with the load. It ends once the load falls, and the shard has its three voters meanwhile. A split still needs every member to keep up.

**The status** called a cluster healthy if every node was ready, and a learner can be ready. Now each replica of the placement must also have a vote, so a cluster is degraded for the whole of a move.

**The tests** are in `crates/edkv-core/tests/replica/busy.rs`, and `a_shard_is_whole_only_once_each_of_its_replicas_votes`.

**The cost.** A follower may now stop, and a voter may be replaced, while the remaining majority is up to a lease behind. Commits then wait that long once.
A voter that has been taken back while it lags is also needed after another's reboot. With flushes of 100 ms on its disk alone and 16 MB a second, a reboot stopped syncs for 4 s on real nodes, against 0.2 to 0.4 s while it stayed written off.
A slow voter that was never written off has always cost that much. In return, the leader's death stopped the shard for 3 s, and not for good.

The main job was timed with this fix and those of pages 3720 and 3722 to 3724 together: `edkv bench --start --duration 6s --warm-up 2s`, on 16 cores of a shared machine, with data in memory and almost no stolen time. The builds took turns.

| | Put p99, ms | Sync p99, ms | The nodes' CPU for a request, µs |
|---|---|---|---|
| Before | 0.76, 0.80, 0.86 | 11.4, 11.4, 11.6 | 11.0, 11.2, 11.4 |
| After | 1.06, 1.00, 0.83 | 11.8, 11.6, 11.3 | 11.5, 11.6, 10.8 |

Two of the three pairs are worse, and the third is better. The benchmark's own CPU rose and fell with the nodes', which points to the machine, but three pairs cannot rule out a small cost.
