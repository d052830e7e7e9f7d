//! Repair: draining a node that has long been silent, and giving it work again when it returns.
//!
//! Repair only changes a node's [`NodeState`], and limits the moves that the [planner](crate::plan) may begin. A move is safe
//! whether its nodes are dead or alive, so a wrong [`Health`] costs copying and never data.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::{Node, NodeState, Placement, ShardPlacement};

/// More than one in so many of a zone's nodes, and more than one node, is an outage.
const OUTAGE_ONE_IN: usize = 3;
/// Repair fills no node beyond this percentage of its capacity.
const MAX_FILL_PERCENT: u64 = 80;
/// A node that returns waits `repair_after`, doubled for each earlier repair, at most so many times.
const MAX_DOUBLINGS: u32 = 5;

/// What a failure detector believes. By default that is nothing.
#[derive(Clone, Debug, Default)]
pub struct Health {
    /// By number. A node that the detector has only just begun to listen for is left out.
    pub nodes: BTreeMap<u32, NodeHealth>,
    /// The groups that have lately had a leader.
    pub led: BTreeSet<u32>,
    /// The bytes of each group's keys, as last reported.
    pub sizes: BTreeMap<u32, u64>,
}

/// What is believed of one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NodeHealth {
    /// It has lately been heard.
    Up {
        /// For how long it has been heard without a break, less the time that a heartbeat may spend on its way.
        steady_for: Duration,
        /// The bytes of keys that its memory and its disk can hold in all.
        capacity: u64,
    },
    /// It has not been heard, for at least this long outside any outage.
    Silent(Duration),
}

/// What repair is doing about one node, or why it waits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RepairState {
    /// `repair_after` is off.
    Off,
    /// Too much of the node's zone is silent.
    Outage,
    /// No other node of the zone is active and heard.
    NoOtherNode,
    /// The node will be drained after so much more silence.
    Due(Duration),
    /// Replicas are being rebuilt.
    Rebuilding,
    /// The pace is zero.
    Paused,
    /// None of the groups that are left has a leader.
    NoLeader,
    /// No node of the zone has room for any of those that have one.
    NoRoom,
    /// The node holds nothing.
    Done,
    /// The node is heard again, and will be given work after so much longer.
    Returned(Duration),
}

impl Health {
    fn is_silent(&self, node: &Node) -> bool {
        matches!(self.nodes.get(&node.number), Some(NodeHealth::Silent(_)))
    }

    fn is_up(&self, node: &Node) -> bool {
        matches!(self.nodes.get(&node.number), Some(NodeHealth::Up { .. }))
    }

    /// Whether `node` is up and can hold all of `groups`. A node's free space would be out of date after each move, so
    /// this compares its whole capacity with all that is placed on it.
    pub(crate) fn can_hold(&self, node: &Node, groups: impl Iterator<Item = u32>) -> bool {
        let Some(&NodeHealth::Up { capacity, .. }) = self.nodes.get(&node.number) else { return false };
        let bytes = groups.filter_map(|group| self.sizes.get(&group)).fold(0, |sum, &size| size.saturating_add(sum));
        bytes < capacity / 100 * MAX_FILL_PERCENT
    }
}

impl Placement {
    /// Like [`Self::advance`], but it also drains dead nodes and reinstates those that have returned.
    pub fn advance_repairing(
        &self,
        health: &Health,
        is_move_done: impl Fn(u32, &ShardPlacement) -> bool,
    ) -> Option<Self> {
        let (mut draft, mut to_drain) = (self.clone(), BTreeSet::new());
        for (node, state) in self.repair_states(health) {
            let drafted = draft.node_mut(&node.id).expect("the draft is a copy");
            match state {
                RepairState::Due(Duration::ZERO) => {
                    (drafted.state, drafted.repairs) = (NodeState::Dead, node.repairs.saturating_add(1));
                }
                RepairState::Returned(Duration::ZERO) => drafted.state = NodeState::Active,
                RepairState::Rebuilding => _ = to_drain.insert(node.number),
                _ => {}
            }
        }
        for node in draft.nodes.iter_mut().filter(|node| self.has_long_been_steady(node, health)) {
            node.repairs = 0;
        }
        self.succeeded_by(draft.planned(is_move_done, Some(&Repairs { health, to_drain })))
    }

    /// Whether [`Self::advance_repairing`] may do more than [`Self::advance`]. This is far cheaper.
    pub fn may_need_repair(&self, health: &Health) -> bool {
        self.nodes.iter().any(|node| node.repairs > 0 || health.is_silent(node))
    }

    /// The nodes that are silent or were drained for their silence. A node that an operator drains is left out.
    pub fn repair_states(&self, health: &Health) -> Vec<(&Node, RepairState)> {
        let outages = self.outages(health);
        let is_concerned = |node: &&Node| node.state == NodeState::Dead || (node.is_active() && health.is_silent(node));
        let state = |node| Some((node, self.repair_state(node, health, &outages)?));
        self.nodes.iter().filter(is_concerned).filter_map(state).collect()
    }

    /// The zones of which so much is silent that the cause is unlikely to be the machines. If most of the cluster is
    /// silent, the cause may be the listener, so that is every zone.
    pub fn outages(&self, health: &Health) -> BTreeSet<&str> {
        let mut zones = BTreeMap::<&str, (usize, usize)>::new();
        for node in self.nodes.iter().filter(|node| matches!(node.state, NodeState::Active | NodeState::Dead)) {
            let (silent, all) = zones.entry(&node.zone).or_default();
            (*silent, *all) = (*silent + usize::from(health.is_silent(node)), *all + 1);
        }
        let is_general = 2 * zones.values().map(|zone| zone.0).sum::<usize>() > zones.values().map(|zone| zone.1).sum();
        zones.retain(|_, &mut (silent, all)| is_general || silent > (all / OUTAGE_ONE_IN).max(1));
        zones.into_keys().collect()
    }

    fn repair_state(&self, node: &Node, health: &Health, outages: &BTreeSet<&str>) -> Option<RepairState> {
        let others = || self.nodes.iter().filter(|it| it.zone == node.zone && it.is_active() && health.is_up(it));
        let held =
            || self.groups().filter(|(_, placed)| placed.replicas.contains(&node.number)).map(|(group, _)| group);
        let led = || held().filter(|group| health.led.contains(group));
        let has_room = |group| others().any(|to| health.can_hold(to, self.shards_on(to.number).chain([group])));
        let is_moving = || self.groups().any(|(_, placed)| placed.leaving.contains(&node.number));
        Some(match (*health.nodes.get(&node.number)?, self.settings.repair_after) {
            (NodeHealth::Up { steady_for, .. }, _) => {
                RepairState::Returned(self.probation(node.repairs).saturating_sub(steady_for))
            }
            _ if node.state == NodeState::Dead && self.groups_on(node.number).next().is_none() => RepairState::Done,
            (_, None) => RepairState::Off,
            _ if outages.contains(node.zone.as_str()) => RepairState::Outage,
            _ if others().next().is_none() => RepairState::NoOtherNode,
            (NodeHealth::Silent(silence), Some(after)) if node.is_active() => {
                RepairState::Due(after.saturating_sub(silence))
            }
            _ if self.pace == 0 => RepairState::Paused,
            _ if is_moving() => RepairState::Rebuilding,
            _ if led().next().is_none() => RepairState::NoLeader,
            _ if !led().any(has_room) => RepairState::NoRoom,
            _ => RepairState::Rebuilding,
        })
    }

    /// How long a node that has been drained so many times must be heard before it is given work.
    fn probation(&self, repairs: u32) -> Duration {
        let doublings = repairs.saturating_sub(1).min(MAX_DOUBLINGS);
        self.settings.repair_after.unwrap_or_default().saturating_mul(1 << doublings)
    }

    /// Whether its earlier repairs no longer count against a node.
    fn has_long_been_steady(&self, node: &Node, health: &Health) -> bool {
        let long = self.probation(u32::MAX).saturating_mul(2);
        node.is_active()
            && matches!(health.nodes.get(&node.number), Some(NodeHealth::Up { steady_for, .. }) if *steady_for > long)
    }
}

/// What repair asks of the planner.
pub(crate) struct Repairs<'a> {
    pub(crate) health: &'a Health,
    /// The dead nodes whose replicas may begin to move.
    pub(crate) to_drain: BTreeSet<u32>,
}
