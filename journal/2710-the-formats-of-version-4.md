# The formats of version 4

2027-01-10

## The problem

Standbys, incremental checkpoints and writes that are safe to repeat each need new formats. Each could take a cluster version of its own, but an operator would then finalize three times, and each version needs its samples and its mixed cluster.
They also meet: a checkpoint must hold a standby's position and the ids of repeated writes, and a standby must copy those ids. So they share version 4, and this page divides the codes among them before they are built.
Nothing here was measured. Version 4 may change until it is released, and a reserved code is in no source file until its feature lands.

## The rules for all of them

- Version 4 keeps version 3's layout, so the upgrade is a rolling one. No struct that 0.1.0 stores or sends gains a field.
- A node reads every new format at any version, and writes none before version 4 is finalized. The way back to 0.1.0 is open until then.
- New state of a shard is a kind of change in the store. Snapshots, checkpoints, moves and splits are all made of changes, so they then carry it with no code of their own. Each kind must say what a backup, a recovery's seed, a split and `FLUSHALL` do with it.
- New state of the cluster goes among the placement's settings, which are stored by name. New orders are variants at the end of `AdminOp`.
- Code that exists only for the time before finalizing is in files of its own, such as `before_finalizing.rs` and `old_imports.rs`.

## In use

| Format | Where | Page |
|---|---|---|
| A shard's role, with its reign or link | Kind 40, the hidden setting of the role, and `AdminOp::Role` | [2560](2560-an-import-writes-to-a-standby.md) |
| A release that names an entry before the log's end | The existing message, with a meaning that 0.1.0 would misread | [2581](2581-a-release-names-what-was-shown.md) |
| A link of several connections | `Frame::Bundling`, and the segments that follow it | [2780](2780-a-link-is-a-bundle-of-connections.md) |
| Typed replies to forwarded commands | `ED.FORWARD`. It needs no version, since a node redirects if the leader lacks the command | [2520](2520-a-forwarded-command-runs-once.md) |

A logged time for each shard was built and removed, so there is none. A standby of another cluster must take its time from its batches.

## Reserved

| Code | For | Holds | In a backup or seed | At a split |
|---|---|---|---|---|
| Kind 41 | A standby's batch | The link, the source's positions before and after, the source's time, and whole effects. In a snapshot, only the position and the time | Left out | Both halves split at the source's entry |
| Kind 42 | A standby's staged copy | The link, a chunk's number and the chunk, or the order to swap with its position | Left out | Abandoned |
| Kind 43 | The end of a reign | The reign's id and its table of epochs | Left out | Copied to both |
| Kind 44 | A write that is safe to repeat | The user, the id, a digest of the command, the reply and a deadline. It is in the same effect as the write, and has the write's key, and so its slot | Kept | Goes with the slot |
| Log entry 7 | Finishing a file of changes. [Page 2800](2800-increments-of-checkpoints.md) has this and the next two rows as built | The id and size, and the id of the predecessor | | |
| Log entry 8 | A catalog with chains | As entry 5, with a list of files for each group | | |
| Magic `edkv-inc`, format 4 | A file of changed keys | Its own name, and its predecessor's name and last checksum. Then chunks, as in a checkpoint, which may also delete | | Starts a new base |

Kind 44 is no key, so `DEL` and `FLUSHALL` leave it. A batch must fit the largest effect with its header, so its limit is a little above `MAX_EFFECT_BYTES`.

## The options

**A new format number for checkpoints,** in place of a new magic, would make a base that was written after finalizing differ from an old one for no reason. With a magic of its own, every existing checkpoint is a base, and old directories open unchanged.

**Ids of repeated writes as hidden keys** would need no new kind. But every command that lists, counts, flushes or copies keys would have to skip them, and a missed one gives a wrong answer.

**A general extension field in the placement** would allow any later addition. The settings are already such a field.
