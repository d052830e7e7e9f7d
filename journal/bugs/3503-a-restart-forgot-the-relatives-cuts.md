# A restart forgot the relatives' cuts

2027-01-10.

**Found by** [the tests of power cuts](../3350-old-cases-the-upgrade-and-a-newcomer.md). After a clean restart of a split cluster, a sync from one of the first receipts said `LOST`, with nothing lost.

**The cause.** A receipt holds the sum of its family's cuts, and waits for no relative. A node kept the relatives' numbers only in memory, so it took them for 0 until each had answered.

**The fix.** The node saves them in the file `cuts`, with its other small files and at a clean stop, and loads them before any replica starts.
A number never falls, so one from an old or stale file can only cause a needless `LOST`, as before. The file is new, and so waits for cluster version 4.

**A second fault,** found by reading: a node that joined a refounded cluster without a restart kept the number of a forgotten shard in its sums.
They were then too high, which gives a needless `LOST`, or could hide as many real cuts. The counts now hold only in the cluster in which they were taken. That was not shown on real nodes.

**The tests** are `a_sync_reports_no_old_loss_of_a_relative_after_a_clean_restart`, which was expected to fail, and `counts_outlast_a_restart_and_not_a_refounding`.
The first now waits until each of the parent's replicas has heard of the relative's failover. A node that stops before it has heard is the older known issue, of a relative that has just failed over.

A second reader notes that the first test therefore no longer shows that followers hear of a cut by themselves. The earlier steps passed six runs of six on real nodes.
That reader also found a sibling, which is open and has no test: a child's first receipts count its parent's old cuts as 0, if the split is the family's first.

**The cost.** One small write after each cut of a relative.
