# A recovery took in a sound node that stayed out

2027-01-10. Fixed.

**Found by** independent testing of the way back from a mistaken recovery, on real nodes.

**How it showed.** One sound node had returned, and rightly stayed out. `edkv recover --yes` took it into the mistaken cluster and emptied it, so the way back found no copy of the shard.

**The cause.** The command asked for an id only if a majority of the earlier cluster answered. The node's own rule also counts silent members, and knows of stand-ins.

**The fix.** If a node with data has heard of a later cluster and is still outside it, the command takes it in only when an id is named.

**The test** is `sound_nodes_that_return_one_at_a_time_keep_their_keys_even_through_a_restart`, which now runs the command after each return.

**The cost.** The command also asks for the id in the moment before such a node would have joined by itself.
