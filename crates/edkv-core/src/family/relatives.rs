//! Which shards' cuts a node must know, so that its receipts need not wait for them.

use std::collections::{BTreeMap, BTreeSet};

use edkv_cluster::{ClusterId, Placement};

use super::Family;
use crate::rebalance::Host;

/// The members of each family of which the node has a replica, since it may lead that at any moment.
#[derive(Default)]
pub(super) struct Relatives {
    kin_by_shard: BTreeMap<u32, Family>,
    placement_seen: Option<(ClusterId, u64)>,
    /// The version of the table of leaders that has been looked at.
    leaders_seen: u64,
}

impl Relatives {
    /// The members that may have a new number of cuts since the last call. Only a new leader brings a new cut.
    pub(super) fn take_news(&mut self, host: &impl Host) -> BTreeMap<u32, Family> {
        let (placement, mut news) = (host.placement(), BTreeSet::new());
        let version = Some((placement.cluster_id, placement.version));
        if std::mem::replace(&mut self.placement_seen, version) != version {
            let before = std::mem::replace(&mut self.kin_by_shard, members_held_by(&placement, host.id().0));
            // A shard with no known leader will be news once it has one.
            let is_new = |shard: &u32| !before.contains_key(shard) && host.leaders().of(*shard).is_some();
            news.extend(self.kin_by_shard.keys().copied().filter(is_new));
        }
        if !self.kin_by_shard.is_empty() {
            news.extend(host.leaders().since(&mut self.leaders_seen).iter().map(|it| it.shard));
        }
        news.into_iter().filter_map(|shard| Some((shard, *self.kin_by_shard.get(&shard)?))).collect()
    }

    pub(super) fn has(&self, shard: u32) -> bool {
        self.kin_by_shard.contains_key(&shard)
    }
}

fn members_held_by(placement: &Placement, node: u32) -> BTreeMap<u32, Family> {
    let founder_of = |shard| placement.lineage(shard).skip(1).last().map(|it| [(shard, it), (it, it)]);
    let founders = BTreeMap::from_iter(placement.slots.shards().filter_map(founder_of).flatten());
    let is_held = |&(&shard, _): &(&u32, &u32)| placement.group(shard).is_held_by(node);
    let held = BTreeSet::from_iter(founders.iter().filter(is_held).map(|(_, &founder)| founder));
    founders.into_iter().filter(|(_, it)| held.contains(it)).map(|(shard, it)| (shard, Family::Kin(it))).collect()
}
