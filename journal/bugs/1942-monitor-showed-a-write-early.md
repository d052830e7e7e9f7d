# MONITOR showed a durable key's write early

2027-01-09

**Found by** a comparison of the documents' promises.

**How it showed.** A leader that was cut off showed `SET trip:1 x` to a monitor, although no client is to be told of such a write before it is durable.

**Cause.** A line is made when its request runs, or is queued in a `MULTI`.

**Fix.** A command that may write a durable key has its arguments redacted. To delay the line would reorder the lines, and keep memory for every waiting write.

**Cost.** `MONITOR` shows only the name of such a write, and of every `EVAL` while `durable_keys` is set. The feed has the durable changes.

**Tests.** `monitor_redacts_each_kind_of_write_to_a_durable_key_and_nothing_else` and `monitor_shows_no_write_of_a_durable_key_that_no_majority_has`.
The second read up to the argument of an `ECHO`, which is always redacted, so it could never have passed. It now reads up to a `GET`.
