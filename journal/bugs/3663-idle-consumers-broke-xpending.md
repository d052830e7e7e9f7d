# Idle consumers broke `XPENDING` and `XINFO CONSUMERS`

2027-01-10.

**Found by** independent testing of commands. With 10,000 consumers and one pending entry, both got `ERR too much work`.

**The cause.** Both searched the index of pending entries once for each consumer, and were charged four searches for each.

**The fix.** They step through that index from one owner to the next, so only a consumer with pending entries costs searches. The test lists 50,000 consumers.

**What is left.** `XINFO GROUPS` and `XINFO STREAM FULL` still search for each group or consumer, and no listing has pages. That is a known issue.

**The test** is `a_group_with_many_idle_consumers_can_be_listed`, which fails without the fix.

**The cost.** The owners are sorted by name, since the index has them by length. The time of the largest listing was not measured.
