# MONITOR showed a write with an id

2027-01-10

**Found by** independent testing of the clients.

**How it showed.** `MONITOR` showed the value of an `ED.ONCE` write that was then lost, and applied by its repeat.

**Cause.** Only durable keys and durable users were redacted.

**Fix.** `ED.ONCE`, and the commands that are queued behind it, are redacted too. So is `ED.ONCE` in the slow log. A command that is queued before it has already been shown, as any queued command is, whether or not it ever runs.

**Cost.** A monitor sees less of such writes.

**Tests.** `a_monitor_sees_no_value_of_a_write_with_an_id`.
