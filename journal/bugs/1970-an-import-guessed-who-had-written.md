# An import guessed who had written

**Found by** a review of the known issues.

**How it showed.** An import was killed, or exited with 1, and the application was started. The next import deleted its synced writes. A write to a key with an expiry was missed too. And with no record of a cutover, a plain import brought deleted keys back.

**The cause.** The command compared the keys with a checksum that it took at its end. A run that never ended had none, and no checksum can cover keys that expire. Only a node knows who writes.

**The fix.** An import names its connections. Before a node runs any other client's write, it sets a bit in its saved record, and from then on refuses the import's writes. An import changes a cluster with keys only if every node shows a record without that bit. The checksum and two stages are gone.

**The test.** `an_import_undoes_no_write_of_an_application_that_starts_before_it_has_finished`, `a_plain_import_brings_no_deleted_key_back_to_a_cluster_with_no_record`, `a_running_import_undoes_no_write_of_an_application_that_starts_meanwhile` and `a_write_to_a_key_that_expires_counts_as_use_although_its_node_crashes_at_once`.

**The cost.** Any import into a cluster with other writers needs `--undo-later-writes`. So does a second run while a node is down, or after the nodes have changed. Each node's first write after an import waits for one small file to be flushed, for up to 2 s. Every write reads one more flag, which was not measured. An import no longer reads edkv's keys for a checksum.

**What is left.** The nodes do not tell each other. A running import that follows a shard to a leader which no other client has written to can still undo the last leader's writes. The bit alone also [missed writes](2080-the-note-of-a-write-was-trusted-too-far.md), so the checksum is back.
