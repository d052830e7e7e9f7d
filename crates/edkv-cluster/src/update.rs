//! Versions of the placement, and the difference between two.
//!
//! Every node and group is stamped with the version in which it last changed. So one step of a move costs the
//! cluster some tens of bytes a node, and one update serves everybody whose version lies in its range.

use serde::{Deserialize, Serialize};

use crate::{Node, Placement, RemovedNode, Settings, ShardPlacement};

/// No cluster ever gets this far, so there is always room for the next version.
const UNREACHABLE_VERSION: u64 = 1 << 62;

/// A version's lowest bits count changes. The next are random, and the rest are the generation of the meta group's history.
const CHANGE_BITS: u32 = 24;
const RANDOM_BITS: u32 = 12;

/// What brings an earlier version up to date.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Update(Contents);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Contents {
    Changes(Changes),
    /// For a version from before a recovery of the meta group, which may have changes that this one never had.
    Whole(Placement),
}

/// All that changed after version `since`, as it stands at `version`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Changes {
    since: u64,
    version: u64,
    pace: u32,
    settings: Settings,
    nodes: Vec<Node>,
    removed: Vec<RemovedNode>,
    groups: Vec<(u32, ShardPlacement)>,
}

impl Placement {
    /// How many generations fit in a version.
    pub const GENERATIONS: u64 = UNREACHABLE_VERSION >> (CHANGE_BITS + RANDOM_BITS);

    /// The generation of the last recovery of the meta group, or zero.
    pub fn generation(&self) -> u64 {
        Self::generation_of(self.version)
    }

    /// The [generation](Self::generation) of any placement that has this `version`.
    pub fn generation_of(version: u64) -> u64 {
        version >> (CHANGE_BITS + RANDOM_BITS)
    }

    /// The first version after a recovery of the meta group, unless this is later. It outranks whatever a node that was out
    /// of reach has had from the old history. `random` tells apart two recoveries that knew nothing of each other.
    pub fn recovered_in(&self, generation: u64, random: u64) -> Option<Self> {
        let version = ((generation << RANDOM_BITS) | (random % (1 << RANDOM_BITS))) << CHANGE_BITS;
        let mut next = (generation > self.generation()).then(|| Self { version, ..self.clone() })?;
        next.shards.iter_mut().chain([&mut next.meta_group]).for_each(|placed| placed.revision = version);
        Some(next)
    }

    /// `later`, unless that is no news, or impossible, or of another cluster.
    pub fn replaced_by(&self, later: Self) -> Option<Self> {
        let is_ours = later.cluster_id == self.cluster_id && later.shards.len() == self.shards.len();
        (is_ours && later.version > self.version && later.is_valid()).then_some(later)
    }

    /// What a node that has version `since` lacks, if anything.
    pub fn since(&self, since: u64) -> Option<Update> {
        let is_same_history = since >> CHANGE_BITS == self.version >> CHANGE_BITS;
        let contents =
            || if is_same_history { Contents::Changes(self.changes(since)) } else { Contents::Whole(self.clone()) };
        (self.version > since).then(|| Update(contents()))
    }

    fn changes(&self, since: u64) -> Changes {
        let groups = self.groups().filter(|(_, placed)| placed.revision > since);
        Changes {
            since,
            version: self.version,
            pace: self.pace,
            settings: self.settings,
            nodes: self.nodes.iter().filter(|node| node.revision > since).cloned().collect(),
            removed: self.removed.iter().filter(|node| node.revision > since).cloned().collect(),
            groups: groups.map(|(number, placed)| (number, placed.clone())).collect(),
        }
    }

    /// The version that `update` leads to, unless that is no news, or impossible, or it starts from a later one than this.
    pub fn updated(&self, Update(contents): Update) -> Option<Self> {
        let update = match contents {
            Contents::Whole(later) => return self.replaced_by(later),
            Contents::Changes(changes) => changes,
        };
        if !(update.since..update.version).contains(&self.version) {
            return None;
        }
        let mut next = Self { version: update.version, pace: update.pace, settings: update.settings, ..self.clone() };
        for node in update.nodes {
            match next.nodes.binary_search_by_key(&node.number, |node| node.number) {
                Ok(position) => next.nodes[position] = node,
                Err(position) => next.nodes.insert(position, node),
            }
        }
        for gone in update.removed.into_iter().filter(|gone| gone.revision > self.version) {
            next.nodes.retain(|node| node.number != gone.number);
            next.removed.push(gone);
        }
        for (number, placed) in update.groups {
            *next.group_mut(number) = placed;
        }
        next.is_valid().then_some(next)
    }

    /// Whether a planner could have made it. One that none could would be saved, and then stop every start.
    pub fn is_valid(&self) -> bool {
        let is_placed = |placed: &ShardPlacement| {
            !placed.replicas.is_empty() && placed.holders().all(|number| self.node(number).is_some())
        };
        self.version < UNREACHABLE_VERSION
            && self.settings.validate().is_ok()
            && self.groups().all(|(_, placed)| is_placed(placed))
    }

    /// Makes `draft` the next version, unless it is the same as this one.
    pub(crate) fn succeeded_by(&self, mut draft: Self) -> Option<Self> {
        if draft == *self {
            return None;
        }
        let version = self.version + 1;
        for node in draft.nodes.iter_mut().filter(|node| self.node(node.number) != Some(node)) {
            node.revision = version;
        }
        draft.removed[self.removed.len()..].iter_mut().for_each(|gone| gone.revision = version);
        for (number, old) in self.groups() {
            if draft.group(number) != old {
                draft.group_mut(number).revision = version;
            }
        }
        Some(Self { version, ..draft })
    }
}
