# An idle node kept its checkpoints' buffer

2027-01-10

**What showed.** After [the fix of small huge pages](3301-small-huge-pages-came-unasked.md), `large_values_that_have_been_deleted_strand_no_memory` passed. But a log of its readings showed that it had no margin.
It allows 10,240 kB beyond the heap. Most runs settled between 9,100 and 10,000. Two stayed at 10,260 to 10,400 for seconds, and passed only by a dip.

**The cause.** The node's `smaps`, once it had settled:

| Beyond the heap | kB |
|---|---|
| The buffers for direct writes, one of the log and one of the checkpoints | 4,096 |
| The program's relocated and static data | 1,800 |
| Stacks, small mappings, and what mimalloc holds beside its blocks | 3,500 to 4,100 |

A buffer grows to a huge page at its first write of over 128 KiB, and then stayed for good. So the large values had indeed stranded that memory.

**The fix.** The checkpoint thread gives its buffer back after 20 s without work. The same load now settles at 7,400 to 7,600 kB. The test is unchanged.

**Not chosen.** The log keeps its buffer, since a sync would wait for the first touch of a new one. Counting both in the heap would have passed the test, and freed nothing.

**Cost.** The first large checkpoint after a pause touches one new huge page. That was not timed.
