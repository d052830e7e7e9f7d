# Users are never merged

2027-01-10

## The problem

A refounding goes on from the users that the running nodes know. A node that returned later could know other users, and the cluster merged them by rules of about 150 lines.
Three tests showed those rules giving a wrong result. In the plainest, one node brought back a user that a second node knew to be deleted, and the user then passed for a new one.
Every rule had to guess which of two histories' entries was the later, and the result depended on the order in which nodes returned.

## The options

Nothing was measured, since no option is on a request's path. Only the last was built.

| Option | Why not |
|---|---|
| A further case in the merge | Each of the earlier fixes (1562, 2303, 2316, 2319) had been one, and had left another. |
| A version and a tombstone for each user | Two histories can each give one user version 7. The merge still guesses, and needs a new format. |
| Merge only what takes rights away | A difference does not show its direction: a password that the node lacks may be revoked or new. It would switch off working users at a moment that nobody chose. |
| Never merge, and tell the operator | Chosen. |

## The choice

- `edkv recover` shows the surviving users, and needs `keep`, `--keep-users` or `--users FILE`. `--yes` is in scripts that were written before anybody thought of users, so it approves none.
- A node saves its users before it forgets its placement, if it has a change that the new cluster has not seen and the lists differ. It reports the file until an operator acknowledges it.
  A node that is merely behind saves nothing. Otherwise every node that had been down would raise the alert.
- The patterns of `durable_keys` are still united. A union has no order, and only adds safety.

The list is text in the form of `ACL LIST`, since an operator has to edit it under pressure. The JSON of a backup's manifest needed no parser, but has fields that nobody should have to understand.
The one addition is `!HASH` for a built-in user's retired password. Without it, a copied list would have let a revoked password in a node's file log in again.

## Wrong guesses

- We hoped to know that a cluster has never had users. No survivor can: the first `ACL SETUSER` may have reached only the lost nodes. The command asks if any placement or any shard's log has a sign of a user.
  Otherwise it only warns, since asking always would break every script for clusters without users, in order to show an empty list. A node that returns with that first change raises the alert.
- The first version sent a returning node's whole placement to the meta group's leader, as before. A leader of 0.1.0 merges whatever it is given, so the command now leaves the users out.

## The cost

The operator repeats lost changes by hand. A revocation or a `durable` flag that only a returning node knew no longer comes back by itself.

## The tests

- `a_user_that_one_returning_node_brought_back_is_deleted_by_the_next` used to require that the first node bring the user back. It now requires, for both orders and after each node, that the user is absent, that no user has changed, and that the node has saved its list.
- `a_returned_user_outlasts_a_refounding_that_only_its_own_node_has_stored` and `a_revocation_that_left_no_trace_returns_although_both_clusters_have_changed_users` demanded a merge, and went with it. So did two passing tests of the merge.
- Four end-to-end tests that waited for merged users now wait for the durable keys and for the node's saved list, and require that the cluster's users are unchanged.
