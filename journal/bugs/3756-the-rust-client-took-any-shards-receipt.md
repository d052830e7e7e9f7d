# The Rust client took any shard's receipt

2027-01-10

**Found by** comparing it with the Python client, after [a reply had reached the wrong call](3481-a-python-reply-reached-the-wrong-call.md) there. No node is known to send such a reply, and the Rust client is not known to mix replies up.

**Cause.** A sync took any receipt as its confirmation.

**Fix.** The receipt must be of the shard that was asked, or of one that the client's map lacks, since a split may have given the call's key to a new shard. Otherwise the sync fails as for any malformed reply.

**Test.** `a_sync_takes_no_receipt_of_another_shard_unless_that_may_be_a_new_half`.
