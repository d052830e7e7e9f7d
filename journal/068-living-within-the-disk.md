# Living within the disk

2027-01-05

Adds to [Pacing checkpoints](004-pacing-checkpoints.md) and [Writing new segments over old ones](005-writing-new-segments-over-old-ones.md), which
still describe a busy node with ample room.

## The problem

Two nodes died of `ENOSPC` while they held ten keys, and could not start again. The log's budget was twice its *checkpoints*, and only new log made a checkpoint due. Deletes
write almost no log, so the old checkpoints stayed, and so did the budget that they justified. Nothing knew how large the disk was, or the live data.

The class is that the log worked to fixed sizes. Now one review (`space.rs`) takes the free space and each shard's size, and derives everything from one figure, the headroom:
the log's budget, the segments' size, the reserve, when to pause, and when to refuse. [Storage](../docs/internals/storage.md#a-full-disk) has the rules.

## Decisions

These were settled by argument and by tests. Only one alternative was built, and it is the first under "What failed".

| Question | Options | Chosen |
|---|---|---|
| What is the reserve? | A threshold of free space; spare segments to write over; a file that is shortened when a write fails | The file. A threshold holds nothing against another program. Spare segments cannot take a checkpoint, an owner file or a placement. |
| How large? | A constant; what checkpointing every shard needs | The second. With a constant, a node whose largest shard is larger can take deletes and never free anything. |
| When is the disk full? | When free space is low; when it would be low *after* reclaiming | After. Otherwise a steady load of overwrites gets errors whenever checkpoints are late. Lateness pauses writes, and only data refuse them. |
| Overwrites on a full disk? | Take them, as at `max_memory`; refuse them | Refuse. They use up the log's share of the reserve for ever, and would keep a full follower paused, and so behind, and so unable to hear the deletes that would free it. |
| How does a follower pause? | Withhold news of flushes; drop appends; strip their entries | Strip, as for memory. Flow control still lets 2 MiB a shard through. A dropped append also renews no lease. |
| A write finds no room? | Exit, as before; wait | Wait. The frame is written again at the same place. An error from a flush is made to look like any other failure, so it is never retried. |

The largest shard counts twice in the limit: a follower that needs a snapshot holds the old checkpoint, the snapshot in its log, and the next checkpoint at once.
So a node with one shard can use less than a third of its disk, and one with 64 nearly all.

## What failed

- **Counting bytes as they were submitted to the log.** The first real test put 64 KiB values on 64 MiB disks. Within 83 ms the leader had taken 60 MB and submitted 14:
  the rest waited in the shards for their next collection. The batch that followed could never be written, so neither could a delete. The limit is now on all
  unflushed entries, and is checked at each put. Followers likewise tell their leaders how much may be uncommitted.
- **Trusting the free space.** A disk shrank to 64 MiB between two reviews, and the leader took 76 MB on the strength of the earlier one. Unflushed writes are now also bounded by
  half the reserve, or 32 MiB. Without that floor the bound would be a guarantee, but a new node would hold writes after 2 MiB, or every idle node would reserve 64 MiB.
- **Calling the disk full whenever there was no room for a checkpoint.** That is so for a moment after every large checkpoint, until the old files are deleted. Overwrites got errors.
- **Letting a list of checkpoints take all the room.** The entry that finishes a checkpoint then had none. Checkpoints now leave the log half a MiB of the reserve, and the log leaves the next start as much.
- **Measuring a segment from the end of its first frame.** One that a single frame had filled never looked full, and stayed for good on an idle node.

## Measured

On real tmpfs mounts, three nodes, six pipelining writers, a lease of 1 s, a development build and a busy machine. Each run wrote until `DISKFULL`, killed and restarted every node, read a sample
back, deleted every key, and put again. No node exited.

| Disks, MiB | Shards | Values | Taken, MiB | Under 6 MiB again, after the last delete |
|---|---|---|---|---|
| 64 | 6 | 64 KiB | 36 | 0.3 s |
| 64 | 1 | 1 MiB | 18 | 1.8 s |
| 32 | 64 | 100 B | 14 | at once |
| 128 | 16 | 4 MB | 80 | 1.9 s |
| 1024, 48, 48 | 8 | 256 KiB | 32 | 10 s |
| 1024, 1024, 48 | 8 | 256 KiB | 42 | 10 s |
| 256, filled by another program while writing | 8 | 64 KiB | 51 | 0.4 s |
| 128, the same | 1 | 200 B | 24 | 0.1 s |
| 512, the same | 4 | 1 MiB | 153 | 10 s |

Ten seconds is ten of these leases, the time after which a leader sends an abandoned snapshot again. We take that to be the cause, and did not trace it.
The cost to a put was not established. Three alternating runs of Kestrel's load before and after were made on a machine with a load average of about 60, and both builds missed every target by far.
Not measured: a real ext4 or XFS that is full, and the cost of the extra checkpoints near the limit.
