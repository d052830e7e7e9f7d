# A revocation that left no trace

**Superseded** by [2620](../2620-users-are-never-merged.md): users are no longer merged.

**Found by** a review of the known issues.

**How it showed.** `8d601802` revoked a password that `ACL SETUSER` had given to `admin`. A recovery undid that, and the operator changed another user. When the node that knew of the revocation was brought in, the password stayed valid.

**The cause.** A built-in user in doubt [lost only the passwords that the node listed as revoked](1975-a-recovery-kept-a-revoked-admin-password.md), and that build lists only those of a file.

**The attempt.** Such a user also loses each stored password that the returning node lacks. The plan says so first.

**The test.** `a_revocation_that_left_no_trace_returns_although_both_clusters_have_changed_users`.

**The cost.** A password that `ACL SETUSER` has given to `default` or `admin` since the recovery looks the same, and must be given again.

**Undone.** Independent testing showed that the cost was worse than the bug. After an ordinary change of `default`'s password, a returning node left that user with no password at all, which stops the whole application.
Nothing stored tells a new password from one that `8d601802` has revoked. So we removed "recovery: drop a built-in user's passwords that a returning node lacks", and the bug is open.
