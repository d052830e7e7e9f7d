# Heartbeats that were queued ahead of an entry cost a put

**Found by** the simulator: `node`, seed 55, in the trial of a sick leader. Other changes had only shifted its draws.

**How it showed.** The leader's link carried 407 bytes a second, and its tail was two puts. The first crossed in 14 s. The leader then resigned, and lost the second, although the link had never stopped.

**Cause.** The second entry got credit only when the first had been flushed. By then 14 s of heartbeats were queued ahead of it. They took more than eleven leases to cross, and the follower's count of bytes stood still meanwhile, so the leader judged that nothing moved.
All that time, the follower was answering those heartbeats in order.

The simulator's host counts only the bytes of entries and keys. The server counts whole appends, heartbeats included, so it probably did not have this loss. That was read, and not run.

**Fix.** The leader no longer depends on the host's count for this. A first response to an append is progress if it is a lease late, and the follower matches but lacks entries that were sent.
Such an append was ahead of those entries on the same connection. No later append can match without them, so a path that drops the entries gains only the time that the queue takes to drain.

**Not chosen.** Sending no heartbeats behind a slow entry would spare the link too. But it changes leases and the detection of lost entries, which is a larger risk.

**Test.** Seed 55 of `node`, which is one of the fixed seeds. It has no script of its own, so a shift of the draws can take it away.

**Still open.** Of 4,000 fresh seeds each of `node`, `raft` and `long-faults`, one fails, with the same trace before and after this fix: `node`, seed 102340, breaks the limit on an outage.
Its leader, on a link of 770 bytes a second, commits one tail, takes two more puts, and needs another 16 s for those. [A later page](../3060-stepping-aside-lands.md#two-failures-that-remain) has the cause.
