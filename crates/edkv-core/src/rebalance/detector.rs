//! The failure detector, on which [repair](edkv_cluster::RepairState) rests.
//!
//! Each node keeps raising a counter of its own, and each leader one for its group. Gossip spreads the highest counters,
//! and every node notes by its own clock when each last rose. A counter lives only in memory: its owner hears the old
//! value back from gossip after a restart or an election, and goes on from there.

use std::collections::BTreeMap;
use std::time::Duration;

use ed_raft::{NodeId, Time};
use edkv_cluster::{Health, Node, NodeHealth, Placement, Settings};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// The longest [`timeout`]. It leaves time for a heartbeat to take another way through a thousand nodes.
const MAX_TIMEOUT: Duration = Duration::from_secs(10);
/// How many times in a [`timeout`] a neighbour is sent the counters, if gossip goes that often.
const HEARTBEATS_PER_TIMEOUT: u32 = 5;
/// Sizes travel in this unit, which keeps them to a few bytes.
const SIZE_UNIT: u64 = 1024;

/// What one node has heard of every node and group.
#[derive(Default)]
pub struct Detector(Mutex<State>);

/// The latest heartbeats that the sender knows, of nodes and of groups, by number.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Heartbeats {
    nodes: Vec<(u32, Heartbeat)>,
    groups: Vec<(u32, Heartbeat)>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Heartbeat {
    counter: u64,
    /// A node's capacity, or a group's keys, in [`SIZE_UNIT`]s.
    size: u64,
}

#[derive(Default)]
struct State {
    nodes: BTreeMap<u32, Record>,
    groups: BTreeMap<u32, Record>,
    watches: BTreeMap<u32, Watch>,
    assessed_at: Time,
}

/// Since when a node's silence means something.
#[derive(Clone, Copy)]
struct Watch {
    /// Of the node's entry in the placement.
    revision: u64,
    /// For a [`timeout`] after this, a node that has not been heard is not yet silent.
    began: Time,
    /// No earlier silence counts towards `repair_after`.
    counts_from: Time,
}

#[derive(Clone, Copy, Default)]
struct Record {
    latest: Heartbeat,
    /// When the counter last rose. The first value heard may be of any age, so that is no rise.
    rose_at: Option<Time>,
    /// Since when it has kept rising.
    steady_since: Time,
}

/// How often a neighbour should be sent the [`Heartbeats`].
pub(super) fn interval(settings: &Settings) -> Duration {
    timeout(settings) / HEARTBEATS_PER_TIMEOUT
}

/// A counter that has not risen for this long is silent. That is well before `repair_after`, so that all the nodes of an
/// outage are silent before the first is due.
fn timeout(settings: &Settings) -> Duration {
    settings.repair_after.map_or(MAX_TIMEOUT, |after| MAX_TIMEOUT.min(after / 2))
}

impl Record {
    fn is_live(&self, now: Time, timeout: Duration) -> bool {
        self.rose_at.is_some_and(|rose_at| now <= rose_at + timeout)
    }

    fn hear(&mut self, heartbeat: Heartbeat, now: Time, timeout: Duration) {
        if heartbeat.counter > self.latest.counter {
            let steady_since = if self.is_live(now, timeout) { self.steady_since } else { now };
            *self = Self { latest: heartbeat, rose_at: Some(now), steady_since };
        }
    }

    fn raise(&mut self, units: u64, now: Time, timeout: Duration) {
        self.hear(Heartbeat { counter: self.latest.counter.saturating_add(1), size: units }, now, timeout);
    }

    fn bytes(&self) -> u64 {
        self.latest.size.saturating_mul(SIZE_UNIT)
    }
}

impl Detector {
    /// Notes that this node leads `group`, whose keys take so many `bytes`.
    pub(super) fn note_leading(&self, placement: &Placement, now: Time, group: u32, bytes: u64) {
        let mut state = self.0.lock();
        state.groups.entry(group).or_default().raise(bytes.div_ceil(SIZE_UNIT), now, timeout(&placement.settings));
    }

    /// Raises the counter of this node, `me`, and returns what to tell a neighbour.
    pub(super) fn heartbeats(&self, placement: &Placement, now: Time, me: NodeId, capacity: u64) -> Heartbeats {
        let mut state = self.0.lock();
        state.nodes.retain(|&number, _| placement.node(number).is_some());
        state.nodes.entry(me.0).or_default().raise(capacity / SIZE_UNIT, now, timeout(&placement.settings));
        let list = |records: &BTreeMap<u32, Record>| records.iter().map(|(&number, it)| (number, it.latest)).collect();
        Heartbeats { nodes: list(&state.nodes), groups: list(&state.groups) }
    }

    /// Takes in what a neighbour has told.
    pub(super) fn merge(&self, placement: &Placement, now: Time, heard: Heartbeats) {
        let (mut state, timeout) = (self.0.lock(), timeout(&placement.settings));
        let hear = |records: &mut BTreeMap<u32, Record>, (number, latest)| {
            records.entry(number).or_insert(Record { latest, ..Record::default() }).hear(latest, now, timeout);
        };
        let nodes = heard.nodes.into_iter().filter(|&(number, _)| placement.node(number).is_some());
        nodes.for_each(|heartbeat| hear(&mut state.nodes, heartbeat));
        let groups = heard.groups.into_iter().filter(|&(group, _)| group <= placement.meta_group_number());
        groups.for_each(|heartbeat| hear(&mut state.groups, heartbeat));
    }

    /// What this node believes. Silence counts only while this is called regularly, since a node that was paused has
    /// heard nobody. It counts afresh after an outage, whose nodes return one by one, and after an order about the node.
    pub fn assess(&self, placement: &Placement, now: Time) -> Health {
        let (mut state, timeout) = (self.0.lock(), timeout(&placement.settings));
        let State { nodes, groups, watches, assessed_at } = &mut *state;
        let was_paused = now > *assessed_at + timeout;
        *assessed_at = now.max(*assessed_at);
        watches.retain(|&number, _| !was_paused && placement.node(number).is_some());

        let judge = |&Node { number, revision, .. }: &Node| {
            let watch = watches.entry(number).or_insert(Watch { revision, began: now, counts_from: now });
            if watch.revision != revision {
                (watch.revision, watch.counts_from) = (revision, now);
            }
            let record = nodes.get(&number).copied().unwrap_or_default();
            let rose_at = record.rose_at.unwrap_or(watch.began);
            if record.is_live(now, timeout) {
                // The first heartbeat may have come at once, and the last after as much as a timeout on its way.
                let steady_for = (rose_at - record.steady_since).saturating_sub(timeout);
                return Some((number, NodeHealth::Up { steady_for, capacity: record.bytes() }));
            }
            (now > watch.began + timeout).then(|| (number, NodeHealth::Silent(now - rose_at.max(watch.counts_from))))
        };
        let health = Health {
            nodes: placement.nodes.iter().filter_map(judge).collect(),
            led: groups.iter().filter(|(_, record)| record.is_live(now, timeout)).map(|(&group, _)| group).collect(),
            sizes: groups.iter().map(|(&group, record)| (group, record.bytes())).collect(),
        };
        let outages = placement.outages(&health);
        for node in placement.nodes.iter().filter(|node| outages.contains(node.zone.as_str())) {
            watches.entry(node.number).and_modify(|watch| watch.counts_from = now);
        }
        health
    }
}

#[cfg(test)]
mod tests {
    use edkv_cluster::ClusterFile;

    use super::*;

    #[test]
    fn the_delay_of_gossip_does_not_count_as_time_up() {
        let file = "name='t'\nshards=1\nreplicas=1\n[[node]]\nid='a'\nzone='a'\nclient='a:1'\npeer='a:2'";
        let mut placement = Placement::initial(&file.parse::<ClusterFile>().unwrap());
        placement.settings.repair_after = Some(Duration::from_secs(2));
        let (node, sender, hearer) = (placement.nodes[0].number, Detector::default(), Detector::default());
        let at = |millis| Time::default() + Duration::from_millis(millis);
        let mut steady_for = Duration::ZERO;
        // The first heartbeats come at once, and the rest by a longer way.
        for sent in (0..=4000).step_by(200) {
            let heard = at(if sent < 400 { sent } else { sent + 700 });
            hearer.merge(&placement, heard, sender.heartbeats(&placement, at(sent), NodeId(node), 0));
            if let Some(&NodeHealth::Up { steady_for: latest, .. }) = hearer.assess(&placement, heard).nodes.get(&node)
            {
                steady_for = latest;
            }
            assert!(steady_for <= Duration::from_millis(sent), "steady for {steady_for:?} after {sent} ms up");
        }
        assert!(steady_for >= Duration::from_secs(3), "{steady_for:?}");
    }
}
