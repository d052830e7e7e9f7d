# A scan that went round the replicas never ended

2027-01-09

**Found by** independent testing of the clients.

**How it showed.** With redis-py's `ROUND_ROBIN_REPLICAS`, `hscan_iter` on a new cluster gave the same 30 fields for ever.

**Cause.** `edkv init` drew no [hash seed](../412-one-hash-seed.md), so each first replica had an order of its own. Each began the others' scans again.

**Fix.**

- `edkv init` draws the seed, apart from the cluster's id.
- A follower redirects a cursor that was never of its own order, and only the leader begins that scan again. That mends the clusters whose replicas still have no common seed.
- A run that finishes another's init cannot learn the seed. So it goes on with that init only if every node has been claimed, and otherwise begins with a new id.

**Failed attempts.** `a39df4dc` let each run give its own seed, and put a digest of the seed in every cursor. `a_cursor_names_its_epoch_and_so_fits_no_other_leader`
rightly failed: two leaders' names could then collide. `f013b4ae` had a rerun tell its nodes that the seed was unknown. The simulator then found two placements of version 0
(`replica-reads`, seed 18).

A follower without the common seed also took each of its own cursors for one from before a split, since two places computed the name. Now one does.

**Tests.** `a_scan_that_goes_round_the_replicas_of_a_new_cluster_gives_each_member_once`, and
`only_the_leader_begins_again_a_scan_that_comes_from_a_replica_with_another_order`.

**Cost.** Without a common seed, a scan that leaves its replica goes on at the leader, with redirections.
