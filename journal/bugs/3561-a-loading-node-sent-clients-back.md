# A loading node sent clients back

2027-01-10

**Who found it.** Repeated runs of the end-to-end tests, with slow flushes.

**How it showed.** `a_follower_on_an_old_disk_sends_no_client_back_to_the_leader_that_names_it` failed whenever the follower took a second to load.

**The cause.** A leader that has lost its majority sends clients to a follower. While that follower loaded, it repeated the gossip, which still named that leader. So `MOVED` looped until the load ended, against the promise. It needed no partition, since a loading node's peer port is open and silent.

**The fix.** For a shard that it holds, a loading node names a leader only if that leader has answered its latest question, and has listed the shard. A node leaves the shards for which it guesses out of its answer. The answer's format is unchanged.

We rejected a wait for the load in the test, which would have hidden the loop. We also rejected naming only a leader that claims the shard itself: clients would get `CLUSTERDOWN` for a moment at each handover.

**The test.** `a_follower_that_is_loading_sends_no_client_back_to_the_leader_that_names_it`, with and without a partition. The older test is unchanged.

**The cost.** A loading node makes up to six calls every 100 ms instead of three, and one more to each leader of its shards. One that cannot reach a leader no longer redirects to it, just as after its load.

**What is left.** The loop can last until the next question has been answered, or has timed out after 2 s. A leader of 0.1.0 always lists its shards, so it loops as before if the loading node can reach it.
