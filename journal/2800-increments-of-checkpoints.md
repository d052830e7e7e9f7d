# Increments of checkpoints

2027-01-10

## The problem

A node of 30 million keys took 21 s to lead again after `kill -9`. It read 2.4 GB of checkpoints and 4.7 GB of log, since each checkpoint rewrote a whole shard, and the log was kept at twice their size to pay for that.
There were three targets: a start that takes 6 s and reads 1.3 times the data; 1.5 bytes written for a byte put when 4 million keys take most puts; and 170 bytes for each put at a million a second over 4 million keys.

## The arithmetic

Let *D* be the data, *H* the busy keys, and *L* the log that is kept. A byte put takes 1.13 bytes of log, with values of 64 bytes. Each *L* bytes of log need one round of checkpoints.

| Design | Written for a byte put | A start reads | With *D* = 2.4 GB and *H* = 0.32 |
|---|---|---|---|
| Whole shards | 1.13 (1 + *D* / *L*) | *D* + *L* | 1.7 and 3.0 *D*, or 4.9 and 1.3 *D* |
| Only the busy pages | The same | The same | A page has 25 to 50 keys, so 97% of pages or more have a busy one |
| A chain of *n* files | 1.13 (1 + *H* / *L* + *D* / *nL*) | *D* + *nH* + *L* | With *n* = 4 and *L* = 3*H*, 2.2 and up to 1.9 *D* |
| One file of all changes since the base | 1.13 (1 + *H* / *L*) | *D* + *H* + *L* | 1.5 and 1.53 *D*, or 2.0 and 1.3 *D* |
| That, with a base that lacks the busy keys | The same | *D* + *L* | 1.5 and 1.4 *D*, or 1.63 and 1.3 *D* |

**No row meets the first two targets together.** Both hold once the busy keys are under 7% of the data. A machine of the full-size cluster has 200,000 busy keys among 25 million.

**The third target is below the log's own size.** That load's values cannot be compressed, and a record has about 180 bytes: 200,000 keys made 36 MB of checkpoints. All its keys are busy, so an increment saves nothing.
The 270 bytes are those 180, and half as much again for checkpoints. Only a longer log would lower that, and the documents promise a disk of 3.5 times the data.

So a chain loses to one file that replaces its predecessor. Only that design was built.

## Knowing which keys have changed

| Option | Why not |
|---|---|
| A bit in each entry of the index | All 64 bits are in use. Clearing the bits would copy every segment that a snapshot shares |
| A set of keys, with tombstones | Short-lived keys make it grow without bound, and it costs 30 bytes or more for each |
| Compacting the log's records | It reads the shared log again for each shard, and the feed needs the records that it would drop |
| **A Bloom filter of positions** | Chosen |

The filter has four bits for each key of the base, and sets three bits of one word. A put prefetches that word with its other lines, and writes it only the first time.

The increment holds the filter and *every* key that the filter admits, and a start drops the base's keys that it admits. So a delete needs no tombstone, and a false positive only writes a key again.
The price is that the hash of a key is now a stored format. The file has the seed, since a replica's own can change at a start.

The filter belongs to the table, and a clone has none. So whatever replaces or divides the table forces a new base, with no code of its own. All other state is written whole, by the code that writes a snapshot, and is loaded into a fresh store.
A start tracks changes while it loads the increment and the log, so the next checkpoint can be an increment again.

This differs from [the reserved formats](2710-the-formats-of-version-4.md) in two ways. An increment names its base by name and size, since the catalog has no checksum and a name has 128 random bits. And it is named like any checkpoint, so repairs and the reserve need no new case.

## When to write

The rules for a full disk assume that a checkpoint frees all of its group's files. They are unchanged: increments are offered only while space is ample.
The shorter log is only *wanted*. The thread rests twice as long as it has worked before it takes such a checkpoint, so a slow disk gets the old budget, and no put waits.

The first limit was 1 GiB of log. By the arithmetic above, that made the million's 720 MB of busy keys write an eighth more, on a node that restarts in seconds anyway. The limit is now on the bases and the log together.

## Measured

Three nodes on an idle AMD EPYC of 32 cores, with 102 shards, 30 million keys and values of 64 bytes, which make 2.4 GB of bases. The measured node had eight cores and the disk to itself, and the host took under 0.01 cores.
A flood wrote every key twice (*even*), and the node was killed under 250,000 puts a second. A flood then wrote 4 million of the keys fifteen times (*busy*, of which the last eight count), and the node was killed again.
No synced put was lost, and 5,300 keys were read back right. `24a31d73` ran only once, and the new build three times.

| | `24a31d73` | Now |
|---|---|---|
| Even: leads again after | 8.3 s | 3.9, 4.3, 4.7 |
| Even: read, over the data | 2.5 | 1.6 |
| Even: written for a byte put | 1.79 | **2.50, 2.60, 2.65** |
| Even: thousands of puts a second | 1,573 | 1,721, 1,823, 2,013 |
| Busy: leads again after | 9.6 s | 4.4, 4.5, 5.0 |
| Busy: read, over the data | 3.1 | 1.7 |
| Busy: written for a byte put | 1.69 | **1.80, 1.81, 1.83** |
| Busy: thousands of puts a second | 1,798 | **1,555, 1,621, 1,676** |
| Busy: ns of the loops, and of checkpoints, for a put | 927, 35 | **1,093 to 1,178,** 90 to 94 |
| Resident bytes for a key, after each flood | 111, 126 | 111 to 112, 128 |

The time is met, and the two ratios are missed. The even rows show the limit on the log alone, since almost no increment was written.

**The busy rows are worse than the arithmetic.** The increments took 490 MB, and not 330. A base that was taken during the even flood leaves the rest of that flood in every increment, until the next base.
Counting how many keys are fresh in each round would show that waste, but a new base would repay it only after fifteen rounds, and the run had six.
With 8 million keys, a million of them busy, and a log of only twice the increments, one node settled at 1.67. That is why the factor is three. The steady state with three was not measured.

**The loops' extra 200 ns were not traced.** They are not the filter's: a follower's store applied a put in 524 to 555 ns with it, and 524 to 543 without, in a test build on a busy machine.
With each key's first mark included, that was 558 to 593. Three times as many snapshots, and a busier disk, are the suspects.

## Tested

The simulator's `node` target writes an increment as half of its checkpoints, and the targets with splits do so whenever they can. Four mutants are caught.
One, which forgets the writes that were speculative at a base, outlived 45 s of `node`, whose six keys are all rewritten too soon. `split-syncs` catches it at its second seed.

Real nodes were also killed, cut off from power, and given failing or full disks at random file calls, beside 15 MB of cold keys. All 133 faults found an increment on some disk, and no key was wrong. The search showed two things that need no increment:

- A start that deleted a leftover file and then met a quota overflowed its count of used bytes. That is fixed.
- In a cluster that has been split, a clean stop of all nodes can make a sync report a loss, although no put is lost. It does so at version 3 too, and fits the known issue about needless losses after a split.

## Not done

- A collection that has changed is written whole, as before. Marking its members needs a second kind of mark, which the undo log's hashes cannot give at a base.
- No shard catches up until all are loaded, and a clean stop does not shorten the log further.
