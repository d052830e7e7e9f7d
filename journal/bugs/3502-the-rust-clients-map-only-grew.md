# The Rust client's map only grew

2027-01-10.

**Found by** independent testing of recoveries, with the Python client. The Rust client had the same rule.
A recovery forgot shard 2, and a later split gave that number to other slots. A running client then sent each sync of shard 2 with a key of the old slots, and got an error until its process ended.

**The cause.** The client took new slots only from a list with more shards than its own, since a shorter list could be merely old.

**The fix.** That holds only under one cluster id. The client now notes the id under which its slots were listed. Once it has another id, it takes the first full list of a node with that id, whatever the list's length.
The queues of the changed shards drain first, as at a split, and their calls are merged in order. Until then, syncs and fate queries wait.
A client whose connections outlive the recovery may not hear of the new id. So it also asks when another shard of its map answers for a key, which no split explains.

**The tests** are `a_running_client_syncs_a_shard_whose_number_has_gone_to_other_slots` and `only_a_list_under_a_new_id_undoes_a_split_and_the_calls_of_both_halves_then_keep_their_order`. The first fails without the fix.

The Python client follows the same rule. Its two tests, in `test_recoveries.py`, fail without it.

**The cost.** After each recovery or promotion, each client fetches one list of shards, and its first sync may wait for that.
