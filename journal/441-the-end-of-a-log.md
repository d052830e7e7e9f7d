# The end of a log, and a marker that survives a kill

2027-01-08

Partly superseded by [1592](bugs/1592-an-undone-flush-passed-for-a-torn-write.md): a second flush now precedes each confirmation.

## The end mark

**The problem.** After a power cut no marker says where a log ended. Zeros in place of the last hundred flushes then looked like one write that was never made.

**Measured.** A flush of 4,000 bytes on ext4 in a virtual machine, with the three variants taking turns call by call, 1,500 calls each, three times. Other builds had every core busy,
so only the medians mean much. The log writes mostly to recycled files.

| Option | Passes for a torn write | Median, recycled file | Median, new file |
|---|---|---|---|
| Nothing | Any amount | 178, 172, 177 µs | 3,962, 3,964, 376 µs |
| **After each flush, write its end to the segment's first page. The next flush, or 250 ms of rest, makes that durable** | The last flush, for up to 250 ms | 206, 200, 208 µs | 4,015, 4,013, 394 µs |
| The same, and flush again at once | Nothing | 345, 334, 345 µs | 7,733, 7,929, 533 µs |

The real log (`examples/measure.rs`, 8 MB a second, four runs each) gave a p99 wait of 9.1 to 12.8 ms with nothing, 10.2 to 14.3 ms with the mark, and 17.4 to 21.3 ms with two flushes.
On that busy machine the first two cannot be told apart. The third takes the whole budget of a sync.

**The choice.** The mark costs about 30 µs and one more page for each flush, which no put waits for. A second flush would double every sync's time on the disk, to catch a disk that loses exactly its last flush
just before a power cut, on a majority at once. The commit "storage: flush the end mark before confirming a write" has that variant. On a disk that is billed by operations, the extra page may matter:
marking every few milliseconds would save it, and widen the window by as much. We did not build that. [Sectors](720-sectors-tell-damage-from-a-tear.md) later caught most damage to the last flush too.

**A test that failed.** A property test compared a directory's files before a repair with those after a power cut during the repair. The mark is the first thing that the log leaves unflushed on purpose,
so the power cut took it. The test now lets the log rest first.

## The twin

About one `kill -9` in 8,000 fell between the kernel's setting of the marker's time and its copying of the bytes, and so [looked like a copy](bugs/139-a-marker-went-back-with-its-disk.md#a-kill-that-looks-like-a-copy).
The marker is now two files, written in turn. A kill can spoil one, and putting back a copy spoils both. That is one more `pwrite` to tmpfs for each flush.

logind deletes an ordinary user's files in `/dev/shm` at logout, in subdirectories too. A running log now notices at its next review of the disk's space, and writes the marker again.
No directory is in memory, writable by any user and safe from that on every system, so the default stays. A marker that is deleted while the node is down counts as a reboot, which is safe.

## One format

The owner file and the marker had grown by extra headers, so that older builds could go on reading them. The upgrade to version 3 is one-way, so each is one struct again, and `migration.rs` reads the old ones.
All copies from before the upgrade share one [era](440-witnesses-accuse-old-disks.md). Otherwise no witness could accuse the backup that an operator takes just before upgrading, which is the likeliest old copy of all.
