//! Each group's home node: the preferred leader.
//!
//! The home node holds the group's replica in the home zone. If that whole zone is drained, its groups are assigned
//! round-robin to their other replicas. So a group's substitute depends on how many earlier groups have the same home
//! zone.

use std::collections::BTreeMap;

use crate::{Node, Placement};

/// Finds home nodes. For groups queried in order, it caches the round-robin count, so the total cost is linear.
pub struct Homes<'a> {
    placement: &'a Placement,
    counts: BTreeMap<&'a str, Count>,
}

/// `at_home` of the first `among` shards have their home in one zone.
#[derive(Default)]
struct Count {
    among: usize,
    at_home: usize,
}

impl<'a> Homes<'a> {
    pub(crate) fn of(placement: &'a Placement) -> Self {
        Self { placement, counts: BTreeMap::new() }
    }

    /// The preferred leader of `group`.
    pub fn node_of(&mut self, group: u32) -> &'a Node {
        let (placement, zone) = (self.placement, &self.placement.group(group).home_zone);
        let is_home = |node: &&Node| node.zone == *zone && (node.is_active() || placement.has_active_node(zone));
        let best = placement.replicas(group).find(is_home).or_else(|| self.stand_in(group, zone));
        best.or_else(|| placement.replicas(group).next()).expect("a group has a replica")
    }

    fn stand_in(&mut self, group: u32, zone: &'a str) -> Option<&'a Node> {
        let active: Vec<_> = self.placement.replicas(group).filter(|node| node.is_active()).collect();
        Some(active[self.at_home_before(group as usize, zone).checked_rem(active.len())?])
    }

    fn at_home_before(&mut self, group: usize, zone: &'a str) -> usize {
        let count = self.counts.entry(zone).or_default();
        if group < count.among {
            *count = Count::default();
        }
        let uncounted = self.placement.shards.iter().take(group).skip(count.among);
        count.at_home += uncounted.filter(|shard| shard.home_zone == zone).count();
        count.among = group;
        count.at_home
    }
}
