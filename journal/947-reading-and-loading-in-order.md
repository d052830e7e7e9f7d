# Reading and loading in order

2027-01-08

> **Superseded in part** by [Loading at the speed of the disk](3840-loading-at-the-speed-of-the-disk.md).

## Reading

A checkpoint prefetched a whole segment, and then copied its records in the order of the index. Now it walks each page from its start, while the next is prefetched.
A hole keeps the bytes of its last record, so each cell leads to the next. Only a segment with holes reads its index, to tell holes from records.

Copying whole pages would be faster still, but a page may have padding, and an overwrite in place would have to note that in another cache line.

## Loading

Loading inserted keys one by one, and splits copied each about twice. A loader cannot simply take over the segments, because each replica has its own seed, and so its own order within a slot.
But slots come in order. So a chunk is sorted by slot, and a slot that would overfill the last segment begins a new one. Keys still go in by the usual `set`.

| ns a key, with values of 100 bytes, in three runs on a saturated machine | Before | Now |
|---|---|---|
| Reading | 53, 52, 57 | 26, 28, 30 |
| Loading, into memory that has been touched before | 209, 221, 219 | 144, 150, 151 |

The first touch of new memory added up to 300 ns a key in this virtual machine. A node with 4,000,000 small keys restarted in 2.1 s of CPU, with the replay of its log.

A slot of more than 882 keys is still built by splitting. That is so from about 14 million keys in a cluster, and under a busy hash tag.
