# A file with fewer slots seeded a shard

**Found by** reading, in independent testing of the operator's tools.

**How it showed.** `edkv recover --from FILE` took one shard's file of another cluster, where that shard had fewer slots. The recovered shard lacked the other keys, and the command exited with 0.

**The cause.** The command checked that the file's keys were in the shard's slots. A file does not name its slots, so nothing showed that it had all of them.

**The fix.** Another cluster's backup must be whole. Every key is then seen to be in the file of its shard.

**The test.** `one_file_of_a_cluster_with_other_slots_recovers_no_shard`.

**The cost.** A single file or a partial backup now recovers only the cluster that it came from.
