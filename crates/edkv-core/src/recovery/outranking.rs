//! Keeping the placement's version above every version in the shards' logs.
//!
//! A shard logs the placement's version with its rule for durable keys, its feed's settings and its splits, and takes a higher
//! one for a later one. Two refoundings of one cluster count from the same number, so a shard that has run in another cluster
//! may hold versions that this one has yet to reach. The shard would then ignore this cluster's orders. So its node has the
//! meta group [skip those versions](AdminOp::SkipPast).

use edkv_cluster::AdminOp;
use edkv_wire::Version;

use crate::rebalance::Host;
use crate::replica::Shard;

/// What to ask of the meta group, if a replica of `host` has logged a version above that of the node's placement. The node
/// may only be behind, and the operation then changes nothing.
pub fn versions_to_skip(host: &impl Host) -> Option<AdminOp> {
    let placement = host.placement();
    if !placement.was_recovered() || placement.cluster_version < Version::FOURTH {
        return None;
    }
    let logged = placement.shards_on(host.id().0).filter_map(|shard| host.with_shard(shard, highest_version));
    logged.max().filter(|&version| version > placement.version).map(AdminOp::SkipPast)
}

fn highest_version(shard: &mut Shard) -> u64 {
    let store = shard.store();
    // A rule's version is one more than its placement's.
    let rule = store.durable_rule().version.saturating_sub(1);
    rule.max(store.feed().setting().version).max(store.feed().keys().version).max(store.splits().last_order())
}
