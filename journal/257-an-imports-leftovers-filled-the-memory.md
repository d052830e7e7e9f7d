# An import's own temporary key kept it from finishing

2027-01-06

Found by a tester of the operator's tools, on real processes.

## How it showed

An import of one large hash was killed half way, or met a failover. Every later run failed with `OOM`, although the hash would fit, and left one more temporary key.

## The cause

A pass deleted abandoned temporary keys only after it had copied everything.

## The fix

Each pass also deletes them before it copies.

## The test

`abandoned_temporary_keys_leave_the_next_import_room`.

## The cost

Each pass scans edkv's shards once more. An import that begins can take a running import's temporary key for an abandoned one, as one that ends already could. That shard then gets another pass.

## What is left

`--delete` still deletes after the copy, so edkv needs room for the old keys and the new: `keys_that_an_import_is_to_delete_leave_it_room`. We did not change that order, which keeps an import that
fails while it copies from deleting anything.
