# A repeated creation said OK

2027-01-10

**Found by** independent testing of the fix for [3543](3543-a-new-user-hid-a-deleted-one.md). Creating a deleted user got `UNKNOWN` while a node was cut off. The same command then got `OK`, and that node still had the old user's rights.

**The cause.** At the second try the user was no longer new. Only a command that gives a first password, as the earlier test's does, counted as a removal again.

**The fix.** A command also counts as a creation if its rules alone make the user that is stored.

**The test** is `creating_a_deleted_user_waits_for_every_node_also_when_it_is_sent_again`. It failed before.

**The cost.** Repeating such a user's whole definition gets `UNKNOWN` while a node is down. Below cluster version 4 that holds for every user.
