# A new run at every start

2027-01-04

The witness must never vouch for a disk that lacks something once flushed. It holds a run's id and the log's end, and
the question was when the id should change. This was settled by argument and then by tests; there was nothing to time.

**With the incarnation** is simplest, and wrong. Say a process dies after a flush but before raising the witness, and
there are copies of the disk from before and after that flush. Start from the earlier one, which is rightly accepted,
and flush something else. Now restore the later one. Its id matches and its log is long enough, yet it lacks a
confirmed flush. `a_copy_with_a_longer_log_that_went_another_way_is_a_loss` plays this out.

**At every start** closes that hole and opens another. The id goes to the disk first and the witness second, so a crash
between the two would look like an old copy. Worse, a blank disk beside a stale witness would turn into a known loss,
and known losses on a majority stop a shard.

**At every start, noting on disk what the witness said** is what we chose. A start that finishes always changes the
witness. So if the witness still says what was noted, that start never finished, nobody heard of it, and its verdict
stands. The price is a false alarm for a copy that is one restart old though it lacks no record.

## What the tests found

The test that crashes at every step of a repair failed on its first run. Deletions of garbage were not synced, on the
reasoning that garbage which comes back is harmless. But with the newest catalog damaged as well, a power loss brought
back an old segment, and with it a group that had been forgotten. Chores now sync the directory after deleting.

To see whether the tests can fail, we removed 15 safeguards one at a time: syncs, the order of flush and witness, and
checks of recovery. Ten were caught. Four of the others got tests that catch them: the log's length at the last start,
two bad frames at the end, the chaining of checksums, and the boot id. The fifth, a directory sync before reusing a
segment, guarded nothing and is gone.
