# A rebooted node could not be given its address

**Found by** independent testing of [the rule against copies](1594-a-copy-took-a-nodes-place.md).

**How it showed.** A node rebooted with a new peer address, and its old client address. `edkv node add`, which that now takes, said that the node was running at other addresses. The node stayed out.

**The cause.** The command took any answer at the listed client address for the old process.

**The fix.** A node's status names the peer address that it announces, and the command accepts that one.

**The test.** `a_rebooted_node_is_given_a_new_peer_address_while_it_runs_at_its_old_client_address`.

**The cost.** None.
