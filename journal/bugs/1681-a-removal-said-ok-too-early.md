# A removal of a user said `OK` too early

2027-01-09

Found by a review of the known limits. [1680](../1680-access-rules.md) has the options.

**How it showed.** After `ACL DELUSER` had succeeded, a node that was cut off still let the user in.

**Cause.** The change gave each node 1.5 s, and then succeeded anyway.

**Fix.** A change that may take anything away needs every node. Otherwise it gets `UNKNOWN`, with the names of the silent nodes. The rules decide what is a removal, and not their effect, since a repeated command has no effect.
Our first form also counted a new user with `-@dangerous`, so that no such user could be made while a node was down.

**Tests.** `no_removal_succeeds_while_a_node_that_is_cut_off_lets_the_user_in`.

**Cost.** While a node is down, a removal takes 5 s and gets `UNKNOWN`. The removal still holds on the other nodes at once.

**What is left.** A node on an old copy of its disk has that copy's users until it reaches another node.
