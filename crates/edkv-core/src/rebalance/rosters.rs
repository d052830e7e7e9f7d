//! Which groups each node serves. Gossip carries a node's *roster* only when that has changed, and otherwise says only
//! that the node is there. So a cluster in which nothing happens gossips about its nodes, and not about its shards.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use ed_raft::{NodeId, Time};
use edkv_cluster::Placement;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::detector::{self, SIZE_UNIT};
use crate::GroupTable;
use crate::group_table::Marks;
use crate::replica::Now;

/// A group stays on a roster for this long after it last served there, which outlasts an ordinary failover.
const LISTED_FOR: Duration = Duration::from_millis(1750);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Roster {
    /// Not stored. It starts from the wall clock, and rises further if gossip brings a higher one of an earlier process.
    version: u64,
    /// Each group, with the size of its keys in [`SIZE_UNIT`]s.
    groups: Vec<(u32, u64)>,
}

/// The version of each node's roster that one connection has carried.
pub(super) type RosterCursor = BTreeMap<u32, u64>;

#[derive(Default)]
pub(super) struct Rosters {
    /// For each group: when it last served here, or `NEVER` while it sleeps here, or zero. Then its size.
    served: GroupTable<[AtomicU64; 2]>,
    noted: Marks,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    own: Roster,
    /// What `own` will be when it is next published.
    serving: BTreeMap<u32, u64>,
    /// The groups in `serving` that will leave it unless they go on serving.
    awake: BTreeSet<u32>,
    /// When to publish sizes that have changed.
    publish_at: Option<Time>,
    others: BTreeMap<u32, Roster>,
    /// The last size that any roster has had for each group.
    sizes: BTreeMap<u32, u64>,
}

impl Rosters {
    /// Records until when `group` is known to serve here, and the `bytes` of its keys.
    pub(super) fn note_serving(&self, group: u32, until: Time, bytes: u64) {
        let [served, size] = &self.served[group];
        served.store(until.0.max(1), Relaxed);
        size.store(bytes.div_ceil(SIZE_UNIT), Relaxed);
        self.noted.mark(group);
    }

    /// Records that `group` does not serve here `now`.
    pub(super) fn note_not_serving(&self, group: u32, now: Time) {
        let [served, _] = &self.served[group];
        if served.load(Relaxed) > now.0 {
            served.store(now.0, Relaxed);
            self.noted.mark(group);
        }
    }

    /// Brings this node's roster up to date.
    pub(super) fn review(&self, placement: &Placement, now: Now) {
        let State { own, serving, awake, publish_at, sizes, .. } = &mut *self.state.lock();
        // A group must have left the rosters by the time that its dead replicas are due for repair.
        let listed_for = LISTED_FOR.min(detector::timeout(&placement.settings));
        let (longest, mut is_new) = (listed_for + placement.settings.timing.heartbeat_interval(), own.version == 0);
        awake.extend(self.noted.take());
        awake.retain(|&group| {
            let [served, size] = self.served[group].each_ref().map(|it| it.load(Relaxed));
            let is_listed = now.time - Time(served) <= longest;
            let before = if is_listed { serving.insert(group, size) } else { serving.remove(&group) };
            is_new |= before.is_some() != is_listed;
            if is_listed && before != Some(size) {
                sizes.insert(group, size);
                publish_at.get_or_insert(now.time + detector::interval(&placement.settings) / 2);
            }
            is_listed && Time(served) != Time::NEVER
        });
        if is_new || publish_at.is_some_and(|at| now.time >= at) {
            let groups = serving.iter().map(|(&group, &size)| (group, size)).collect();
            (*own, *publish_at) = (Roster { version: now.unix_ms.max(own.version.saturating_add(1)), groups }, None);
        }
    }

    /// The rosters that a connection of node `me` has yet to carry.
    pub(super) fn since(&self, placement: &Placement, me: NodeId, cursor: &mut RosterCursor) -> Vec<(u32, Roster)> {
        let State { own, others, .. } = &mut *self.state.lock();
        others.retain(|&node, _| placement.node(node).is_some());
        let all = others.iter().chain([(&me.0, &*own)]);
        all.filter(|&(&node, it)| cursor.insert(node, it.version) != Some(it.version))
            .map(|(&node, it)| (node, it.clone()))
            .collect()
    }

    /// Merges a neighbour's rosters.
    pub(super) fn merge(&self, placement: &Placement, me: NodeId, heard: Vec<(u32, Roster)>) {
        let State { own, others, sizes, .. } = &mut *self.state.lock();
        for (node, roster) in heard.into_iter().filter(|&(node, _)| placement.node(node).is_some()) {
            if node == me.0 && roster.version > own.version {
                own.version = roster.version.saturating_add(1);
            } else if node != me.0 && others.get(&node).is_none_or(|known| known.version < roster.version) {
                sizes.extend(roster.groups.iter().copied().filter(|&(group, _)| placement.has_group(group)));
                others.insert(node, roster);
            }
        }
    }

    /// The groups that are served by this node, or by another that `is_there`, with their sizes.
    pub(super) fn served(&self, is_there: impl Fn(u32) -> bool) -> BTreeMap<u32, u64> {
        let State { own, others, .. } = &*self.state.lock();
        let rosters = others.iter().filter(|&(&node, _)| is_there(node)).map(|(_, roster)| roster).chain([own]);
        rosters.flat_map(|roster| roster.groups.iter().copied()).collect()
    }

    /// Changes whenever any roster does.
    pub(super) fn digest(&self) -> u64 {
        let State { own, others, .. } = &*self.state.lock();
        others.values().fold(own.version, |sum, roster| sum.wrapping_add(roster.version))
    }

    /// The last known size of each group, served or not.
    pub(super) fn sizes(&self) -> BTreeMap<u32, u64> {
        self.state.lock().sizes.clone()
    }
}

#[cfg(test)]
mod tests {
    use edkv_cluster::ClusterFile;

    use super::*;

    fn placement() -> Placement {
        let node = |id| format!("[[node]]\nid='{id}'\nzone='a'\nclient='{id}:1'\npeer='{id}:2'\n");
        let file = format!("name='t'\nshards=3\nreplicas=1\n{}{}", node("a0"), node("a1"));
        Placement::initial(&file.parse::<ClusterFile>().unwrap())
    }

    fn at(second: u64) -> Now {
        Now { time: Time::ZERO + Duration::from_secs(second), unix_ms: second * 1000 }
    }

    #[test]
    fn a_sleeping_shard_stays_listed_without_a_word_and_a_stalled_one_does_not() {
        let (placement, leader, other, mut cursor) =
            (placement(), Rosters::default(), Rosters::default(), BTreeMap::new());
        let mut gossip = |second| {
            leader.review(&placement, at(second));
            let rosters = leader.since(&placement, NodeId(0), &mut cursor);
            let sent = rosters.len();
            other.merge(&placement, NodeId(1), rosters);
            (sent, Vec::from_iter(other.served(|_| true).into_keys()))
        };
        leader.note_serving(0, Time::NEVER, 0);
        leader.note_serving(1, at(1).time, 0);
        assert_eq!([1, 2, 4, 100].map(&mut gossip), [(1, vec![0, 1]), (0, vec![0, 1]), (1, vec![0]), (0, vec![0])]);
        leader.note_not_serving(0, at(100).time);
        assert_eq!([101, 103].map(&mut gossip), [(0, vec![0]), (1, vec![])]);
    }

    #[test]
    fn a_group_is_unlisted_well_before_a_quick_repair_is_due() {
        let (mut placement, leader) = (placement(), Rosters::default());
        placement.settings.repair_after = Some(Duration::from_millis(1500));
        leader.note_serving(0, at(1).time, 0);
        leader.review(&placement, at(2));
        assert!(leader.served(|_| true).is_empty());
    }

    #[test]
    fn a_node_that_restarts_with_an_earlier_clock_replaces_its_old_roster() {
        let (placement, [old, new, other]) = (placement(), <[Rosters; 3]>::default());
        let tell = |from: &Rosters, id, to: &Rosters| {
            to.merge(&placement, NodeId(1 - id), from.since(&placement, NodeId(id), &mut BTreeMap::new()))
        };
        old.note_serving(0, Time::NEVER, 0);
        old.review(&placement, at(100));
        tell(&old, 0, &other);
        assert_eq!(other.served(|_| true).len(), 1);
        new.review(&placement, at(1));
        tell(&other, 1, &new);
        tell(&new, 0, &other);
        assert!(other.served(|_| true).is_empty());
    }
}
