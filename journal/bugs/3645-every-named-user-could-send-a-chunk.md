# Every named user could send a chunk

2027-01-10.

**Found by** independent testing of [the fix for large records](3640-one-large-reply-made-a-cluster-unrestorable.md), which caused it. A node buffered an `ED.RECOVER` of 30 MiB from a user who might only `GET`, and then refused it.

**Cause.** The larger limit went by the admin's right. Every named user has that right, and is held to its rules instead.

**Fix.** The user's rules must also allow the request's command. Only a request that begins like one of the three commands pays for that check.

**The test** is `a_user_may_send_a_large_chunk_only_in_a_command_that_it_may_run`.
