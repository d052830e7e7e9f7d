# A split never ended after a recovery

2027-01-10. Fixed.

**Found by** independent testing of recoveries, on real nodes of 0.1.0.

**How it showed.** The meta group was lost while a shard split. `edkv recover` succeeded, but the child's slots served nobody, and no other shard could be split.

**The cause.** A node that adopts a refounding forgets the leaders' reports of splits, and the leaders of children that the placement lacks. The server's worker repeats a report only when it changes.
The simulator repeated it at every poll, and so never met the bug.

**The fix.** After a change of cluster, the reconciler reports its replicas' leaders and splits again. The simulator now reports only changes, as the server does.

**The test** is `a_split_that_the_loss_of_the_meta_group_has_interrupted_ends_after_the_recovery`.

**The cost** is one more visit to each replica at an adoption.
