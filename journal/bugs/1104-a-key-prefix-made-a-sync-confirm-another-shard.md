# A key prefix made a sync confirm another shard

2027-01-09

Found by earlier tests of Redis libraries. ioredis and node-redis add `keyPrefix` to a `GET`, but not to `ED.MARK` and `ED.SYNC`. The sync then covered another shard than the read.

## The cause

The libraries do not know where an `ED.` command has its key, and the node never sees the prefix.

## The fix

Both libraries give their name when they connect. Their marks, and their syncs without a receipt, now cover every shard. The recipes add the prefix themselves, and send `ED.MARK key SHARD`.

`a_mark_of_a_library_that_may_omit_its_key_prefix_covers_every_shard` shows it.

## What it costs

Such a sync needs every shard to have a leader, and reports a cut in any. A library that gives no name is not recognised.
