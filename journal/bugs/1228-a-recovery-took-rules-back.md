# A recovery took users and durable keys back

**Found by** a review of the documented limits.

**How it showed.** After a recovery of the meta group, a revoked user could log in again, and `durable_keys` or a `durable` flag had an earlier value.

**The cause.** A refounding went on from the latest placement that a running node had saved. A change is confirmed once it is in the logs, and a node may die before it saves the placement.

**The fix.** Each replica shows the command the later users and rule in its log. The refounded placement has the latest users, and every pattern and flag of a later rule. No pattern is dropped, since the end of a log may never have committed.
The plan shows what will hold. When a node that missed the recovery is brought in by `edkv recover`, the command names each change that only that node knew.

If no running node ever had the change, no command can know of it: the run in which it was never made looks the same to all of them. To refuse in both would forbid every recovery of the meta group.

**The test.** `a_recovery_keeps_the_changes_that_only_the_last_nodes_log_holds` and `a_node_that_missed_a_recovery_gives_up_no_later_rule_in_silence`.

**The cost.** A pattern that was just removed may be durable again. A node that joins through the `id` in its cluster file still gives up its later changes without naming them.
