# A sync skipped its key's shard

2027-01-09

Found by independent testing of splits. After `ED.HOLD 0`, `ED.SYNC key receipt` with a child's key and a later receipt of the parent succeeded without asking the child. The put to that key was then lost. The same code also rejected valid syncs during a split, which ended `examples/billing.rs`.

## The cause

Our clients make up a key for a receipt's shard, by a map that may be old. So the node replaced the key for anyone who had sent `ED.HOLD 0`. It did so only once, when the sync arrived. If the node heard of the child a moment later, the sync went to the child.

## The fix

A key is replaced only if the connection has our clients' whole greeting, and the key is a number. The replacement is made each time that the sync looks for its shard.

`a_sync_never_skips_its_keys_shard_unless_our_client_has_made_the_key_up` and `splits_fail_no_sync` show it.

## What it costs

Nothing.
