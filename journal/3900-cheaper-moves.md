# Cheaper moves

2027-01-10

This replaces the sorted list of [Holes by size](946-holes-by-size.md).

## The problem

With Kestrel's values, three puts in four move their record, on each of three replicas. In the store alone such a put cost a follower 570 ns, and a put of 100 bytes 220.
The same sizes cost about 310 if each key keeps its own, so the move itself was 260 ns.

The aim was cells that seldom move, in no more memory. **That was missed.** Records move as often as before, and a move is a third cheaper.

## Cells that seldom move

A C model of one segment of 650 keys had the real rules for pages, and Kestrel's sizes. Bytes are those of the pages, for each key.

| Holes listed | A record keeps its cell, and takes a hole, if it wastes at most | Bytes | Overwritten in place | Puts that empty a page |
|---|---|---|---|---|
| 125, as before | A quarter of its size, for both | 197 | 23% | 0.64% |
| 64 | The same | 198 | 23% | 0.79% |
| 64, and four sizes of cell between two powers of two | A half, for both | 214 | 37% | 0.49% |
| 64 | A quarter, and a half | 200 | 24% | 0.30% |
| 48 | A quarter, and all of its size | 204 | 24% | 0.23% |
| **48, and pages are emptied from an eighth in holes, not a sixth** | The same | 198 | 24% | 0.38% |

Each 1% of memory keeps under 2% more of the puts in place. And a prefetch cannot know which puts will stay, since an entry of the index has no room for its cell's size. So most of a move's cache misses would remain.

Two larger designs were rejected by reasoning:

- **An allocation for each record that changes size.** The block that one put frees is still in the cache for the next, so a put would cost little more than an overwrite, in about the same memory.
  But keys are filled and loaded into pages. While they changed over, the allocator could not use the freed pages for the new sizes, and a node would be resident at up to twice its data, after every start.
- **One pool of cells for a whole shard** has the same gain. But snapshots, splits, expiry and defragmenting all rest on a segment owning its pages.

## What was built

| Change | Why |
|---|---|
| 48 holes in no order, each with a tag of 16 bits | Four cache lines, not eight. A search is a minimum over six vectors, and nothing is shifted. The cell that a record leaves takes the place of the hole that it fills, so a move searches once |
| A record may take a hole of twice its size | That is why 48 are enough. Padding can now be 319 bytes long |
| But only while under a tenth of the segment's cells is padding | Otherwise values that all shrink from 300 to 150 bytes take each other's cells, and end at 343 bytes a key |
| A block's note lies beside its pointer | Three lines fewer |
| A leader prefetches two lines of the list of blocks, not all 15 | The whole list saved a step, but any get in the same shard takes that step anyway |
| Vacant blocks are chained | A large value searched the list, which on a follower was not in the cache |
| A record of the same length is copied without a look at its padding | The longer padding had cost such a put 10 ns |

These were not timed apart, except for the last.

## Figures

The old and the new crate ran in one process, in turns of 2,048 commands, with 3,000,000 keys in 64 shards, or fewer where it says so. The machine was busy, so the ratios count.
Each row is one run, and the third write to each key. Three earlier runs of Kestrel's sizes, with parts of the change, gained 12 to 16% on both. The shape `kestrel` of the benchmark `pings` has the same traffic.

| ns for a write, before and now | Leader | Follower | A get | Counted bytes a key |
|---|---|---|---|---|
| Kestrel's sizes | 833, **688** | 573, **481** | 264, 268 | 241, 241 |
| The same with `PX` | 855, 708 | 571, 469 | 270, 273 | 248, 249 |
| 50 to 300 bytes | 768, 653 | 521, 448 | 268, 274 | 250, 248 |
| 10 to 60 bytes | 535, 475 | 403, 341 | 215, 214 | 76, 75 |
| 100 bytes | 342, 342 | 218, 213 | 224, 222 | 145, 145 |
| 1,000 to 4,000 bytes, 300,000 keys | 3,740, 3,267 | 2,305, 1,914 | 751, 754 | 2,900, 2,900 |
| 97 to 102 bytes, a million keys here and below | 515, 506 | 348, 348 | 228, 232 | 162, 158 |
| All values grow by 40 bytes | 960, 923 | 712, 689 | 252, 255 | 229, 222 |
| All have shrunk from 300 to 150 bytes | 620, 585 | 427, 401 | 248, 256 | 230, **247** |
| `HSET` in hashes of four fields | 1,092, 1,038 | 790, 779 | | 118, 115 |
| `HSET` in ten large hashes | 934, 935 | 554, 556 | | 61, 59 |

**The cost is 7% more memory after all values have shrunk by half.** That is slack, which the defragmenter takes back when room is scarce. Whole nodes are in [the next page](3901-what-is-left-of-the-million.md).

## Wrong guesses

- We expected half of the move to be its list of holes. More of it seems to be waiting for the nine pages of memory that a move touches, against six for an overwrite.
- The compiler made scalar code of a plain minimum over unsigned tags, since the baseline x86 has only a signed one.
- In a whole node, the function that moves a record at first took no less time than those that it replaced. It then searched the holes twice, the second time just after a store into them.
