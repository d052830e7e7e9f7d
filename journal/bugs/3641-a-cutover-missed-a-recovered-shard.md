# A cut-over missed a recovered shard

2027-01-10.

**Found by** independent testing of the operator's tools. One shard of a standby was recovered from a lagging replica while `edkv import --follow` ran. After `edkv follow`, `edkv promote --stop-source` exited with 0, and edkv lacked 997 of 3,001 keys.

**Cause.** Each round takes new marks, and only of the shards whose keys have changed. Nothing tied them to the history into which the pass had copied. An import without `--follow` had the same gap, for a shard that an early pass had finished.

**Fix.** An import notes each shard's history before it copies, and compares them all before it says that it is done, or ready. One that follows also looks every two seconds. It then waits for `edkv follow`, and makes another pass.
A new link after each recovery would have ended the import too. But the note of unfinished imports belongs to the link, so `edkv promote` would then have known of none.

**Cost.** A mark for each shard every two seconds, and two more round trips in a cut-over. While a shard has no leader, each look delays a round by half a second.

**The test** is `a_shard_that_is_recovered_under_an_import_gets_its_keys_again_before_a_cutover`. No test covers the import without `--follow`.
