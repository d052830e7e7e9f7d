//! The failure detector that [repair](edkv_cluster::RepairState) uses.
//!
//! Each node increments a heartbeat counter for itself. Gossip spreads the highest counters, and every node records by
//! its own clock when each counter last rose. Counters are not stored: after a restart, the owner receives the old value
//! by gossip and continues from there. A group has a leader while it is on the [roster](super::rosters) of a live node.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ed_raft::{NodeId, Time};
use edkv_cluster::{Health, Node, NodeHealth, Placement, Settings};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::rosters::Rosters;
use super::silences::Silences;
use super::traffic::Traffic;
use crate::group_table::Marks;
use crate::replica::{Life, Now, Shard};

/// The longest [`timeout`]. Leaves time for a heartbeat to take another route through a thousand nodes.
const MAX_TIMEOUT: Duration = Duration::from_secs(10);
/// How many times in one [`timeout`] the counters go to a neighbour, if gossip runs that often.
const HEARTBEATS_PER_TIMEOUT: u32 = 5;
/// The unit of sizes on the wire, which keeps each size to a few bytes.
pub(super) const SIZE_UNIT: u64 = 1024;

/// This node's record of every node's heartbeats, and of the groups that each serves.
#[derive(Default)]
pub struct Detector {
    state: Mutex<State>,
    pub(super) rosters: Rosters,
    pub(super) traffic: Traffic,
    pub(super) polled: Marks,
    /// The host loads these at its start, and saves them every few seconds.
    pub silences: Silences,
}

/// The sender's latest known heartbeats, by node number.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Heartbeats(Vec<(u32, Heartbeat)>);

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Heartbeat {
    counter: u64,
    /// A node's capacity, in [`SIZE_UNIT`]s.
    size: u64,
    /// Whether a node [is full](super::Host::is_full).
    is_full: bool,
}

#[derive(Default)]
struct State {
    nodes: BTreeMap<u32, Record>,
    watches: BTreeMap<u32, Watch>,
    assessed_at: Time,
    /// When each node was first seen in the placement. Zero for the nodes of the first one that was seen.
    listed_at: BTreeMap<u32, Time>,
}

impl State {
    fn note_listed(&mut self, placement: &Placement, now: Time) {
        let time = if self.listed_at.is_empty() { Time::ZERO } else { now };
        self.listed_at.retain(|&number, _| placement.node(number).is_some());
        placement.nodes.iter().for_each(|node| _ = self.listed_at.entry(node.number).or_insert(time));
    }
}

/// The times from which a node's silence is measured.
#[derive(Clone, Copy)]
struct Watch {
    /// The revision of the node's entry in the placement.
    revision: u64,
    /// When watching began. The node does not count as silent for one [`timeout`] after this.
    began: Time,
    /// Silence before this time does not count towards `repair_after`.
    counts_from: Time,
}

#[derive(Clone, Copy, Default)]
struct Record {
    latest: Heartbeat,
    /// When the counter last rose. The first value received may be of any age, so it does not count as a rise.
    rose_at: Option<Time>,
    /// Since when the counter has risen without a timeout, and `is_full` has stayed the same.
    steady_since: Time,
    /// The largest size since then.
    peak: u64,
}

/// The interval between sending [`Heartbeats`] to a neighbour.
pub(super) fn interval(settings: &Settings) -> Duration {
    timeout(settings) / HEARTBEATS_PER_TIMEOUT
}

/// A node is silent when its counter has not risen for this long. The timeout is well below `repair_after`, so that an
/// outage is recognised before any of its nodes is due for repair.
pub(super) fn timeout(settings: &Settings) -> Duration {
    settings.repair_after.map_or(MAX_TIMEOUT, |after| MAX_TIMEOUT.min(after / 2))
}

impl Record {
    fn is_live(&self, now: Time, timeout: Duration) -> bool {
        self.rose_at.is_some_and(|rose_at| now <= rose_at + timeout)
    }

    fn hear(&mut self, heartbeat: Heartbeat, now: Time, timeout: Duration) {
        if heartbeat.counter > self.latest.counter {
            let is_steady = self.is_live(now, timeout) && heartbeat.is_full == self.latest.is_full;
            let (steady_since, peak) = if is_steady { (self.steady_since, self.peak) } else { (now, 0) };
            *self = Self { latest: heartbeat, rose_at: Some(now), steady_since, peak: peak.max(heartbeat.size) };
        }
    }

    fn raise(&mut self, units: u64, is_full: bool, now: Time, timeout: Duration) {
        self.hear(Heartbeat { counter: self.latest.counter.saturating_add(1), size: units, is_full }, now, timeout);
    }

    fn bytes(&self) -> u64 {
        self.latest.size.saturating_mul(SIZE_UNIT)
    }
}

impl Detector {
    /// Records what a poll has left of `shard`. Nothing else that is periodic looks at a shard that has not been polled.
    pub fn note_poll(&self, shard: &Shard, now: Now) {
        let (group, replica) = (shard.number(), shard.replica());
        // A replica that rests has the leader and the history that it had when it was last marked.
        if !shard.is_resting() || shard.life() != Life::Active || group == edkv_wire::META_GROUP {
            self.polled.mark(group);
        }
        if !shard.is_serving(now) {
            return self.rosters.note_not_serving(group, now.time);
        }
        // A leader that has its lease but commits nothing counts as serving only up to its oldest speculative write.
        let waited = replica.tail(now.time).unwrap_or_default().age;
        let until = if replica.status().is_asleep() {
            Time::NEVER
        } else {
            Time::ZERO + (now.time - Time::ZERO).saturating_sub(waited)
        };
        self.rosters.note_serving(group, until, shard.store().memory() as u64);
    }

    /// Records that this node has served about this many more `commands` on `shard`.
    pub fn note_traffic(&self, shard: u32, commands: u64) {
        self.traffic.note(shard, commands);
    }

    /// The groups that have lately served on this node, or on another that `is_there`.
    pub fn served(&self, placement: &Placement, now: Now, is_there: impl Fn(u32) -> bool) -> BTreeSet<u32> {
        self.rosters.review(placement, now);
        self.rosters.served(is_there).into_keys().collect()
    }

    /// Increments the counter of this node, `me`, and returns the heartbeats to gossip.
    pub(super) fn heartbeats(
        &self,
        placement: &Placement,
        now: Time,
        me: NodeId,
        capacity: u64,
        is_full: bool,
    ) -> Heartbeats {
        let mut state = self.state.lock();
        state.note_listed(placement, now);
        state.nodes.retain(|&number, _| placement.node(number).is_some());
        state.nodes.entry(me.0).or_default().raise(capacity / SIZE_UNIT, is_full, now, timeout(&placement.settings));
        Heartbeats(state.nodes.iter().map(|(&number, it)| (number, it.latest)).collect())
    }

    /// Merges a neighbour's heartbeats.
    pub(super) fn merge(&self, placement: &Placement, now: Time, heard: Heartbeats) {
        let (mut state, timeout) = (self.state.lock(), timeout(&placement.settings));
        for (number, latest) in heard.0.into_iter().filter(|&(number, _)| placement.node(number).is_some()) {
            state.nodes.entry(number).or_insert(Record { latest, ..Record::default() }).hear(latest, now, timeout);
        }
    }

    /// When the counter of `node` last rose, unless the node is silent.
    pub fn heard_at(&self, placement: &Placement, now: Time, node: NodeId) -> Option<Time> {
        self.state.lock().nodes.get(&node.0).filter(|record| record.is_live(now, timeout(&placement.settings)))?.rose_at
    }

    /// Since when `node` has been silent, if it is. A pause of this node does not count.
    pub(super) fn silent_since(&self, placement: &Placement, now: Time, node: NodeId) -> Option<Time> {
        let is_current = now <= self.state.lock().assessed_at + timeout(&placement.settings);
        self.silences.since(node).filter(|_| is_current)
    }

    /// The nodes that are silent, for a node that has been listening `since` then. That includes this node, if it has
    /// nobody to gossip to. A new node can lead shards before its heartbeats arrive, so it has a whole timeout too.
    pub fn silent_nodes(&self, placement: &Placement, since: Time, now: Time) -> BTreeSet<u32> {
        let (mut state, timeout) = (self.state.lock(), timeout(&placement.settings));
        state.note_listed(placement, now);
        let rose_at = |node| state.nodes.get(node).and_then(|record| record.rose_at);
        let heard_at = |node| rose_at(node).unwrap_or_else(|| since.max(state.listed_at[node]));
        placement.nodes.iter().map(|node| &node.number).filter(|node| now > heard_at(node) + timeout).copied().collect()
    }

    /// Returns the health of every node and group. Call this regularly.
    pub fn assess(&self, placement: &Placement, now: Time) -> Health {
        let (health, mut sizes) = (self.assess_nodes(placement, now), self.rosters.sizes());
        let served = self.rosters.served(|node| matches!(health.nodes.get(&node), Some(NodeHealth::Up { .. })));
        sizes.extend(&served);
        sizes.values_mut().for_each(|size| *size = size.saturating_mul(SIZE_UNIT));
        Health { led: served.into_keys().collect(), sizes, ..health }
    }

    /// Returns the health of every node. Silence counts only while this is called regularly, because a paused node
    /// receives no heartbeats. The count restarts after an outage, whose nodes return one by one, and after an admin
    /// operation on the node.
    pub(super) fn assess_nodes(&self, placement: &Placement, now: Time) -> Health {
        let (mut state, timeout) = (self.state.lock(), timeout(&placement.settings));
        let State { nodes, watches, assessed_at, .. } = &mut *state;
        let was_paused = now > *assessed_at + timeout;
        let listened = if was_paused { Duration::ZERO } else { now - *assessed_at };
        self.silences.review(placement, now, listened, |node| nodes.get(&node).map(|it| it.latest.counter));
        *assessed_at = now.max(*assessed_at);
        watches.retain(|&number, _| !was_paused && placement.node(number).is_some());

        let mut full_for = BTreeMap::new();
        let judge = |&Node { number, revision, .. }: &Node| {
            let watch = watches.entry(number).or_insert(Watch { revision, began: now, counts_from: now });
            if watch.revision != revision {
                (watch.revision, watch.counts_from) = (revision, now);
            }
            let record = nodes.get(&number).copied().unwrap_or_default();
            let rose_at = record.rose_at.unwrap_or(watch.began);
            if record.is_live(now, timeout) {
                // The first heartbeat may have had no delay, and the last a delay of up to one timeout.
                let steady_for = (rose_at - record.steady_since).saturating_sub(timeout);
                if record.latest.is_full {
                    full_for.insert(number, steady_for.min(now - watch.counts_from));
                }
                let steady_for = if record.latest.is_full { Duration::ZERO } else { steady_for };
                return Some((number, NodeHealth::Up { steady_for, capacity: record.bytes() }));
            }
            (now > watch.began + timeout).then(|| (number, NodeHealth::Silent(now - rose_at.max(watch.counts_from))))
        };
        let health = Health {
            nodes: placement.nodes.iter().filter_map(judge).collect(),
            last_capacities: nodes.iter().map(|(&node, record)| (node, record.bytes())).collect(),
            peak_capacities: nodes.iter().map(|(&node, it)| (node, it.peak.saturating_mul(SIZE_UNIT))).collect(),
            full_for,
            ..Health::default()
        };
        let outages = placement.outages(&health);
        for node in placement.nodes.iter().filter(|node| outages.contains(node.zone.as_str())) {
            if !mutant::on("count-silence-through-an-outage") {
                watches.entry(node.number).and_modify(|watch| watch.counts_from = now);
            }
        }
        health
    }
}

#[cfg(test)]
mod tests {
    use edkv_cluster::{AdminOp, ClusterFile};

    use super::*;

    #[test]
    fn a_drain_gives_nothing_to_a_full_node_that_is_silent_or_has_only_just_been_heard_of() {
        let node = |id| format!("[[node]]\nid='{id}'\nzone='a'\nclient='{id}:1'\npeer='{id}:2'\n");
        let file = format!("name='t'\nshards=2\nreplicas=1\n{}{}", node("a0"), node("a1"));
        let placement = Placement::initial(&file.parse::<ClusterFile>().unwrap());
        let drained = placement.apply(&AdminOp::Drain("a0".into())).unwrap().unwrap();
        let (full, sender, hearer) = (NodeId(1), Detector::default(), Detector::default());
        (0..2).for_each(|shard| sender.rosters.note_serving(shard, Time::ZERO, SIZE_UNIT));
        sender.rosters.review(&drained, Now { time: Time::ZERO, unix_ms: 0 });
        hearer.rosters.merge(&drained, NodeId(0), sender.rosters.since(&drained, full, &mut BTreeMap::new()));
        hearer.merge(&drained, Time::ZERO, sender.heartbeats(&drained, Time::ZERO, full, SIZE_UNIT, false));
        for second in 0..30 {
            let health = hearer.assess(&drained, Time::ZERO + Duration::from_secs(second));
            assert_eq!(drained.outcome_within(&health).shards_on(full.0).count(), 1, "after {second} s");
        }
    }

    /// go-redis fails a call whose master is listed as failed.
    #[test]
    fn a_node_that_has_just_been_added_is_silent_only_after_a_timeout() {
        let placement = |ids: &[&str]| {
            let nodes = ids.iter().map(|id| format!("[[node]]\nid='{id}'\nzone='a'\nclient='{id}:1'\npeer='{id}:2'\n"));
            let file = format!("name='t'\nshards=3\nreplicas=1\n{}", String::from_iter(nodes));
            Placement::initial(&file.parse::<ClusterFile>().unwrap())
        };
        let (before, after, detector) = (placement(&["a0", "a1"]), placement(&["a0", "a1", "a2"]), Detector::default());
        let silent_at = |placement, seconds| {
            let now = Time::ZERO + Duration::from_secs(seconds);
            detector.heartbeats(placement, now, NodeId(0), 0, false);
            Vec::from_iter(detector.silent_nodes(placement, Time::ZERO, now))
        };
        assert_eq!(silent_at(&before, 100), [1]);
        assert_eq!(silent_at(&after, 102), [1]);
        assert_eq!(silent_at(&after, 113), [1, 2]);
    }

    #[test]
    fn the_delay_of_gossip_does_not_count_as_time_up() {
        let file = "name='t'\nshards=1\nreplicas=1\n[[node]]\nid='a'\nzone='a'\nclient='a:1'\npeer='a:2'";
        let mut placement = Placement::initial(&file.parse::<ClusterFile>().unwrap());
        placement.settings.repair_after = Some(Duration::from_secs(2));
        let (node, sender, hearer) = (placement.nodes[0].number, Detector::default(), Detector::default());
        let at = |millis| Time::default() + Duration::from_millis(millis);
        let mut steady_for = Duration::ZERO;
        // The first heartbeats have no delay, and the rest take a longer route.
        for sent in (0..=4000).step_by(200) {
            let heard = at(if sent < 400 { sent } else { sent + 700 });
            hearer.merge(&placement, heard, sender.heartbeats(&placement, at(sent), NodeId(node), 0, false));
            if let Some(&NodeHealth::Up { steady_for: latest, .. }) = hearer.assess(&placement, heard).nodes.get(&node)
            {
                steady_for = latest;
            }
            assert!(steady_for <= Duration::from_millis(sent), "steady for {steady_for:?} after {sent} ms up");
        }
        assert!(steady_for >= Duration::from_secs(3), "{steady_for:?}");
    }
}
