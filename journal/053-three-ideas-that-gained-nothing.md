# Three ideas that gained nothing

2027-01-04

Two targets were still missed: 1,500,000 puts a second on one machine, and a sync's p99 by a fraction of a millisecond. Each idea here had one quick trial,
on a 32-core virtual machine that was also compiling, and the benchmark mostly ran at a raised priority. None was good enough to build, so none is in the history.

## Writing the log past the page cache

At 1,500,000 puts a second the log threads took 1.8 cores, of which 1.3 were the kernel's copy into new pages. So we timed three writers at once, each flushing 512 KiB at a time.

| MB/s for each writer | A new file | Over an old one |
|---|---|---|
| Through the page cache | 361-378 | 647-671 |
| `O_DIRECT` | 349-405 | 360-403 |

It was no quicker, and used about as much processor. With the data in memory and no disk at all, the log threads fell to 0.6 of a core, and put p99 was still 81 ms. So the disk is not the first limit.

## Smaller pieces of checkpoint

A flush of the log may queue behind a piece of a checkpoint, which is 1 MiB. We guessed that this made a sync's tail. These are single runs of 10 s at Kestrel's load. The flushes' p99
is weighted by their length, as a sync meets them.

| Pieces | Flush p99, ms | Sync p99, alone |
|---|---|---|
| 1 MiB | 1.5-2.0 | 10.3 |
| 128 KiB | 3.2-3.9 | 10.5 |
| 128 KiB, and no truncation or flush of the directory, which is unsafe | 2.1-3.6 | 10.8 |
| 1 MiB, and the same | 4.6-4.9 | 10.9 |

The noise is larger than any effect. With no disk at all it was 9.5, where a run with one had 11.1.

## Making huge pages in the background

[Huge pages](026-huge-pages.md) save a tenth of the CPU, but stall the thread that first touches each. We had meant to let a spare thread pay for that. As a trial, another process asked the kernel to collapse the
nodes' heaps (`MADV_COLLAPSE`) during a run at 1,000,000 puts a second. It had not finished when the run ended, at least 15 s later, and 326,000 puts were missed. The run was bad before it began, too, so this shows only that
collapsing is slow here, and not what it would gain.
