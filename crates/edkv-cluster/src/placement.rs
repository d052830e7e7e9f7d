//! Which nodes hold which shards.
//!
//! A placement says where replicas *should* be. A shard's actual membership is in the shard's own log, so an outdated
//! placement can waste work but cannot cause a wrong answer. It also keeps each shard's [floor](ShardPlacement::floor),
//! which must outlast the disks of the shard's own replicas.
//!
//! The placement is stored in a replicated group, the **meta group**, which has the number [`META_GROUP`] and is
//! placed and moved like a shard. A **group** is a shard or the meta group.

use std::collections::BTreeSet;
use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;

use edkv_acl::Users;
use edkv_wire::standby::RoleId;
use edkv_wire::{META_GROUP, SlotMap, Version};
use serde::{Deserialize, Serialize};

use crate::regions::SourceRules;
use crate::{AppliedOrder, Founding, History, Homes, NodeEntry, Origin, Settings, SplitOrder};

/// An id that `edkv init` or `edkv recover` chose. It names a cluster, or a history of some of its groups.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClusterId(pub u64);

impl fmt::Display for ClusterId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl FromStr for ClusterId {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        u64::from_str_radix(text, 16).map(Self)
    }
}

/// The nodes of a cluster, and the replicas of each shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// Which formats the cluster may store and send. Only [finalizing](crate::AdminOp::Finalize) raises it.
    pub cluster_version: Version,
    /// The cluster's name, as operators and the nodes' certificates use it.
    pub name: String,
    /// Distinguishes this cluster from every other, even one made from the same file. It changes when a recovery
    /// [refounds](Self::refounded) the cluster.
    pub cluster_id: ClusterId,
    /// Every id by which a client may name this cluster, oldest first. The first is the one that `edkv init` chose.
    pub ids: Vec<ClusterId>,
    /// The placements from which the cluster was refounded, oldest first.
    pub foundings: Vec<Founding>,
    /// The secret by which replicas hash keys, so that every history of a shard scans in one order. `edkv init` draws it.
    /// A cluster from an earlier build gets it when the meta group first stores a placement, which is before any recovery.
    pub hash_seed: Option<u64>,
    /// The number of nodes at `edkv init`. Those nodes have the lowest numbers.
    pub initial_nodes: u32,
    /// Increases with every change.
    pub version: u64,
    /// The most moves that one node may take part in at once. At zero, no move begins.
    pub pace: u32,
    /// The cluster's settings. Nodes read them only from here.
    #[serde(with = "crate::settings::by_name")]
    pub settings: Settings,
    /// One more than the placement version in which [`Settings::durable_keys`] or the durable users were last set, or 0
    /// if they never were.
    #[serde(default)]
    pub durable_keys_version: u64,
    /// The users, with their passwords' hashes.
    #[serde(default)]
    pub users: Users,
    /// The nodes, sorted by number.
    pub nodes: Vec<Node>,
    /// The latest admin operations that had a name, oldest first.
    pub orders: Vec<AppliedOrder>,
    /// The removed nodes, in order of removal.
    pub removed: Vec<RemovedNode>,
    /// The slots of each shard.
    pub slots: SlotMap,
    /// The placement version in which `slots` last changed.
    pub slots_revision: u64,
    /// The split that is under way.
    #[serde(default)]
    pub splitting: Option<SplitOrder>,
    /// Indexed by shard.
    pub shards: Vec<ShardPlacement>,
    /// The placement of the meta group.
    pub meta_group: ShardPlacement,
}

/// A member of the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Node {
    /// The node's number in logs and peer messages. Never changed or reused.
    pub number: u32,
    /// The node's name, as operators use it.
    pub id: String,
    /// The node's failure domain.
    pub zone: String,
    /// The address for clients, as `host:port`.
    pub client: String,
    /// The address for other nodes.
    pub peer: String,
    /// The address for `/health`, `/ready` and `/metrics`, if any.
    pub http: Option<String>,
    /// The address for reads from this node's replicas, if any.
    pub replica: Option<String>,
    /// Whether the node should hold replicas.
    pub state: NodeState,
    /// How many times repair has drained the node since its last long period of uptime.
    pub repairs: u32,
    /// Whether replicas have ever been due to leave the node, so that it may have led shards that it does not hold.
    pub has_shed_replicas: bool,
    /// How many more leaders, and how many more followers, [balancing by load](crate::Balancer) has given the node than it has
    /// taken away. The planner leaves those out when it evens out counts.
    #[serde(default)]
    pub surplus: [i32; 2],
    /// The node's earlier addresses for clients. A library's list of masters may still have them.
    pub former_clients: BTreeSet<String>,
    /// The placement version in which this node last changed.
    pub revision: u64,
}

/// A node's desired state, set by an operator or by repair.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum NodeState {
    /// The node takes its share of its zone's replicas.
    Active,
    /// The node's replicas are moved away.
    Draining,
    /// The node's replicas are moved away, and the node is then removed.
    Removing,
    /// Repair has given the node up, because it is silent or full. Its replicas are rebuilt in the same zone, as far as there is room.
    Dead,
}

/// A tombstone for a removed node, which prevents reuse of its number and id.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RemovedNode {
    /// The node's number.
    pub number: u32,
    /// The node's id.
    pub id: String,
    /// Every address for clients that the node has had.
    pub clients: BTreeSet<String>,
    /// The placement version in which the node was removed.
    pub revision: u64,
}

/// The placement of one group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardPlacement {
    /// The zone that should hold the leader.
    pub home_zone: String,
    /// The numbers of the nodes that should hold the group, each in a different zone.
    pub replicas: Vec<u32>,
    /// During a move, the holders that the group has begun to move to. They may never have been voters, even those that
    /// it is leaving again. Every other holder was a voter when the move began.
    pub joining: Vec<u32>,
    /// During a move, the nodes outside `replicas` that may still be members.
    pub leaving: Vec<u32>,
    /// An entry that the group has committed, no earlier than the last change that could let a voter go. No replica helps
    /// a log that lacks the entry to lead. `None` until the group has moved.
    pub floor: Option<Floor>,
    /// The one history of the group that may run.
    pub history: History,
    /// The split that made this shard, if one did.
    #[serde(default)]
    pub origin: Option<Origin>,
    /// The placement version in which this group last changed.
    pub revision: u64,
}

/// An entry of a group's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Floor {
    /// The history that the entry belongs to.
    pub history: u64,
    /// The entry's term.
    pub term: u64,
    /// The entry's index.
    pub index: u64,
}

impl Node {
    pub(crate) fn new(number: u32, NodeEntry { id, zone, client, peer, http, replica }: NodeEntry) -> Self {
        Self {
            number,
            id,
            zone,
            client,
            peer,
            http,
            replica,
            state: NodeState::Active,
            repairs: 0,
            has_shed_replicas: false,
            surplus: [0; 2],
            former_clients: BTreeSet::new(),
            revision: 0,
        }
    }

    /// This node as an entry of a cluster file.
    pub fn entry(&self) -> NodeEntry {
        let Self { id, zone, client, peer, http, replica, .. } = self.clone();
        NodeEntry { id, zone, client, peer, http, replica }
    }

    /// Copies the addresses from `entry`.
    pub fn take_addresses(&mut self, entry: &NodeEntry) {
        if self.client != entry.client {
            self.former_clients.insert(self.client.clone());
        }
        (self.client, self.peer, self.http) = (entry.client.clone(), entry.peer.clone(), entry.http.clone());
        self.replica = entry.replica.clone();
    }

    /// Every address for clients that the node has had.
    pub fn clients(&self) -> impl Iterator<Item = &String> {
        self.former_clients.iter().chain([&self.client])
    }

    /// Whether the node is neither drained nor given up.
    pub fn is_active(&self) -> bool {
        self.state == NodeState::Active
    }
}

impl ShardPlacement {
    /// Whether a move is under way.
    pub fn is_moving(&self) -> bool {
        !self.leaving.is_empty()
    }

    /// The numbers of the nodes in `replicas` and `leaving`.
    pub fn holders(&self) -> impl Iterator<Item = u32> {
        self.replicas.iter().chain(&self.leaving).copied()
    }

    /// Whether `node` is one of the [holders](Self::holders).
    pub fn is_held_by(&self, node: u32) -> bool {
        self.holders().any(|holder| holder == node)
    }

    /// The `replicas` that may not be voters yet.
    pub fn arriving(&self) -> impl Iterator<Item = u32> {
        self.joining.iter().copied().filter(|node| self.replicas.contains(node))
    }

    /// Begins to move the replica on `from` to `to`. This may reverse or redirect a move in progress.
    fn begin_move(&mut self, from: u32, to: u32) {
        self.replicas.iter_mut().filter(|replica| **replica == from).for_each(|replica| *replica = to);
        self.joining.retain(|&node| node != to);
        self.joining.push(to);
        self.leaving.retain(|&node| node != to);
        self.leaving.push(from);
    }
}

impl Placement {
    /// The placement of a new cluster, without its cluster id, and at the first cluster version. The order of the nodes in `file` does not matter.
    ///
    /// # Panics
    /// If `file` would not pass [`crate::ClusterFile::validate`].
    pub fn initial(file: &crate::ClusterFile) -> Self {
        crate::initial::place(file)
    }

    /// This placement, for a new cluster with the id `id`.
    pub fn with_id(mut self, id: ClusterId) -> Self {
        self.shards.iter_mut().chain([&mut self.meta_group]).for_each(|placed| placed.history = History::of(id, 0));
        self.settings.role = self.settings.role.map(|_| crate::role::first_order(id));
        Self { cluster_id: id, ids: vec![id], ..self }
    }

    /// The node with this number.
    pub fn node(&self, number: u32) -> Option<&Node> {
        let position = self.nodes.binary_search_by_key(&number, |node| node.number).ok()?;
        Some(&self.nodes[position])
    }

    /// The id of the node with this number, even if the node has been removed.
    pub fn id_of(&self, number: u32) -> Option<&str> {
        let removed = || self.removed.iter().find(|node| node.number == number).map(|node| node.id.as_str());
        self.node(number).map(|node| node.id.as_str()).or_else(removed)
    }

    /// The node with this id.
    pub fn node_named(&self, id: &str) -> Option<&Node> {
        self.nodes.iter().find(|node| node.id == id)
    }

    /// Whether a node with this id has been removed.
    pub fn has_removed(&self, id: &str) -> bool {
        self.removed.iter().any(|node| node.id == id)
    }

    /// The number for the next node to be added.
    pub fn next_number(&self) -> u32 {
        (self.nodes.len() + self.removed.len()) as u32
    }

    /// The number of replicas of each group, outside a move.
    pub fn copies(&self) -> usize {
        self.meta_group.replicas.len()
    }

    /// Whether a shard or the meta group has this number.
    pub fn has_group(&self, number: u32) -> bool {
        number == META_GROUP || self.slots.shards().contains(&number)
    }

    /// The placement of the group with this number, which must [exist](Self::has_group).
    pub fn group(&self, number: u32) -> &ShardPlacement {
        if number == META_GROUP { &self.meta_group } else { &self.shards[number as usize] }
    }

    pub(crate) fn group_mut(&mut self, number: u32) -> &mut ShardPlacement {
        if number == META_GROUP { &mut self.meta_group } else { &mut self.shards[number as usize] }
    }

    /// Whether no move of `group` may begin. A recovery counts and seeds a closed group's replicas where they are, and a
    /// split makes the child where the parent is.
    pub(crate) fn is_pinned(&self, group: u32) -> bool {
        (self.group(group).history.is_closed() && !mutant::on("move-a-closed-shard"))
            || self.splitting.is_some_and(|order| order.parent == group)
    }

    /// Begins to move the replica of `group` on `from` to `to`, unless the group is [pinned](Self::is_pinned).
    pub(crate) fn begin_move(&mut self, group: u32, from: u32, to: u32) {
        if !self.is_pinned(group) {
            self.group_mut(group).begin_move(from, to);
        }
    }

    /// Every group, with its number. The meta group is last.
    pub fn groups(&self) -> impl Iterator<Item = (u32, &ShardPlacement)> {
        (0..).zip(&self.shards).chain([(META_GROUP, &self.meta_group)])
    }

    /// The number of every group. The meta group is last.
    pub fn group_numbers(&self) -> impl Iterator<Item = u32> + use<> {
        self.slots.shards().chain([META_GROUP])
    }

    /// The nodes that should hold `group`.
    pub fn replicas(&self, group: u32) -> impl Iterator<Item = &Node> {
        self.group(group).replicas.iter().filter_map(|&number| self.node(number))
    }

    /// The preferred leader of `group`. For many groups, use [`Self::homes`].
    pub fn home_node(&self, group: u32) -> &Node {
        self.homes().node_of(group)
    }

    /// Returns a cache for finding the home nodes of many groups.
    pub fn homes(&self) -> Homes<'_> {
        Homes::of(self)
    }

    /// The nodes that should hold `group`, and during a move also the nodes that the group is leaving.
    pub fn holders(&self, group: u32) -> impl Iterator<Item = &Node> {
        self.group(group).holders().filter_map(|number| self.node(number))
    }

    /// The shards of which `node` should hold a replica, in order.
    pub fn shards_on(&self, node: u32) -> impl Iterator<Item = u32> {
        (0..).zip(&self.shards).filter(move |(_, placed)| placed.replicas.contains(&node)).map(|(shard, _)| shard)
    }

    /// The groups of which `node` is a [holder](ShardPlacement::holders), in order.
    pub fn groups_on(&self, node: u32) -> impl Iterator<Item = u32> {
        self.groups().filter(move |(_, placed)| placed.is_held_by(node)).map(|(group, _)| group)
    }

    /// The numbers of the other nodes that share a group with `node`, in order.
    pub fn peers_of(&self, node: u32) -> Vec<u32> {
        let members = self.groups_on(node).flat_map(|group| self.group(group).holders());
        BTreeSet::from_iter(members.filter(|&member| member != node)).into_iter().collect()
    }

    pub(crate) fn has_active_node(&self, zone: &str) -> bool {
        self.nodes.iter().any(|node| node.zone == zone && node.is_active())
    }
}

/// The cluster among [its regions](crate::regions).
impl Placement {
    /// Every id by which a client may name this cluster, oldest first. A client takes the last, and uses no node that lacks
    /// it. So a primary's clients use neither its standby nor a deposed primary, and move to a promoted standby for good.
    pub fn ids_for_clients(&self) -> Vec<ClusterId> {
        let regions = &self.settings.regions;
        let stop = self.settings.role.filter(|_| regions.is_deposed).map(|order| order.next_link().unwrap_or(order.id));
        match regions.followed().map(|source| source.link).or(stop) {
            Some(only) => self.with_later_ids(&[only]),
            None => self.with_later_ids(&regions.ancestry),
        }
    }

    /// Whether nodes keep memory in reserve for durable keys. A build from before version 4 could not read their reports.
    pub fn has_memory_reserve(&self) -> bool {
        self.cluster_version >= Version::FOURTH
            && !(self.settings.durable_keys.is_off() && self.users.durable_names().is_empty())
    }

    /// Those and the cluster's [own ids](Self::ids). The last is the one that a new client takes.
    pub fn all_ids(&self) -> Vec<ClusterId> {
        let for_clients = self.ids_for_clients();
        self.ids.iter().filter(|id| !for_clients.contains(id)).chain(&for_clients).copied().collect()
    }

    pub(crate) fn with_later_ids(&self, first: &[RoleId]) -> Vec<ClusterId> {
        let later = self.ids.iter().skip(self.settings.regions.replaced_ids as usize).copied();
        first.iter().map(|id| ClusterId(id.0.get())).chain(later).collect()
    }

    /// The id of this cluster's present or last time as primary.
    pub fn reign(&self) -> RoleId {
        let regions = &self.settings.regions;
        regions.ancestry.last().copied().unwrap_or(RoleId::from_entropy(self.first_id().0))
    }

    /// What this cluster's standby copies of it.
    pub fn rules_for_standby(&self) -> SourceRules {
        SourceRules::of(self)
    }

    /// See [`SourceRules::stamp`].
    pub fn stamp(&self) -> (u32, u64) {
        (self.foundings.len() as u32, self.version)
    }

    /// Has clients see `ids`, and then those of later recoveries.
    pub(crate) fn set_ancestry(&mut self, ids: Vec<RoleId>) {
        (self.settings.regions.ancestry, self.settings.regions.replaced_ids) = (ids, self.ids.len() as u32);
    }
}
