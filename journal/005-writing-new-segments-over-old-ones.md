# Writing new segments over old ones

2027-01-04

Every sync waits for a flush of the log on a majority, and a busy node flushes one or two thousand times a second. So
both a flush's delay and its CPU matter. All figures are from a 32-core virtual machine with ext4 on a virtual disk.

## First, the system calls alone

A short script timed 600 rounds of `pwrite` and `fdatasync`, twice over, with the machine nearly idle. Medians, in µs:

| The file | 4 KiB | 16 KiB | 128 KiB | CPU a round, at 16 KiB |
|---|---|---|---|---|
| grows with each write | 276, 191 | 220, 246 | 251, 306 | 83, 91 |
| was sized with `fallocate` | 210, 186 | 175, 267 | 208, 264 | 59, 106 |
| was already written | 113, 115 | 127, 189 | 134, 183 | 45, 74 |
| was already written, `O_DIRECT` | 103, 123 | 115, 150 | 139, 186 | 34, 50 |

`fallocate` gains little: the first write to each block still changes the file's metadata. `O_DIRECT` is about as quick
as a plain overwrite and somewhat cheaper, but would pad every frame to a block and leave nothing in the page cache for
a restart. We did not build it. Filling new files with zeroes would double the bytes written and make an idle node take
disk. That left reusing old segments, which are already written and cost nothing.

## Then both, in the real log

Growing files are in 0006c1f, and e462879 changes to reuse. `examples/measure.rs` offers work every 0.5 ms, with
checkpoints running. *Wait* runs from when work was due until it was flushed. The runs alternated, with compilers busy
on the same machine and disk (load average 5 to 12).

| Load | Segments | Flush p50, µs | Flush p99, ms | Wait p99, ms | Log thread, % of a core |
|---|---|---|---|---|---|
| 25 MB/s, 15 s | grown | 341, 462, 471 | 2.4, 7.6, 4.5 | 16, 42, 20 | 28, 24, 28 |
| | reused | 284, 257, 233 | 3.6, 4.4, 4.1 | 26, 23, 23 | 25, 23, 21 |
| 100 MB/s, 10 s | grown | 574, 368 | 9.5, 5.6 | 59, 16 | 28, 28 |
| | reused | 287, 215 | 3.7, 3.6 | 14, 12 | 25, 22 |

Reuse had the lower median and used less CPU in all five pairs. The tails are too noisy to call: at 25 MB/s the wait's
p99 was worse with reuse in two pairs of three. We keep it. It costs about 40 lines, and two old segments of disk on a
node whose log has already filled once. The format did not change, since a segment's stamp already hid stale frames.

## What did not work

At 250 MB/s with 600 MB of state, checkpoints add as much again, and this shared disk did not keep up either way. The
wait's p99 was 0.96 s and 0.28 s with grown files, and 1.3 s and 16 s with reused ones. In that last run (load average
22) the checkpoints fell so far behind that the log reached 3 GB, against a budget of 0.6 GB, and the next start took 6 s.
Nothing in the log pushes back. At that rate a node needs a quicker disk, or a larger `min_log_bytes`.

## Restarts

With 600 MB of checkpoints and as much log, `open` took 0.75, 0.87 and 0.93 s from the page cache, and 1.7 and 2.4 s
from the disk. Handing every chunk and record to four threads took another 0.1 s. It verifies on one thread, and all
before it returns, because the incarnation depends on whether anything is damaged.
