# A password that did not exist logged in

**Found by** a review of the replies to `ACL SETUSER`.

**How it showed.** With a node cut off, `ACL SETUSER eve >new <old` got `UNKNOWN`. Its repeat got "The password you are trying to remove from the user does not exist", while the old password logged in on that node.
That node gave the same error for the new password, which logged in everywhere else.

**The cause.** A node gave the error from its own copy of the users, and asked nobody.

**The fix.** The error waits for the meta group and for every node, as a removal's `OK` does. Until they have confirmed the same users, the reply is `UNKNOWN`. A node that was behind then carries the removal out.

**What we did not choose.** The repeat could get `OK`. But so would a mistyped password, unless the cluster kept the hashes of removed ones, and Valkey gives the error.

**The test.** `the_repeat_of_a_change_of_password_does_not_call_the_old_one_gone_while_it_logs_in`.

**The cost.** The error takes a write of the meta group, and becomes `UNKNOWN` while a node is down.
