# A backup shut itself out of full nodes

**Found by** independent testing of limits.

**How it showed.** With 64 shards on nodes at their limit of clients, a backup failed with "no leader serves", and shut `edkv status` out meanwhile.

**The cause.** A backup keeps a connection for each shard, and a full node had 16 places for operators.

**The fix.** A node has one more place for each of its shards. Sharing connections was rejected: it needs a new protocol beside the old one, and each chunk would wait behind the polls of every trail.

**The test.** `a_node_at_its_limit_of_clients_has_room_for_a_backup_of_all_its_shards`.

**The cost.** The places stay within a sixteenth of the limit on open files. A full node with more shards than that can still fail a backup, aloud.
