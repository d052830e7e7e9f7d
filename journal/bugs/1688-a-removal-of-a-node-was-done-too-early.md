# The removal of a node was reported as done too early

2027-01-09

Found by a review of the known limits. [1680](../1680-access-rules.md) has the options.

**How it showed.** `edkv node remove` succeeded, and a member that had not heard of the removal still took the removed node's key.

**Cause.** The command watched only the placement.

**Fix.** With peer certificates, `remove` and `replace` wait 10 s for every member, and otherwise exit with 5 and name the others.

**Tests.** `a_removal_is_not_done_while_a_member_would_take_the_removed_nodes_key`.

**Cost.** Of several dead nodes, only the last removal exits with 0.
