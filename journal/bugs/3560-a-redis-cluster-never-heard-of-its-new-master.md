# A Redis cluster never heard of its new master

2027-01-10

**Who found it.** CI, which refused 0.2.0 for it.

**How it showed.** `a_redis_cluster_is_left_under_load_after_resharding_and_a_failover` waited 90 s for the cut-over. It failed 3 of 60 runs with three copies on three cores, and never on crowded cores. The import kept finding the dead server among the source's masters.

**The cause.** The test was wrong, and no write was lost. Its replica met only its own master, and the other masters were left to hear of it by gossip. In 320 trials with Redis alone, that took 0.9 s at the median, over 2 s in about one of 13, and once 8 s.
On quick cores the test kills the master 2 s after the meeting. A Redis node ignores a stranger, so the cluster then keeps the dead master for ever. The import rightly refuses such a source.

The three failures did not record Redis's state. With gossip slowed by `--hz 1`, two of four runs failed with the same message. In exactly those two, no master's `nodes.conf` had the replica.

**The fix.** `Redis::add_node` has a new node meet every master, and waits until all have links to each other. `add_master` and `Redis::cluster` use the same wait. The load, the faults and the checks are unchanged.

**A wrong guess.** Crowded cores were expected to bring the failure out. They hide it, because they give the gossip time.

**The cost.** None.
