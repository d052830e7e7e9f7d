//! Admin operations. An operation only changes the desired state, and the [planner](crate::plan) finds the moves.
//!
//! Every operation is idempotent, so a caller that gets no reply can send the operation again. With an
//! [`OrderName`](crate::OrderName), that is so even after somebody else has undone the operation.

use std::collections::BTreeSet;

use edkv_acl::UsersChange;
use edkv_wire::Version;
use serde::{Deserialize, Serialize};

use crate::order::{self, AppliedOrder, OrderName};
use crate::{Error, Node, NodeEntry, NodeState, Placement, Settings};

/// A requested change to the cluster. Nodes are named by id.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum AdminOp {
    /// Adds a node, or changes an existing node's addresses.
    Add(NodeEntry),
    /// A running node's report of its own addresses. Clashes are allowed: the previous owner of an address may not have
    /// announced its new one yet.
    Announce(NodeEntry),
    /// Moves all replicas off a node.
    Drain(String),
    /// Cancels a drain, or an unfinished removal. Moves in progress are reversed.
    Undrain(String),
    /// Drains a node, dead or alive, and then removes it from the placement.
    Remove(String),
    /// Removes one node and adds another in one step, so that the replicas move only once.
    Replace {
        /// The node to remove.
        old: String,
        /// The node to add.
        new: NodeEntry,
    },
    /// Changes the home zone of some shards.
    Home {
        /// The shards.
        shards: Vec<u32>,
        /// The new home zone.
        zone: String,
    },
    /// Sets [`Placement::pace`].
    Pace(u32),
    /// Changes a setting: see [`Settings::with`].
    Set {
        /// The setting.
        name: String,
        /// The new value.
        value: String,
    },
    /// Raises the cluster version. This cannot be undone.
    Finalize {
        /// The new version.
        version: Version,
        /// The nodes that the caller has just seen running a build with that version. Every member must be listed.
        nodes: BTreeSet<String>,
    },
    /// Changes some users. Once applied, the operation is refused, unless it comes with its order's name.
    Users(UsersChange),
    /// Orders the split that would have a new shard begin at this slot. The shard may decline.
    Split(u16),
    /// Changes whose writes the cluster takes.
    Role(crate::RoleChange),
    /// Changes the cluster's ties to its source or its standby.
    Region(crate::regions::RegionChange),
}

/// Why an admin operation was refused.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct BadAdminOp(pub(crate) String);

impl From<Error> for BadAdminOp {
    fn from(error: Error) -> Self {
        match error {
            Error::Invalid { field, problem } => Self(format!("{field} {problem}")),
            other => Self(other.to_string()),
        }
    }
}

fn check(entry: &NodeEntry) -> Result<(), BadAdminOp> {
    Ok(entry.check(|field| format!("the node's {field}"))?)
}

pub(crate) fn refuse<T>(why: String) -> Result<T, BadAdminOp> {
    Err(BadAdminOp(why))
}

impl Placement {
    /// The next version of the placement, or `None` if `op` changes nothing.
    pub fn apply(&self, op: &AdminOp) -> Result<Option<Self>, BadAdminOp> {
        let mut draft = self.clone();
        match op {
            AdminOp::Add(entry) => draft.add(entry)?,
            AdminOp::Announce(entry) => {
                check(entry)?;
                draft.node_mut(&entry.id)?.take_addresses(entry);
            }
            AdminOp::Drain(id) => draft.node_mut(id)?.state = NodeState::Draining,
            AdminOp::Undrain(id) => draft.undrain(id)?,
            AdminOp::Remove(id) => draft.remove(id)?,
            AdminOp::Replace { old, new } if *old == new.id => {
                return refuse(format!("the new node needs an id of its own; or just start {old} on an empty disk"));
            }
            AdminOp::Replace { old, new } => draft.add(new).and_then(|()| draft.remove(old))?,
            AdminOp::Home { shards, zone } => draft.set_home(shards, zone)?,
            AdminOp::Pace(pace) => draft.pace = *pace,
            AdminOp::Set { name, value } => {
                self.settings.regions.check_own_setting(name).and_then(|()| draft.set(name, value))?
            }
            AdminOp::Finalize { version, nodes } => draft.finalize(*version, nodes)?,
            AdminOp::Users(change) => {
                self.settings.regions.check_own_users(change).and_then(|()| draft.change_users(change))?
            }
            AdminOp::Split(at) => draft.order_split(*at)?,
            AdminOp::Role(change) => crate::role::change(&mut draft, change)?,
            AdminOp::Region(change) => crate::regions::change(&mut draft, change)?,
        }
        let needed = draft.settings.version();
        if needed > draft.cluster_version {
            return refuse(format!(
                "that setting needs cluster version {needed}; upgrade every node, and then run `edkv upgrade finalize`"
            ));
        }
        Ok(self.succeeded_by(draft))
    }

    /// Like [`Self::apply`], but changes nothing if the order has been applied before. Refuses an order that is so old
    /// that it may have been applied and forgotten.
    pub fn apply_once(&self, op: &AdminOp, name: OrderName) -> Result<Option<Self>, BadAdminOp> {
        if name.is_among(&self.orders)? {
            return Ok(None);
        }
        Ok(self.apply(op)?.map(|mut next| {
            order::remember(&mut next.orders, [AppliedOrder { id: name.id, revision: next.version }]);
            next
        }))
    }

    /// Whether another order, or a change of the users, has come since the version that the order `name` was given on.
    pub fn has_overtaken(&self, name: OrderName) -> bool {
        let last_order = self.orders.last().map_or(0, |order| order.revision);
        last_order.max(self.users.version.saturating_sub(1)) > name.after
    }

    pub(crate) fn set(&mut self, name: &str, value: &str) -> Result<(), BadAdminOp> {
        let settings = self.settings.with(name, value)?;
        if name == Settings::DURABILITY && settings.is_remote() && settings.regions.standby.is_none() {
            return refuse("durability remote needs a standby that has a whole copy; see `edkv init --follow`".into());
        }
        let is_of_rule = [Settings::DURABLE_KEYS, Settings::DURABILITY].contains(&name);
        let is_set_again = is_of_rule && self.cluster_version >= Version::THIRD;
        if (is_of_rule && settings != self.settings) || (is_set_again && self.may_be_outranked()) {
            self.durable_keys_version = self.version + 2;
        }
        self.settings = settings;
        Ok(())
    }

    pub(crate) fn change_users(&mut self, change: &UsersChange) -> Result<(), BadAdminOp> {
        if self.cluster_version < Version::THIRD {
            let needed = Version::THIRD;
            return refuse(format!("users need cluster version {needed}; run `edkv upgrade finalize`"));
        }
        let users = self.users.after(change, self.version + 2).map_err(|why| BadAdminOp(why.0))?;
        if users.durable_names() != self.users.durable_names() || (change.has_durable_user() && self.may_be_outranked())
        {
            self.durable_keys_version = users.version;
        }
        self.users = if self.cluster_version >= Version::FOURTH { users.noting_deletions(&self.users) } else { users };
        Ok(())
    }

    /// A refounding may have lost a rule for durable keys that the shards still have, so even the same rule must then be
    /// given a version that outranks theirs.
    fn may_be_outranked(&self) -> bool {
        self.foundings.last().is_some_and(|it| self.durable_keys_version <= it.version + 1)
    }

    pub(crate) fn node_mut(&mut self, id: &str) -> Result<&mut Node, BadAdminOp> {
        self.nodes.iter_mut().find(|node| node.id == id).ok_or_else(|| BadAdminOp(format!("there is no node {id:?}")))
    }

    fn add(&mut self, entry: &NodeEntry) -> Result<(), BadAdminOp> {
        let NodeEntry { id, zone, .. } = entry;
        check(entry)?;
        if self.has_removed(id) {
            return refuse(format!("{id} was removed, and an id is never used again: its old disk might come back"));
        }
        let clashes = |node: &&Node| {
            let taken = [Some(&node.client), Some(&node.peer), node.http.as_ref(), node.replica.as_ref()];
            node.id != *id && entry.addresses().any(|(_, address)| taken.contains(&Some(address)))
        };
        if let Some(other) = self.nodes.iter().find(clashes) {
            return refuse(format!("{} already has one of those addresses", other.id));
        }
        let number = self.next_number();
        match self.node_mut(id) {
            Ok(node) if node.zone != *zone => {
                return refuse(format!("{id} is in zone {}, and a node cannot change its zone", node.zone));
            }
            Ok(node) => node.take_addresses(entry),
            Err(_) => self.nodes.push(Node::new(number, entry.clone())),
        }
        Ok(())
    }

    fn finalize(&mut self, version: Version, upgraded: &BTreeSet<String>) -> Result<(), BadAdminOp> {
        if version <= self.cluster_version {
            return Ok(());
        }
        if version.check().is_err() {
            return refuse(format!("the meta group's leader runs a build that lacks cluster version {version}"));
        }
        if let Some(node) = self.nodes.iter().find(|node| !upgraded.contains(&node.id)) {
            return refuse(format!("{} is not known to run a build with cluster version {version}", node.id));
        }
        self.cluster_version = version;
        Ok(())
    }

    fn undrain(&mut self, id: &str) -> Result<(), BadAdminOp> {
        let node = self.node_mut(id)?;
        if std::mem::replace(&mut node.state, NodeState::Active) == NodeState::Active {
            return Ok(());
        }
        let node = node.clone();
        for group in self.groups_on(node.number).collect::<Vec<_>>() {
            if let Some(other) = self.in_place_of(&node, group).filter(|&other| other != node.number) {
                self.begin_move(group, other, node.number);
            }
        }
        Ok(())
    }

    /// The replica that replaces the one of `group` on `node`: in the same zone, or else joining in a new zone.
    fn in_place_of(&self, node: &Node, group: u32) -> Option<u32> {
        let placed = self.group(group);
        let is_new_zone = |zone: &String| {
            *zone != placed.home_zone
                && self.holders(group).all(|it| it.zone != *zone || !placed.leaving.contains(&it.number))
        };
        let elsewhere = || self.replicas(group).find(|it| placed.joining.contains(&it.number) && is_new_zone(&it.zone));
        self.replicas(group).find(|other| other.zone == node.zone).or_else(elsewhere).map(|other| other.number)
    }

    fn remove(&mut self, id: &str) -> Result<(), BadAdminOp> {
        if self.has_removed(id) {
            return Ok(());
        }
        let node = self.node_mut(id)?;
        node.state = NodeState::Removing;
        let (zone, needed) = (node.zone.clone(), self.copies());
        let staying = self.nodes.iter().filter(|node| node.state != NodeState::Removing);
        let zones: BTreeSet<&String> = staying.map(|node| &node.zone).collect();
        if !zones.contains(&zone) && self.shards.iter().any(|placed| placed.home_zone == zone) {
            return refuse(format!(
                "{id} is the last node of zone {zone}, where shards are at home; add a node there first"
            ));
        }
        if zones.len() < needed {
            return refuse(format!(
                "without {id} there would be fewer than {needed} zones; add a node to zone {zone} first"
            ));
        }
        Ok(())
    }

    fn set_home(&mut self, shards: &[u32], zone: &str) -> Result<(), BadAdminOp> {
        if !self.has_active_node(zone) {
            return refuse(format!("there is no active node in zone {zone:?}"));
        }
        for &shard in shards {
            let Some(placed) = self.shards.get_mut(shard as usize) else {
                return refuse(format!("there is no shard {shard}"));
            };
            let old_home = std::mem::replace(&mut placed.home_zone, zone.to_owned());
            if old_home != zone {
                self.turn_back_from(&old_home, shard);
            }
        }
        Ok(())
    }

    /// Reverses any move that was bringing `shard` to `old_home`.
    fn turn_back_from(&mut self, old_home: &str, shard: u32) -> Option<()> {
        let to = self.replicas(shard).find(|it| it.zone == old_home && self.group(shard).joining.contains(&it.number));
        let is_given_up = |node: &&Node| node.is_active() && self.replicas(shard).all(|other| other.zone != node.zone);
        let (to, from) = (to?.number, self.holders(shard).find(is_given_up)?.number);
        self.begin_move(shard, to, from);
        Some(())
    }
}
