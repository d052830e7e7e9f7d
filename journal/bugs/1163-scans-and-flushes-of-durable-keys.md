# Scans showed a durable key's write that could be lost, and a flush could be undone

2027-01-09

Found by a review of the known limits.

## How it showed

`SCAN`, `ED.SCAN`, `KEYS`, `RANDOMKEY`, `DBSIZE` and the commands on slots answered at once on a leader that was cut off. So did `FLUSHALL`.

## The cause

Commands on whole shards waited only for a durable user.

## The fix

The store remembers its last entry that changed a durable key, by a command, an expiry or a flush. A command on whole shards waits for that entry. Waiting for every speculative entry would need no state, but would slow each step of each scan beside the drivers' puts.
The three `CLUSTER` commands that count or list keys cannot wait inside `MULTI`, and ran there after the later writes, so they are no longer queued. `INFO` and the metrics still count at once: they must answer without a majority.

## The tests

`every_plain_command_waits_for_its_durable_key` and `a_flush_waits_where_any_key_may_be_durable`.

## The cost

While durable keys are being written, each step of a scan waits for up to one commit. With any `durable_keys`, a flush waits for a majority, and can end in `UNKNOWN`.
