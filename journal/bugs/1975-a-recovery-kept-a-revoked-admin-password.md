# A recovery kept a revoked password of `admin`

**Found by** a review of the known issues.

**How it showed.** A recovery undid the revocation of a password of `default` or `admin`. Some user was changed, and then the node that knew of the revocation returned. The password stayed valid.

**The cause.** A user in doubt is switched off, but the built-in users were spared, so that somebody could still log in.

**The fix.** With the operator's consent, such a user loses each password that the other cluster lists as retired. `default` is switched off if the other cluster has it off, or has other limits on it.

**The test.** `a_built_in_users_revocation_returns_although_both_clusters_have_changed_users`.

**The cost.** The command can lock itself out. A new password in a node's file lets it in again.

**What is left.** `8d601802` did not list a stored password as retired, so its revocation looks like a password that this cluster has added. And a node still forgets its rules if it is brought in while the meta group has no quorum, and the command then stops.
