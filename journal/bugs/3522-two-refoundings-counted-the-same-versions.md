# Two refoundings counted the same versions

2027-01-10. Fixed.

**Found by** independent testing of recoveries, on real nodes of 0.1.0.

**How it showed.**

- After a recovery from the backup of an earlier recovery, `edkv config set durable_keys` failed however often it ran.
- `ACL SETUSER … durable` said `OK` there, although the shard never logged the rule. The new test showed that false confirmation. The backup's rule also displaced the placement's patterns.
- After the way back from a mistaken recovery that had split a shard, half of that shard served nobody, and `edkv recover` found nothing to do.

**The cause.** A refounding adds a fixed million to the placement's version, so two refoundings of one parent count the same numbers.
Shards log versions with their rule for durable keys, their feed's settings and their splits, and took a higher version for a later one.

**The fix.** No answer rests on that comparison now, and the numbers are put back in order:

| Part | Change |
|---|---|
| What a shard enforces | The patterns and users of both its logged rule and its node's placement, whatever their versions. |
| What confirms a durable user | Only the placement's very rule in the shard's log. Any higher version used to do. |
| A seed's rule | It gets no higher version than its shard's close, and does not end `durability remote`. |
| Any other version in a log that is above the placement's | The node sends `SkipPast`, and the meta group goes on from above it. That also frees the feed's settings and later splits, and shows a rival's split as undone. |
| Setting the same rule again | After any recovery, a named order gives the rule a new version. That used to work once for each refounding. |

| Rejected | Why |
|---|---|
| Versions from the refounding's date | The operator may choose the earlier of two rivals, which would then be outranked for good. |
| A cluster id beside each version | It changes three stored formats, and does nothing for what 0.1.0 has logged. |

**The tests** are the first two in `e2e/recovery/earlier_orders.rs`, and `the_logged_rule_and_the_announced_one_both_hold_whatever_their_versions`. The feed's settings have no test of their own.

**The cost.** A pattern that is removed stays durable on a node until both its placement and its log lack it. In a cluster that has had a recovery, each node looks at its replicas every 5 s, and after each change of the placement.
`SkipPast` needs cluster version 4. Until then, a shard that has run in a rival cluster can still refuse a change, or keep half of its slots down, but confirms nothing wrongly.
