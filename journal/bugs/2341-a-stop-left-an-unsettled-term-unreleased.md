# A stop left an unsettled term unreleased

**Found by** CI, in `a_stop_of_each_node_in_turn_loses_nothing_beside_a_full_disk`.

**How it showed.** One disk was full, and the other two nodes were stopped in turn, each with success. After the restart, a sync from epoch 1 sometimes got `LOST` for epoch 2, which had never served. No put was lost.

**Cause.** The leader released term 1 when its sound follower stopped. Before its own stop began, it won term 2 with the vote of the full node, which could not store the settle entry. A stopping leader stepped down only once its whole log had committed. So the node gave up after 10 s without progress, and exited as the leader, with no release of term 2. That happened in every run that we traced. If the other sound node won after the restart, it overwrote the settle entry. If the old leader won, it recorded a cut.

**Fix.** A stopping leader that has found no successor in eight leases also steps down if its tail is only its settle entry. A retiring replica does not campaign for such a tail, since it might exit in the new term. That costs nothing, and the stop ends sooner.

**What is left.** A node that gives up on a longer tail still exits with no release. If that tail holds no put, as with two settle entries, the stop succeeds and the epoch can end cut.
Independent testing showed two more forms on real nodes, both older than this fix and neither traced. With one disk full and a light writer, stopping the leader and then its successor gave a needless `LOST` in two runs of three.
With five replicas and a needed follower that caught up at 200 kB a second, the leader exited with 1 after 24 s, and a sync got `LOST`, in three runs of three.

**Tests.** `a_leader_that_cannot_settle_releases_its_term_before_it_stops`, and the script `a_retiring_leader_does_not_campaign_for_a_settle_entry`.
