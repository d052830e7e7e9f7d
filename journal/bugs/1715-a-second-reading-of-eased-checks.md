# A second reading of eased checks

2027-01-09

An audit listed the checks that had become more lenient. The reader wrote none of those changes.

| Check | Verdict |
|---|---|
| With splits, the judge accepted any `LOST 0` | **Mended.** It was already final. It now also needs a fault, a lost write or a named cut since the cluster was last healthy. Beside a fault it still passes, since a shard with no clients can be cut unseen. |
| A receipt that a `LOST` names was no durable place | Gone. Every receipt is a place again. |
| `recoveries.py` gets histories from `histories.py` | The same rules. But a tagged history passed in runs without splits. **Mended.** |
| The clients' scans and feeds always said `SHARD` | The plain forms went unchecked. **Mended** for `load.py` in runs without splits. |
| U1 missed a change that overtakes a later one | **Mended.** After `UNKNOWN`, the opposite change is confirmed, and must stand. |
| M4 missed a message after `UNKNOWN` | **Mended.** Any message of a failed script breaks it. No seeded bug tries this or the last. |
| The lab's `fill_disk` gave `EFBIG` | **Mended.** It gives `ENOSPC`. The old fault is `limit_file_size`, with the same tests, and `a_crash_after_a_write_that_found_no_room_loses_only_that_write_and_says_so` is new. |
| Torture files the feed's changes by key | As strict until a split. Afterwards a change under the wrong shard would pass. |
| A flush of an old list names three libraries | Still so. [A second process](1302-a-second-process-flushed-an-old-list.md) now has its own fix. |
| A shrinking value need free only 8 bytes of 10 | After a pass of defragmentation it must still free 10. |
| An exchange at the memory limit need succeed only at size 100 | Weaker about refusals. The bound on memory covers every size. |
| A script's wait, a runaway's hold, ioredis's tries, tears between sectors | [The earlier reading](812-a-second-reading-of-tests-and-limits.md) stands. They were not run with the old figures. |
| The trials leave out links of under four messages a lease, and `forgotten-steps` corrects most clocks | Each leaves out a case that has its own test, which is expected to fail. |
| `libraries` lacks the slowest rate of moves | Still weaker. `cluster` has that rate. |
| `patches-3` misses `read-speculation-as-a-replica` | Still so. Its reads name their keys, so a leader answers them from a committed copy, and seldom reaches that hook. |
