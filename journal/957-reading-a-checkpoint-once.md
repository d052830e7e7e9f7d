# Reading a checkpoint once

2027-01-08

> **Superseded in part** by [Loading at the speed of the disk](3840-loading-at-the-speed-of-the-disk.md).

**The problem.** A node with 10 million keys should lead again 5 s after it starts. In the first 4 s of a start, 29% of the CPU went to verifying checkpoints, and a sixth to page faults.
Nearly all of the 29% was the first read of fresh pages of the page cache, probably because this virtual machine gives its free pages back to its host.

| Option | Verdict |
|---|---|
| Verify with direct reads | The device is then read twice, which a slow disk cannot afford. Not built |
| Give the verdict first, and start again if a checkpoint then proves damaged | The verdict has been acted on by then. Not built |
| **Load each checkpoint while verifying it, and drop its pages** | Chosen. The verdict is the same, and a damaged checkpoint's keys are dropped |
| Serve each shard as it is loaded | Not built. No shard may serve before the verdict, and all are loaded 1.3 to 2.3 s after it |
| Catch up from the leader's disk | Not built. The leaders' memory is sized for these absences, and the node logged no snapshot |

All checkpoints are now in memory before any record has deleted a key. So beyond a quarter of `max_memory`, they are read twice as before.

Also, each thread that verifies segments reuses one buffer, and loading threads touch [huge pages](956-keeping-the-huge-pages.md) themselves. The three were timed only together.

**Measured** as in [792](792-a-node-that-is-loading.md), under 350,000 puts a second, with 2.2 to 3.4 GB on disk and a cold page cache. Three nodes and the load shared four cores, and others the disk. Times are seconds.

| | Stop | Loaded | Leads all its shards |
|---|---|---|---|
| Before | 0.21, 0.21, 0.17 | 7.3, 7.4, 4.5 | 9.5, 10.2, 6.7 |
| Now | 0.17, 0.23 | 6.1, 4.2 | 7.5, 5.6 |
| With the store loading slot by slot | 0.20, 0.18, 0.20 | 4.1, 3.6, 5.7 | 5.5, 4.6, 7.1 |

Only the third old run took turns with the second row, between its two runs, so that row's gain is not proved. **The target is missed in two runs of three.** A node with cores of its own was not timed.

The log is still read twice, the second time with a call for each record. It is up to twice as large as the checkpoints, and about half of it is no longer needed.
