# A missing admin passed for silence

**Found by** a review of [the fix that asks for other nodes' passwords](2301-two-more-passwords-that-did-not-exist.md), which caused it.

**How it showed.** In a healthy cluster without passwords, `ACL SETUSER admin <x` always got `UNKNOWN`.

**The cause.** Such a node has no `admin`, and its nil reply counted as no answer.

**The fix.** That reply means that the node has no such password.

**The test.** `a_password_of_an_admin_that_no_node_has_is_called_gone`.

**The cost.** None.
