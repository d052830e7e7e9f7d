# A shorter way to a record

2027-01-08

The leader no longer prefetches a whole list of blocks: see [A budget for a command](1030-a-budget-for-a-command.md).

## The problem

With [records in pages](740-records-in-pages.md), the table was still the largest cost of a put. The aim was 150 ns on the leader and 100 on a follower, from 400 and 230. **That was missed:** a put gained a tenth, and a follower a seventh.

## The roofline

A C program touched random places in 512 MB of huge pages, 32 at a time. A first line cost 12 to 14 ns, and each further line of its page about 5. A model of a follower's four dependent steps, with hardly any computing, took 80 ns.
With one line for each step and three for the record, it took 47. In the real store, 2,000 keys that never leave the cache already cost a follower 75 to 85 ns, and the leader 125 to 140 with its transaction and four locks.
The two costs add up, because a prefetch that misses the TLB holds up the instructions behind it. So half of a put is computing, and no layout removes that half.

## What changed

| Change | Its own effect |
|---|---|
| A branch skips the digits that its keys share, and finds a child by counting bits in itself. With 64 shards or more, one branch leads to every segment | One dependent load in place of five. Not timed alone |
| The list of blocks has only pointers, and the leader prefetches it whole | Three steps, and so three locks, in place of four. A get took 158 ns, and 169 with the fourth step. Puts did not differ |
| Buckets of one cache line, searched without branches, and filled to 7/8 | 3 to 4 bytes less for each key. The index grows more often |
| An entry says how many lines its record has, and a read prefetches no reference count | Not timed alone |
| Pages of 3,584 bytes, not 4,096 | 308 to 263 ns on the leader, and 214 to 185 on a follower, in one pair of runs |
| A follower gathers addresses, and then prefetches them in one short loop | 202 to 179 ns, and 247 to 199 with small pages |
| A follower takes 64 changes at a time, and prefetches the effects themselves | Within the noise in the benchmark, whose effects are cached. In a node, waiting for them had been 30 ns of a put |

The page's size was the surprise. An overwrite checks the page's reference count, and all counts of 4 KiB pages lie in one set of the first cache. A fifth of the overwrite's samples waited for that line, although it had been prefetched.
Prefetching the counts only into the second cache cured the C model, and made the store 100 ns *slower*. We did not find out why.

## Figures

The old and the new crate ran in one process, in turns of 30,000 commands, since separate runs differed by more than the gain. There were 4,000,000 keys in 64 shards, a third of them led, with a lock for each step.
The machine was saturated, so the ratios count. Each cell has three runs.

| ns | Leader, before | Now | Follower, before | Now |
|---|---|---|---|---|
| `SET` of 100 bytes | 417, 411, 429 | 375, 383, 391 | 279, 281, 290 | 237, 241, 245 |
| with `PX` | 393, 337, 458 | 350, 296, 416 | 251, 217, 291 | 215, 189, 254 |
| `GET` | 305, 332, 171 | 262, 270, 147 | | |
| A new key | 510, 566, 460 | 545, 627, 483 | 354, 396, 318 | 445, 511, 398 |

In a quieter minute, the first row was 244 to 220, and 166 to 144. **A new key costs a follower a quarter more than before.** We think that the index's more frequent growth and the separate notes of the pages are why.
[Values of changing size](946-holes-by-size.md) and [snapshots](947-reading-and-loading-in-order.md) have pages of their own.

## What did not help, or was not built

| Idea | Verdict |
|---|---|
| Two steps, by reading the segment's node without a prefetch | 438 ns on the leader against 325. The nodes take under 1 MB, but the last cache is shared, and does not keep them |
| A cheaper hash | SipHash-1-3 takes 5 to 7 ns of a put |
| Prefetching for later keys between the writes | In the C model, 76 to 80 ns against 76 to 90. Not built |
| One pass for the first line of each page, and one for the other lines | No gain, and a quarter slower for values of changing size |
| The index in the same page as its records | Not built. It would save about four lines and a step, but one write beside a snapshot would copy a whole page, and pages that split are a third empty |
| Followers that wait for more entries | Not built. At 4 entries a round a follower pays 300 ns, and at 42 it pays 145. But rounds that small cost microseconds a put themselves, and a waiting follower needs a timer, and must catch up before each read, checkpoint and election |

## Memory

One node with 4,000,000 strings of 48 bytes under keys of 15 was resident at 106 bytes a key, and Valkey 9.1.2 at 117, in one run each. The earlier page has 101 for both, so most of that ratio is not a gain of ours.
The heap is 83 bytes a key, and the store alone is resident at 94. Part of the difference is probably the allocator's runs for smaller indexes, which all segments outgrow at about the same time.
mimalloc adds a cache line to an aligned block, so an index is one line short of its size class.
