# A revocation stayed undone after its node had returned

**Superseded** by [2620](../2620-users-are-never-merged.md): users are no longer merged.

**Found by** a review of the documented limits.

**How it showed.** A recovery undid a revocation and a change of `durable_keys`. The node that knew of both returned, and forgot them as it joined.

**The cause.** An adoption replaced the node's whole placement.

**The fix.** The meta group makes the changes again, when its leader meets the node, or when `edkv recover` shows it the node's placement. A node joins by itself only once nothing is missing. Users have one version between them, so a user that differs after both clusters have changed any user is in doubt. The command switches such a user off. No format has changed.

**The test.** `a_revocation_returns_with_the_node_that_knew_of_it`, `a_node_that_joins_through_its_cluster_file_brings_its_revocations` and `a_user_that_both_clusters_have_changed_is_switched_off_and_a_new_one_is_kept`.

**The cost.** A user can be switched off needlessly. A pattern that is removed comes back while such a node runs outside the cluster. A built-in user in doubt is only named, since nobody might be left to switch it on.
