# Two kinds of removal said `OK` while a node still took the old password

2027-01-09

**Found by** independent testing of [1681](1681-a-removal-said-ok-too-early.md).

**How it showed.** With one node of five cut off, each of these got `OK`, and the old password still logged in on that node:
`resetpass` on a node that had not heard of the user yet, and `nopass >new`.

**Cause.** The node decided once, from its own users, whether a command was a removal. It then caught up, and planned the change again without deciding again.
It also missed a `nopass` that the same command ended.

**Fix.** Each plan says whether it is a removal. A password beside `nopass` always is.
Our first form also counted `reset` of an unknown name, since a cut-off node may still have a deleted user of that name. A new user with `reset` then got `UNKNOWN` while a node was down, which the second test forbids. The `DELUSER` has already named that node.

**Tests.** `a_node_that_has_not_heard_of_a_user_does_not_take_its_removal_for_a_new_user`, and one more step of `no_removal_succeeds_while_a_node_that_is_cut_off_lets_the_user_in`.

**Cost.** None.
