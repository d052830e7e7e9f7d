//! Placement versions, and the deltas between them.
//!
//! Every node and group records the version in which it last changed. So one step of a move sends each node only tens
//! of bytes, and one update applies to any version in its range.

use std::collections::BTreeSet;

use edkv_acl::Users;
use edkv_wire::{SlotMap, Version};
use serde::{Deserialize, Serialize};

use crate::recovery::FOUNDING_STEP;
use crate::{AppliedOrder, ClusterId, Node, Placement, RemovedNode, Settings, ShardPlacement, SplitOrder};

/// An upper bound on versions, so that adding one cannot overflow.
const UNREACHABLE_VERSION: u64 = 1 << 62;

/// A delta that brings an earlier version of the placement up to date.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Update(Contents);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Contents {
    Changes(Box<Changes>),
    /// The full placement, for a receiver whose version is from before a refounding, and may have diverged.
    Whole(Box<Placement>),
}

/// Everything that changed after version `since`, with its value at `version`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Changes {
    cluster_id: ClusterId,
    cluster_version: Version,
    ids: Vec<ClusterId>,
    hash_seed: Option<u64>,
    since: u64,
    version: u64,
    pace: u32,
    #[serde(with = "crate::settings::by_name")]
    settings: Settings,
    durable_keys_version: u64,
    /// Present if the users have changed.
    users: Option<Users>,
    nodes: Vec<Node>,
    orders: Vec<AppliedOrder>,
    removed: Vec<RemovedNode>,
    groups: Vec<(u32, ShardPlacement)>,
    /// Present if the slots have changed.
    slots: Option<SlotMap>,
    slots_revision: u64,
    splitting: Option<SplitOrder>,
}

impl Placement {
    /// Returns `later` if it is newer, valid and of this cluster.
    pub fn replaced_by(&self, later: Self) -> Option<Self> {
        let is_ours = later.cluster_id == self.cluster_id && later.shards.len() >= self.shards.len();
        (is_ours && later.version > self.version && later.is_valid()).then_some(later)
    }

    /// The update for a node that has version `since`, unless that node is current.
    pub fn since(&self, since: u64) -> Option<Update> {
        let is_same_history = self.version.saturating_sub(since) < FOUNDING_STEP;
        let contents = || {
            if is_same_history {
                Contents::Changes(self.changes(since).into())
            } else {
                Contents::Whole(self.clone().into())
            }
        };
        (self.version > since).then(|| Update(contents()))
    }

    fn changes(&self, since: u64) -> Changes {
        let groups = self.groups().filter(|(_, placed)| placed.revision > since);
        Changes {
            cluster_id: self.cluster_id,
            cluster_version: self.cluster_version,
            ids: self.ids.clone(),
            hash_seed: self.hash_seed,
            since,
            version: self.version,
            pace: self.pace,
            settings: self.settings.clone(),
            durable_keys_version: self.durable_keys_version,
            users: (self.users.version > since + 1).then(|| self.users.clone()),
            nodes: self.nodes.iter().filter(|node| node.revision > since).cloned().collect(),
            orders: self.orders.iter().filter(|order| order.revision > since).copied().collect(),
            removed: self.removed.iter().filter(|node| node.revision > since).cloned().collect(),
            groups: groups.map(|(number, placed)| (number, placed.clone())).collect(),
            slots: (self.slots_revision > since).then(|| self.slots.clone()),
            slots_revision: self.slots_revision,
            splitting: self.splitting,
        }
    }

    /// Applies an update. Returns `None` if the update is of another cluster, is not newer, starts after this version,
    /// or gives an invalid result.
    pub fn updated(&self, Update(contents): Update) -> Option<Self> {
        let update = match contents {
            Contents::Whole(later) => return self.replaced_by(*later),
            Contents::Changes(changes) => *changes,
        };
        if update.cluster_id != self.cluster_id || !(update.since..update.version).contains(&self.version) {
            return None;
        }
        let settings = if mutant::on("keep-settings-local") { self.settings.clone() } else { update.settings };
        let mut next = Self { version: update.version, pace: update.pace, settings, ..self.clone() };
        next.cluster_version = update.cluster_version;
        next.durable_keys_version = update.durable_keys_version;
        next.users = update.users.unwrap_or(next.users);
        next.ids = update.ids;
        next.hash_seed = update.hash_seed;
        for node in update.nodes {
            match next.nodes.binary_search_by_key(&node.number, |node| node.number) {
                Ok(position) => next.nodes[position] = node,
                Err(position) => next.nodes.insert(position, node),
            }
        }
        crate::order::remember(
            &mut next.orders,
            update.orders.into_iter().filter(|order| order.revision > self.version),
        );
        for gone in update.removed.into_iter().filter(|gone| gone.revision > self.version) {
            next.nodes.retain(|node| node.number != gone.number);
            next.removed.push(gone);
        }
        if let Some(slots) = update.slots.filter(|slots| *slots != self.slots) {
            next.shards.resize_with(self.shards.len().max(slots.shard_count() as usize), ShardPlacement::default);
            next.slots = slots;
        }
        next.slots_revision = update.slots_revision;
        next.splitting = update.splitting;
        for (number, placed) in update.groups {
            if !next.has_group(number) {
                return None;
            }
            *next.group_mut(number) = placed;
        }
        next.is_valid().then_some(next)
    }

    /// Whether the planner could have produced this placement. An invalid placement, once saved, would fail every
    /// start.
    pub fn is_valid(&self) -> bool {
        let is_placed = |placed: &ShardPlacement| {
            !placed.replicas.is_empty() && placed.holders().all(|number| self.node(number).is_some())
        };
        self.version < UNREACHABLE_VERSION
            && !self.ids.is_empty()
            && self.shards.len() == self.slots.shard_count() as usize
            && self.has_valid_splits()
            && self.settings.validate().is_ok()
            && self.groups().all(|(_, placed)| is_placed(placed))
    }

    /// Gives `draft` the next version number and updates its revisions. Returns `None` if nothing changed.
    pub(crate) fn succeeded_by(&self, mut draft: Self) -> Option<Self> {
        if draft == *self {
            return None;
        }
        let version = self.version + 1;
        let leaving: BTreeSet<u32> =
            self.shards.iter().chain(&draft.shards).flat_map(|it| &it.leaving).copied().collect();
        for node in &mut draft.nodes {
            node.has_shed_replicas |= !node.is_active() || leaving.contains(&node.number);
        }
        for node in draft.nodes.iter_mut().filter(|node| self.node(node.number) != Some(node)) {
            node.revision = version;
        }
        draft.removed[self.removed.len()..].iter_mut().for_each(|gone| gone.revision = version);
        if draft.slots != self.slots {
            draft.slots_revision = version;
        }
        for number in draft.group_numbers() {
            if !self.has_group(number) || draft.group(number) != self.group(number) {
                draft.group_mut(number).revision = version;
            }
        }
        Some(Self { version, ..draft })
    }
}
