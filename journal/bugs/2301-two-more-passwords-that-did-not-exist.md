# Two more passwords that did not exist

**Found by** independent testing of [the wait before that error](2285-a-password-that-did-not-exist-logged-in.md).

**How it showed.** `ACL SETUSER NAME <OLD` said that the password does not exist, although it logged in. In one case the node had been cut off since before the cluster's first user. In the other, only another node's file had the password.

**The cause.** A node that had no users did not wait, since the wait is an empty change, which would end the time in which any password logs in. And the wait compared only the stored users.

**The fix.** A node without users asks every other whether it has any. For `default` and `admin`, the node also asks for the passwords in the others' files, and gives another error if one has the password.

**The tests.** `a_node_that_has_missed_the_first_user_does_not_call_its_password_gone`, and `a_password_that_is_only_in_another_nodes_file_is_not_called_gone`.

**The cost.** The error is `UNKNOWN` while a node is down, in a cluster without users too. For a built-in user it is also `UNKNOWN` if the caller may not run `ACL GETUSER`.
