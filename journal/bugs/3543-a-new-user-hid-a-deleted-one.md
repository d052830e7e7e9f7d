# A new user hid a deleted one

2027-01-10

**Found by** independent testing, in [1845](1845-some-removals-were-not-confirmed.md), whose fix left it. After a `DELUSER` that a cut-off node had missed, creating the user again said `OK`. The old password still worked on that node.

**The cause.** Creating a user never counted as a removal, since nothing recorded that the name had been in use.

**The fix.** From cluster version 4, the users keep the last 1,000 deleted names, and creating one of those waits for every node. The placement's layout is fixed, so each name is an entry under a key that no user can have.
Below version 4 nothing is recorded, so every new user waits for every node, once the cluster has had any.

**The test** is `status_names_a_node_that_has_not_heard_of_a_revocation`, which used to expect the `OK`. It failed before.

**The cost.** Such a command gets `UNKNOWN` while a node is down, although the user is stored. The names take up to 85 kB of the placement. A node that misses over 1,000 deletions can still meet the bug.
