# One log for all of a node's shards

2027-01-04

*Written afterwards, from the code and its history. Only this design was built, in `99a7a84`.*

In a cluster of three, each node holds a replica of all 64 shards, and at Kestrel's load all of them have something to flush at every beat. A file
for each would take a flush for each, and a sync would wait behind the others' at the one disk. In [one log](../docs/internals/storage.md#writing) they
are one write and one `fdatasync`, however many shards there are, and one position in it tells the [witness](003-a-new-run-at-every-start.md) how far the whole disk has got.

## What it costs

- A segment can go only when every shard that has a record in it has taken a checkpoint. So the log has to name the shards that are in its
  way, and [pace them](004-pacing-checkpoints.md).
- The shards share a fate. Damage to one segment is a loss for every shard whose checkpoint is older, and a failed flush stops the node.
- There is no index into it. It is read only at a start, and a follower that is far behind [gets a snapshot](014-what-ed-raft-leaves-out.md#reading-the-log-back-from-disk).
- One thread writes it. At ten times Kestrel's load that was [not the first limit](053-three-ideas-that-gained-nothing.md#writing-the-log-past-the-page-cache).

How its files are made and reused was measured, and has [a page of its own](005-writing-new-segments-over-old-ones.md).
