# A budget for a command

2027-01-08

It continues [Cohorts and streaks](940-cohorts-and-streaks.md) and [A shorter way to a record](945-a-shorter-way-to-a-record.md).
The aim was to halve the leader's cost from the socket to the reply. **That was missed:** a pipelined command gained 4 to 12%,
and 8 to 21% on 683 shards. A command with no pipeline gained nothing.

## The budget

These are instructions for one request, by callgrind, in pipelines of 32 over 64 shards. Under callgrind a cohort is one connection,
so nearly every key pays for its own locks, which a busy node spreads over six. Rounds and `memcpy` are left out.

| Stage | Get, before | After | Put, before | After | The minimal store's put |
|---|---|---|---|---|---|
| Parse, and find the row and the slot | 419 | 288 | 547 | 347 | 345, with its log and reply |
| Hash and prefetch the key | 1,065 | 1,238 | 1,196 | 1,320 | 40 |
| Prefetch the shard | 79 | 154 | 356 | 486 | |
| Dispatch | 237 | 206 | 239 | 211 | |
| Lock, limits, lease, transaction, unlock | 683 | 601 | 1,184 | 870 | |
| Table | 306 | 308 | 413 | 405 | 100, with its undo |
| Effect and undo | | | 391 | 367 | |
| Window and log | | | 355 | 268 | |

With no pipeline, a request takes 2.35 system calls: a read, a write and 0.3 polls. Three quarters of its time is in the kernel.
tokio takes about 1%, and no function of ours more than 1.2%. A command takes two atomic operations, and each shard of a lookahead eight.
This machine has no counters for cache or TLB misses.

**Our wrong guess was that these counts were the cost.** A first change took a seventh of a get's instructions and a fifth of a put's,
and gained about 5%. Parsing ran 288 instructions in 2% of a get's time. The lookup ran 184 in 10%, because each of its four
dependent loads had left the first cache since it was prefetched. So the later changes spend instructions to wait less.

## What we kept

Builds ran as one node with 1,400,000 keys in 21 shards, on the same core, and their generators took turns of 40 ms. Figures are
CPU ns for a request. The machine was saturated, so compare only figures in the same position, and ignore differences under 4%.

| Change | Load | Without | With |
|---|---|---|---|
| Fewer instructions: a slot and a name in registers, groups without a sort, the window checked once, and lulls | Puts | 1,360; 1,311; 1,226 | 1,317; 1,256; 1,146 |
| | Gets | 1,045; 1,014; 672 | 1,081; 886; 619 |
| Fetching one line of a list of blocks, in a fourth step, and not the whole list | Puts | 1,310; 1,293; 1,147 | 1,283; 1,222; 1,134 |
| | Gets | 1,018; 928; 621 | 971; 913; 608 |
| Fetching the way to the key again, *after* taking the lock | Puts | 1,110; 1,009; 1,056 | 1,170; 950; 1,000 |
| | Gets | 678; 612; 632 | 589; 586; 601 |
| Prefetching every shard of a cohort, by its address, before any lock | Puts | 1,170; 950; 1,000 | 1,152; 1,006; 998 |
| | Gets | **589; 586; 601** | 628; 624; 617 |
| | Puts on 683 shards | 3,055; 4,860 | **2,479; 4,188** |
| **All of those** | Puts | 1,257; 1,044; 1,113 | 1,152; 1,006; 998 |
| | Gets | 715; 669; 666 | 628; 624; 617 |
| | No pipeline | 12,806; 16,078; 11,291 | 12,954; 15,821; 11,765 |
| | Puts on 683 shards | 2,995; 5,276 | 2,479; 4,188 |
| | Puts and gets on 683 shards | 4,945; 3,704 | 4,197; 3,420 |
| Then a lookahead of 224 requests, not 128 | Puts | 1,424; 1,414; 1,261; 1,296; 1,657 | 1,407; 1,416; 1,243; 1,347; 1,602 |
| | Gets | 777; 612; 968; 724; 756 | 709; 601; 953; 712; 725 |

Prefetching the shards costs up to 6% while they are all in the cache. We kept it, because with several loops a shard is nearly always
in another core's cache. For the same case, a get no longer stores to the transaction's buffers, the table's counts have a line to
themselves, the lock's stamp is in the lock's line, and the index of last writes is a flat table that can be prefetched.
**None of that was timed with several busy loops,** for lack of cores.

A *lull* is a run of data commands that are brief, find their locks free, and change too little memory for the node to count.
They share one reading of the clock and of the node's limits. The node's totals change only when a replica is charged, and that ends
the charging loop's lull. So the limits are stale only by what other threads do within one lookahead.

## What lost

These were switches in trial builds, and only the last was committed, in "session: shorten a command's way from its bytes to its record".

| Trial | Load | Without | With |
|---|---|---|---|
| Prefetching one bucket, not two | Puts | 1,424; 1,414; 1,261; 1,296; 1,657 | 1,406; 1,500; 1,301; 1,419; 1,627 |
| Starting prefetches 24 at a time, not 128 | Puts | The same | 1,384; 1,375; 1,272; 1,368; 1,639 |
| No second prefetch of the shard under its lock. Another loop may have taken the lines, so it stays | Puts | The same | 1,342; 1,379; 1,356; 1,328; 1,488 |
| A follower fetches the way to its next key again | Three nodes | 2,298; 2,165; 1,901; 1,844 | 2,334; 2,206; 1,918; 1,872 |

Counting a branch's bits by a table saved ten instructions, and the table then missed the cache.

Three nodes behind one generator could not show a gain for gets. The generator was the limit, and the nodes spent what they saved on smaller batches.

## What is left

The kernel takes 35 to 45% of a pipelined get. The table takes a quarter, since a key lies behind four pages where the minimal
store has two. Locks take about 5%, and nothing else over 3%. In a profile of new keys, first touches of huge pages took 10%, splitting
segments about 6%, and growing indexes 2%. Those, and the memory of a key, are as they were.
