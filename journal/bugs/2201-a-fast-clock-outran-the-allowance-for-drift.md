# A fast clock outran the allowance for drift

**Found by** a review of [the last known time](2200-silent-clocks-jumped-with-the-leaders-own.md). It was shown in a test of the replica, and not on real nodes.

**How it showed.** One replica was down, and both of the leader's clocks ran a twelfth fast, as when chrony slews towards a wrong source. After a minute, keys expired 959 ms early, and the error kept growing.

**The cause.** The last known time allowed the node's own clock to drift by a sixteenth. But the promises let two clocks differ by a tenth, and all of that can be one clock's error.

**The fix.** It allows a ninth, which covers a clock that is a tenth slow too.

**The test.** `a_leader_whose_clocks_run_fast_expires_nothing_early_while_a_replica_is_down`.
`a_leader_that_knows_only_two_clocks_which_differ_expires_nothing_early` allowed 160 ms of doubt after 2 s, which is less than such a clock gains. We raised that limit, and [then restored it](2212-a-limit-on-doubt-was-raised.md).

**The cost.** Beside such a fast clock, new lifetimes are refused after 13 s, and not 17. In a shard of five with replicas absent, doubt beside a clock that is behind grows by a ninth, and not a sixteenth.
