# A second reading of slow requests, the reserve and the maps

2027-01-10

A second reader read [the timing of requests](3140-all-of-a-requests-time.md), the reserve for durable keys, the shared reply to `CLUSTER SLOTS`, and the example of three zones. It found no wrong answer. It tried nothing on a real cluster beyond their own tests.

- `ED.SLOW` and `ED.PREFIXES` show a key only to a user who may read it. The reserve checks every change of a transaction against the rule.
- A shared reply is used only when no output is before it, and the connection writes in a loop, so the replies behind it follow.
- One new test assumed that a change of users succeeds at its first try. It now waits, as the other tests of users do.
- The slow log's older test forbade a sync in the log, and now requires it. That follows the new rule, which counts waits for durability, and its other assertions are unchanged.

## Tests that other readers changed

- `a_planned_reboot_writes_off_nobody_needlessly` asserted a rule under which two planned reboots stopped a group of five. Its assertions now run with write-offs off, where that rule still holds, and a new script has the other case. Accepted.
- The test of nodes with one core turns stepping aside off. It pins the nodes to different cores, so the manual lets a crowded one leave. Its subject and its assertions are unchanged. Accepted.
- The simulator's `regions` no longer lets a fetch that earlier faults had delayed hold up its healed relay. The check of handovers assumes a healthy relay, and no check or limit changed. Accepted.
