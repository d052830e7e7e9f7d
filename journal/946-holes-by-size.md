# Holes by size

2027-01-08

The list of holes is now shorter, and in no order: see [Cheaper moves](3900-cheaper-moves.md).

## The problem

Real pings change size. With values of 50 to 300 bytes, most puts moved their record to the open page, and every ninth emptied a page. That cost three times a plain overwrite.

## Options

| Option | Leader, ns | Follower, ns | Bytes a key |
|---|---|---|---|
| Before | 1,281, 1,098, 928 | 1,045, 939, 779 | 263 |
| **A record takes the smallest hole of its segment that fits** | 806, 727, 612 | 583, 532, 450 | 263 |
| That, and a record that has shrunk keeps its cell: after 3 writes to each key | 596 | 423 | 345 |
| after 9 | 497 | 359 | 384 |
| after 15, and 18 | 409, 515 | 291, 352 | 398 |

The first two rows took turns in one process, on a saturated machine, with `PX` and 4,000,000 keys. The others are one run of their own. Taking turns with the old table, keeping cells was no faster than the second row in the first four writes to each key.
It took half as much memory again, and every limit on memory, disks and snapshots counts that. Its commit is "store: let a record that has shrunk keep its cell".

Holes are never split or joined. A segment comes to have a few more cells than records, of the sizes that its values have, and then a page is seldom emptied.
A page is emptied only if its segment has more than a seventh in holes. Otherwise emptying would remove the holes that the next puts need.

## What is left

The aim was 1.5 times a plain overwrite, and it is about 2.2. A move touches about 35 cache lines where an overwrite touches 11: the list of holes, two pages and their notes, and the index's reference count.
The hole depends on the new length, so the session guesses that from the request, and the prefetch searches for the same hole. A wrong guess costs one miss.

When every key grows by a few bytes at once, as when a service begins to set expiries, no hole fits, and listing them is wasted. A follower then took 379 ns against 319, in one run.
