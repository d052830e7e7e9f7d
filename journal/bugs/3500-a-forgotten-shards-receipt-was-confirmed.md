# A forgotten shard's receipt was confirmed

2027-01-10.

**Found by** the simulator ([3303](3303-a-forgotten-shards-number-was-given-out-again.md)), and shown on real nodes by independent testing of recoveries.
Shard 0 was split, and a refounding forgot the child, shard 2. Shard 1 was then split, and its child became shard 2, in the same first history.
`edkv fate` and `edkv sync` confirmed the erased puts of the old shard 2.

**The cause.** A receipt names a log by a history and a number. A child inherits the first, and the second is counted.
The new child also took receipts with its own number in the epochs that it had inherited, although it never gave any.

**The fix** is in `edkv-cluster`'s `namesakes.rs`. The two shards cannot have the same first slot, since the forgotten one's slots go back to a parent with a new history.
So a child that is ordered after a refounding counts its terms from its first slot times 10⁹. If its history is older than the refounding, a receipt with its number and a lower epoch is refused.
Before cluster version 4 such a split is refused, since a leader of 0.1.0 would know neither rule.

| Option | Why not |
|---|---|
| A random history for the child | A split's entry and the placement's origin would need new formats. Every census, feed era and receipt from before the split assumes that both halves share a history. |
| The child shows its history under a mask | Our clients refuse a shard that goes back to the first history. So they would stop for good when a node of 0.1.0 took the lead. |
| A new history for every shard at a refounding | It voids the receipts of shards that have lost nothing. |
| **Epochs that name the first slot** | Chosen. No format changes, every client parses the receipts, and no chance is involved. |

These were reasoned, and only the last was built. The other names that a forgotten shard gave out need no rule. A feed's name, a scan's cursor and an `ED.ONCE` id all go by a key, and so reach the recovered parent, whose history is new.

**A second road.** A new tester had a paused node rejoin without a restart. It still gossiped the forgotten shard's leader, and the new shard stepped up into that epoch, and confirmed the erased put.
A node that changes its cluster now forgets the leader of every child, and hears of it anew. The test is `a_node_that_changes_its_cluster_keeps_no_leader_of_a_shard_that_a_split_has_made`.

**The tests** are `a_new_shard_confirms_no_receipt_of_the_forgotten_shard_whose_number_it_has`, which fails without the fix, and those in `namesakes.rs`.
The simulator took a number and a history for one log, which two namesakes still share. It now tells them apart by their births, and checks that the listed one answers for no epoch of the other. A second reader found that looser, so it also requires that two clusters made them.
Its seed is kept as `a_child_with_a_forgotten_shards_number_answers_for_none_of_its_epochs`.

**The cost.** Such a child's receipts are about 13 bytes longer. If 0.1.0 has already made such a child, its receipts cannot be told from a namesake's, so an upgraded leader refuses them all.
