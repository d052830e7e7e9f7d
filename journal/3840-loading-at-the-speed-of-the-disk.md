# Loading at the speed of the disk

2027-01-10

## The problem

A server of eight cores with 25 million keys [took 8.3 to 15 s to load](3020-where-the-time-goes.md), against 1.7 s for its disk. On twelve servers, `6eb4aff7` took 5.4 to 8.8 s, with 3.3 cores in edkv and 2.6 in the kernel.
The aim is twice the time of reading the data once.

## The method

One node of twenty, with one replica of each of 2,048 shards, took its twentieth of 500 million keys from `edkv bench --part 1/20 --by-node`, and then 185,000 puts a second for 40 s, and was killed.
That left 103 bases with 4.4 GB, 47 increments with 0.7 GB, and 1.1 GB of log. **The number of shards matters:** each slot has 30,000 keys, as in the real cluster.

The node was started alone, again and again, on eight cores, with `max_memory` at 24 GiB, after `posix_fadvise` had dropped its files' pages. The time is to the log's "started", less the 1 s for which a lone replica waits for its witnesses.
Both builds were incremental release builds. The machine is a shared virtual one: its other cores were compiling, and others used its disk. No time was stolen.

## The limits

| | Measured | For this node |
|---|---|---|
| The disk, with direct reads on eight threads | 3.3 to 3.8 GB/s | **1.65 to 1.87 s** |
| The same, through the page cache | 1.8 GB/s | 3.4 s |
| The first touch of memory that the guest has just freed | 34 GB/s | 0.2 s |
| The first touch of memory that the host has taken back | 2.6 to 3.8 GB/s | **1.5 to 2.2 s** for 5.8 GB |

So there are two limits of the same size. A page that has been free for a few seconds costs ten times as much, and a machine that has just booted presumably has only such pages. Runs in a row meet a mix, which is most of the noise below.

## What was changed

The machine's speed drifted, so each gain is given in the processor's seconds, between neighbouring builds, from one to three runs each.

| Change | Gain |
|---|---|
| **A snapshot's segments are rebuilt with no splitting.** [The old loader](947-reading-and-loading-in-order.md) did that only for slots of up to 882 keys | 18.6 s of user time to 12.2 |
| **Checkpoints are read past the page cache,** by a thread that stays a buffer ahead. **The log is read once,** into the clients' share of memory. Files are flushed side by side. These were timed only together | 7.2 s in the kernel to 3.2 and 4.4. From 4.4 s of waiting to 3.2 and 3.5 |
| **A base is loaded without the keys that its increment replaces.** Deleting a third of a shard had compacted nearly every page | 11.9 s of user time to 10.6 |
| **A segment's end is told from the order that a split leaves** | 10.6 to 8.1, and 150 MB less memory |
| Loading threads ask for their own huge pages | With two threads for each core, as little as 4.2 of 5.8 GB had been huge. Now 5.1 to 5.3, against the old build's 5.4 |
| **A full node reads its checkpoints once.** That held only [up to a quarter of `max_memory`](957-reading-a-checkpoint-once.md), and the documents advise nodes that are half full | With `max_memory` at 11 GiB, 3.0 and 3.4 s to 2.5 and 2.5, together with the three rows above |

A snapshot does not say where a segment ends, and its format had to stay. But all keys before an end have lesser positions than all after it, which one pass in each direction finds.

## The result

Seconds to load, old and new in turn.

| | `6eb4aff7` | Now | The disk |
|---|---|---|---|
| **25 million keys** | 4.07, 4.21, 3.95 | **3.18, 2.81, 3.73** | 1.87 |
| The same, 6 s after the last process had ended | 5.35 | 3.47 | 1.87 |
| Its user time | 16.1, 17.0, 17.2 | 8.2, 8.0, 9.8 | |
| Its time in the kernel | 5.7, 6.0, 5.4 | 4.9, 6.0, 9.4 | |
| Its peak and final memory, in MiB | 5,900 and 5,900 | 6,840 and 5,760 | |
| With `max_memory` at 11 GiB, so that the node is nearly full | 6.50, 5.18 | 2.53, 2.49 | |
| From a warm page cache, which the new build does not use | 4.56 | 3.62 | |
| On two cores | 14.8 | 6.4 | |
| One of three replicas under 250,000 puts a second: 3 million keys, 1.6 GB | 1.32, 1.46, 1.25 | 0.98, 0.95, 0.95 | 0.5 |
| 2,048 shards of 2,000 keys, mostly in the log: 1.0 GB | 1.91, 1.81, 1.97 | 1.73, 1.53, 1.65 | 0.3 |
| Values of 64 KiB: 0.75 GB | 0.73, 0.67, 0.61 | 0.56, 0.48, 0.51 | 0.2 |
| One shard of 2.5 million small hashes and a large one: 0.3 GB | 1.32, 2.16, 1.83 | 1.03, 1.08, 1.10 | 0.1 |

The main case takes 1.5 to 2.0 times the disk's time here, so it meets the aim with nothing to spare. **It was not timed on separate servers.** The small cases miss it.

**The cost** is the log's size in the process's memory during a start, up to an eighth of `max_memory`. The page cache held those bytes before.
A slow disk is read even if the files are cached, which they seldom are, since the node writes past the cache too.

## Wrong guesses

- **That the keys of a segment are in no order.** A split partitions them, and copies them in that order. So a chunk that ended inside a segment showed false ends, and a unit test found over half of the records copied again.
  An end within a slot now counts only if the slot is large, and the end lies between two digits of the trie that hold over a key each.
- **That two threads for each core would hide the disk's latency.** They took 3.4, 3.4 and 3.6 s, and one for each core 4.0 and 3.2.
- **That the kernel's time would halve.** The copy and the cache's pages are gone, but the old build had dropped each checkpoint's pages and used them again for keys, so it touched no more fresh memory than the new one.
- **That the serial parts mattered.** Indexing the log's records does not show in a profile.

## Tested

The simulator's nodes now load most checkpoints while those are verified, and keep some of the log. Its disks make no direct reads, so `edkv-log` tests those on real files.
A key that is left out of a base must still count as changed, or a deleted one would come back after the next increment. A mutant that forgets this outlived 75 s of `node` on busy cores, and was removed. The store's tests cover that rule, and so does [one with a real node](3960-testing-the-quicker-start.md#a-key-that-is-left-out).

## What stands in the way

- **Fresh memory.** Clearing it took 8.0 of 18.3 s in one profile, and under 3 when the host still backed the pages. Only fewer bytes for a key would help, or a replay that needs no copy of the log.
- **A flat profile.** The rest is about 230 ns for each key loaded or replayed. Inserting takes a sixth, and writing to cold memory about as much.
- **Three phases in a row.** The cores wait for 0.3 s while the log is read, and the disk for 0.4 s while it is replayed. Loading checkpoints by a provisional catalog would overlap the first. It was not built.
- **One shard is loaded by one core.**

Catching up still begins only when everything is loaded. [The reasons](792-a-node-that-is-loading.md) stand, and the overlap would now gain at most 3 s.
