# A deleted user brought itself back

2027-01-10

**Found by** independent testing of the server. A user kept sending its own `ACL SETUSER`. After a successful `DELUSER` or `off` it logged in again, in 10 of 10 rounds, with no fault.

**The cause.** The command's right was checked once. A change that the removal had overtaken was then planned again on the new users, and stored. `CONFIG SET notify-keyspace-events` was sent again for 5 s with no check at all.
`ED.PLACE` went by the users that the node enforced, which can be behind those in the meta group's log.

**The fix.** [A change has a basis](../../crates/edkv-server/src/commands/asker.rs): one version of the users, on which the asker could log in and send the command. The meta group stores the change only on that basis, and each new basis is checked again.
For a setting, the leader refuses the change if another order or a change of the users has come since. `ED.PLACE` checks its caller on the placement that it is about to change. No message changed.

Failing every overtaken change would be simpler, but two admins at once would then get errors.

**The tests** are `a_user_that_keeps_setting_its_own_rules_stays_removed` and `a_held_change_fails_once_its_user_is_deleted`. Both failed before. The gap in `ED.PLACE` was found by reading, and has no test.

**The cost.** While the meta group's leader runs 0.1.0, it does not refuse an overtaken setting or check `ED.PLACE` in this way. A node of 0.1.0 whose `CONFIG SET` is overtaken replies `UNKNOWN`.

**What is left.** A flood of changes at the node that leads the meta group overtakes every change from another node, as it did before. With 24 connections flooding, a `DELUSER` got `UNKNOWN` in 4 of 4 tries at other nodes, and succeeded in 2 of 2 at that node.
The leader could give overtaken changes turns. That was not built.
