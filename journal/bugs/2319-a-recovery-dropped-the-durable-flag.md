# A recovery dropped the durable flag

**Superseded** by [2620](../2620-users-are-never-merged.md): users are no longer merged.

**Found by** a review of [the fix for a stopped recovery](2303-a-stopped-recovery-lost-a-revocation.md).

**How it showed.** Only a returning node knew that `default` was `durable`, and of a new user. `edkv recover` moved that node, and then stopped. Its repeat exited with 0, without the flag and the user, and switched off a user whose password had changed. The flag of a rival recovery is lost too.

**The cause.** After the first run, the node's cluster looks like a rival, from which only revocations are taken. The flag was not taken for a built-in user that had no stored entry.

**The fix.** Such a user is compared like any other, which takes the flag.

**The test.** `the_durable_flag_of_default_returns_from_a_rival_recovery`.

**The cost.** None.

**What is left.** The repeat still drops the new user, and switches off the changed one. No fix was tried.
