# A grant outlived its held login

2027-01-10

**Found by** independent testing of the fixes for [3541](3541-an-abandoned-grant-undid-a-removal.md) and [3542](3542-a-starting-node-believed-its-disks-users.md).
A client sent `AUTH` and `ACL SETUSER` together, gave up and left. A `DELUSER` then succeeded, and the grant made the user again.

**The cause.** A login can wait: for 1.5 s at a node that has started, and for 5 s after wrong guesses. Nothing looked at the client after that wait, so the commands behind the login ran as if they had just come.

**The fix.** If a login has waited for 200 ms and its client has hung up, the node drops the connection, as it does for a held write.

**The test** is `a_grant_behind_a_held_login_whose_client_has_left_does_not_undo_a_later_removal`. It failed before. A first form, with a starting node, passed without the fix, and was dropped.

**The cost.** A client that shuts down its side behind such a login gets no replies.
