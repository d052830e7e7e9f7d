# A home's restart went unnoticed

**How it showed.** `idle-wide-5` with seed 82001 broke A3 on `0c302a84`. The home had seven faults, each about 3 s after it had regained the lead, and the last was a kill.
Thirty seconds after its restart, the cluster was healthy, but only 2 of 48 shards were led from home. No answer was wrong.

**The cause.** A handover counts as failed unless the home keeps the lead for 25 leases, and each failure doubles the wait: here 1, 2, 4, 8, 16 and 32 s.
That is [a known issue](../../docs/known-issues.md#shards-that-stay-away-from-their-home), whose cure is to restart the home. But the leader knew a restart only by `Phase::Starting`,
which ends a lease after the replica is loaded. This node took 0.44 s to start, so most of its replicas never reported that phase. The larger the node, the less likely the cure was to work.

**A wrong guess** was that sleeping leaders had missed the home's return. Two of the shards that stayed away were busy.

**The fix.** Each report says whether its sender has been in touch with its group for a lease since it started. A leader forgets the failures when the home says that it has not.

| Option | Why not |
|---|---|
| Lengthen `Phase::Starting` | The phase also forbids votes, so failovers after a restart would be slower. |
| Compare a number that each process draws | A new leader may never have heard the old number. |

**The cost** is one byte in each report. The doubling itself is unchanged, and stays a known issue.

**The test** is `a_restart_ends_a_homes_wait_although_the_node_loads_for_many_leases`, which failed before the fix.
