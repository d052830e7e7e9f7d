# A scan that went round the replicas never ended

2027-01-09

**Found by** independent testing of the clients.

**How it showed.** With redis-py's `ROUND_ROBIN_REPLICAS`, `hscan_iter` on a new cluster gave the same 30 fields for ever.

**Cause.** `edkv init` drew no [hash seed](../412-one-hash-seed.md), so each first replica had an order of its own. Each began the others' scans again.

**Fix.**

- `edkv init` draws the seed, apart from the cluster's id.
- A follower redirects a cursor that was never of its own order, and only the leader begins that scan again. That mends the clusters whose replicas still have no common seed.
- The name of an order has a digest of the seed. So two runs of one interrupted init need not agree on a seed.

A follower without the common seed also took each of its own cursors for one from before a split, since two places computed the name. Now one does.

**Tests.** `a_scan_that_goes_round_the_replicas_of_a_new_cluster_gives_each_member_once`, and
`only_the_leader_begins_again_a_scan_that_comes_from_a_replica_with_another_order`.

**Cost.** A cursor of `8d601802` is foreign to this build, and the reverse. During that upgrade, a scan that alternates between the two builds' replicas keeps beginning again.
