# What the garbage thread freed was not reused

2027-01-10

**What showed.** Two runs of CI each failed one test of full memory. In [the first](3006-a-large-hash-was-refused-while-it-fitted.md), a hash got `OOM` while it fitted.
In the second, `what_scattered_fields_have_freed_can_hold_larger_values` found that a node had held 272 MiB of its 256.

**Wrong guesses.** We suspected the more frequent checkpoints, garbage that waits for a starved thread, defragmentation, and a stale headroom in the allocator.
About 90 runs in which chosen threads were starved or frozen at random all stayed between 208 and 228 MiB.
Then one of 30 plain runs reached 290. Its record showed a heap of 76 MiB in a process of 212, from the first seconds on. So the fault was decided at the start, and no later delay could provoke it.

**The cause.** mimalloc 3 sets a full run aside, and offers it again once an eighth of it has been freed. It skips that step if the freeing thread has never allocated (`_mi_arenas_page_try_reabandon_to_mapped`, and [its issue 1364](https://github.com/microsoft/mimalloc/issues/1364)).
The garbage thread only frees. Its start makes a few small allocations, and now and then our cache of small blocks served all of them.
Each large write to a hash copies about 10 MiB, whose old version that thread frees. Those holes were never used again. 0.1.0 has the same allocator, and so the same bug.

| The garbage thread | The peak, in MiB | A hash of 95,000 large fields |
|---|---|---|
| Known to mimalloc | 215 to 223, in 29 runs | Fits |
| Made unknown on purpose, two runs each | 289, 290 | `OOM` after 89,000 fields, both times |

So one cause gives both failures. A second reader found the same cause from the source alone.

**The fix.** The allocator calls `mi_thread_init` each time that a thread reports its count, which is once in 128 KiB. That covers every thread, whoever starts it.

**The test** is `what_a_thread_frees_is_reused_although_that_thread_never_allocates`. Without the fix, 22 of its 4,000 blocks are reused. The two tests that failed are unchanged.

**Also seen, and not changed.** With a starved checkpoint or garbage thread, a hash that fills the node can get `OOM` for a moment at 80 to 95% of the keys' share. That is the known issue on fragmentation.
