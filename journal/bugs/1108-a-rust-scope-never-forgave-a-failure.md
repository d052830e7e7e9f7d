# A Rust scope never forgave a failure

2027-01-09

Found by independent testing of our clients. A put failed, and its caller saw that. Every later sync of the scope was still rejected.

## The cause

Unseen failures were counted by shard. A split moved the call to the child, so its failure was added under the child, and taken off under the parent.

## The fix

A scope has one count. Python keeps none.

`a_failure_that_was_seen_is_forgiven_although_a_split_has_moved_its_call` shows it.

## What it costs

The error no longer names a shard.
