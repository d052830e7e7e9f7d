# Packed leaves, short scores, and room to grow

8 January 2027

[971](971-patches-and-the-types-beside-valkey.md) left lists at 1.8 times Valkey's time, `APPEND` at five and `BITOP` at six, and [970](970-prefetching-elements.md) small sorted sets at 1.6 times its memory.
New shapes in the benchmark showed another miss: every range or pop of a small sorted set unpacked all its members first.

## Each change

Figures are a leader's ns in the store alone, from the best to the worst of two or three alternating runs of `--bench pings`. The machine was saturated, so a figure could move by half.

| Change | Shape | Before | After |
|---|---|---|---|
| **Lists and streams have their own tree, with packed leaves.** The sorted sets' tree had an allocation for each element, renewed a copy of the first on every level at each pop, and kept merging leaves | `queue` | 1,509 to 1,583 | 886 to 1,474 |
| | `capped` | 1,238 to 1,417 | 1,067 to 1,155 |
| | `xadd` | 1,206 to 1,624 | 761 to 1,217 |
| | `xgroup` | 5,306 to 6,171 | 4,818 to 5,001 |
| One edit of a packed list takes one copy | `queue10` | 1,950 to 2,080 | 1,292 to 1,671 |
| A stream's names, ids and replies are copied less | `xgroup` | 4,818 to 5,001 | 3,107 to 4,462 |
| **Small sorted sets are read in place** | `zrange100` | 2,079 to 2,798 | 342 to 368 |
| | `zpop100` | 4,236 to 4,564 | 2,129 to 2,554 |
| **A large record that has grown gets up to a sixteenth as room,** which the allocator's rounding mostly gave away anyway | `append` | 2,701 to 3,465 | 584 to 630 |
| `BITOP` logs the difference from its destination | `bitop` | 4,201 to 4,746 | 1,094 to 1,112 |
| `PFCOUNT` remembers 4,096 hashes, and not 16 copies. A few keys **lose**, and a hundred gain sevenfold (below) | `pfcount` | 594 to 688 | 892 to 921 |
| One edit of a packed set takes one copy. **No gain showed** | `sadd10` | 356 to 416 | 355 to 461 |

`bitop` is the best case, since its result never changes. `bitop-new` has a new destination each time, and gains nothing.

Patches now also go to keys that `feed_keys` leaves out. A key that the feed keeps is still logged whole, for 971's reasons.

## Short scores

A whole score takes one to seven bytes, in a new kind of change of cluster version 3. Records may mix both forms, so nothing is migrated.
The score follows the name inside one string, so a search still finds the next member from one byte.

Resident bytes that one more key adds, in three runs:

| Value | Before | After | Valkey 9.1 | Worst ratio |
|---|---|---|---|---|
| 10 members, scores below 1,000 | 318 to 346 | 231 to 266 | 291 | 0.91 |
| 10 positions | 335 to 359 | 296 to 323 | 354 | 0.91 |
| 100 members, scores below 100 | 3,188 to 3,348 | 2,146 to 2,255 | 1,989 | 1.13 |
| 100 members, scores below 1,000 | 3,179 to 3,283 | 2,233 to 2,274 | 2,085 | 1.09 |
| 100 positions | 3,195 to 3,311 | 2,659 to 2,826 | 2,789 | 1.01 |
| A string of 20 bytes | 52 to 53 | 54 to 59 | 80 | 0.74 |
| A string of 100 bytes | 143 to 153 | 139 to 143 | 158 | 0.91 |

An earlier run gave 178 for the last row, which is not explained. The cost is in time: a record's size now wavers with its scores, and `zadd10` seems about a tenth slower.

## Beside Valkey 9.1

`cargo bench -p edkv-store --bench pings -- 100000 ADDRESS SHAPE`: ns of the server's CPU for a ping, in three alternating runs, set up as in 971.
edkv is one node that flushes its log. "After" also has other work on the general path of a command. The ratio is of the medians, over Valkey with no log.

| Shape | Valkey | With `appendonly yes` | edkv before | After | Ratio |
|---|---|---|---|---|---|
| `set` | 1,362 to 1,933 | 2,383 to 2,788 | 1,100 to 1,350 | 1,125 to 1,325 | 0.78 |
| `hset` | 3,140 to 3,383 | 4,903 to 5,887 | 1,450 to 2,175 | 1,375 to 1,975 | 0.56 |
| `hset20` | 1,346 to 1,448 | 1,758 to 2,299 | 1,900 to 2,375 | 1,575 to 2,025 | 1.33 |
| `zadd10` | 1,491 to 2,045 | 2,156 to 2,325 | 1,725 to 1,850 | 1,800 to 2,000 | 1.32 |
| `zincrby100` | 1,932 to 2,742 | 2,993 to 3,719 | 2,650 to 3,100 | 2,000 to 2,450 | 1.15 |
| `zrange100` | 1,093 to 1,457 | 1,129 to 1,486 | 2,900 to 3,300 | 700 to 900 | 0.57 |
| `zpop100` | 2,781 to 2,978 | 3,746 to 4,059 | 5,300 to 7,600 | 3,600 to 3,900 | 1.26 |
| `geoadd100` | 2,276 to 2,861 | 2,925 to 3,274 | 2,100 to 2,650 | 1,800 to 2,025 | 0.81 |
| `geoadd1000` | 2,264 to 3,951 | 4,368 to 5,657 | 2,125 to 2,325 | 2,150 to 2,425 | 0.76 |
| `geosearch` | 3,823 to 5,977 | 3,590 to 5,878 | 2,750 to 3,500 | 2,750 to 4,000 | 0.67 |
| `sadd10` | 955 to 1,315 | 1,495 to 1,699 | 1,325 to 1,775 | 1,325 to 1,450 | 1.39 |
| `sadd` | 983 to 1,174 | 1,436 to 1,595 | 1,025 to 1,300 | 1,100 to 1,300 | 1.16 |
| `queue0` | 1,600 to 2,043 | 2,407 to 2,984 | 2,100 to 3,000 | 2,000 to 2,400 | 1.20 |
| `queue10` | 1,678 to 2,159 | 2,655 to 3,707 | 3,000 to 4,400 | 2,700 to 3,600 | 1.56 |
| `queue` | 1,931 to 2,027 | 2,578 to 2,850 | 3,200 to 3,600 | 2,600 to 3,000 | 1.39 |
| `capped` | 1,927 to 2,522 | 2,594 to 4,232 | 2,900 to 4,100 | 2,500 to 3,500 | 1.06 |
| `xadd` | 1,803 to 2,367 | 2,431 to 3,288 | 2,000 to 2,400 | 1,800 to 2,100 | 1.00 |
| `xgroup` | 6,254 to 7,423 | 7,874 to 9,552 | 6,000 to 7,750 | 5,250 to 6,750 | 0.82 |
| `pfadd` | 663 to 810 | 996 to 1,200 | 800 to 1,300 | 800 to 1,000 | 1.11 |
| `pfcount100` | 567 to 653 | 568 to 670 | 6,700 to 7,300 | 900 to 1,000 | 1.43 |
| `append` | 657 to 1,052 | 1,048 to 1,615 | 3,750 to 5,500 | 1,250 to 1,500 | 1.85 |
| `bitop` | 1,725 to 2,797 | 2,295 to 3,613 | 11,000 to 16,000 | 2,500 to 2,500 | 1.33 |
| `bitop-new` | 3,143 to 4,892 | 3,974 to 6,441 | 10,500 to 16,000 | 11,000 to 14,500 | 3.35 |
| `script` | 3,007 to 3,813 | 2,986 to 4,471 | 2,500 to 3,000 | 2,700 to 3,800 | 0.76 |

## Wrong guesses, and what is left

- We expected packed leaves to bring lists level with Valkey. In a node's profile the lists' own code is now about a tenth. The rest is what any write costs: two log entries for a push and a pop, where Valkey logs none.
- A binary search for a packed member's new place gained nothing by itself. The pass over the names took 75 instructions a member, and needed a loop of its own.
- Not built: logging `BITOP`'s operation in place of its result, and patching sparse HyperLogLogs. Scripts, hashes and searches were not changed.
