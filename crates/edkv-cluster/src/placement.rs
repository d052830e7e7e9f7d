//! Which nodes hold which shards.
//!
//! A placement says where replicas *should* be. Who is in a shard is decided by that shard's own log, so a node whose
//! placement is out of date may waste some work, but cannot make any answer wrong.
//!
//! The placement is itself kept by a replicated group, the **meta group**. It is numbered after the last shard, and is
//! placed and moved like any of them. A **group** is a shard or the meta group.

use std::collections::BTreeSet;
use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{NodeEntry, Settings};

/// A random number that `edkv init` draws. It is on every data directory, handshake and backup of the cluster.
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
    /// What people, and the nodes' certificates, call the cluster.
    pub name: String,
    /// Tells the cluster from every other, even from one that was made from the same file.
    pub cluster_id: ClusterId,
    /// How many nodes the cluster was made with. Those have the lowest numbers.
    pub initial_nodes: u32,
    /// Counts the changes since the cluster was made.
    pub version: u64,
    /// How many moves one node may take part in at once. At zero, none begins.
    pub pace: u32,
    /// The cluster's settings. No node takes them from anywhere else.
    pub settings: Settings,
    /// In order of number.
    pub nodes: Vec<Node>,
    /// The nodes that there once were, in the order in which they went.
    pub removed: Vec<RemovedNode>,
    /// Indexed by shard.
    pub shards: Vec<ShardPlacement>,
    /// Where the placement itself is kept.
    pub meta_group: ShardPlacement,
}

/// A member of the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Node {
    /// What logs and peer messages call it. It is never changed, and never given to another node.
    pub number: u32,
    /// What people call it.
    pub id: String,
    /// The group of nodes that may fail together with it.
    pub zone: String,
    /// Where clients reach it, as `host:port`.
    pub client: String,
    /// Where other nodes reach it.
    pub peer: String,
    /// Where it serves `/health`, `/ready` and `/metrics`, if anywhere.
    pub http: Option<String>,
    /// Whether it should hold replicas.
    pub state: NodeState,
    /// How many times repair has drained it since it was last steady for long.
    pub repairs: u32,
    /// The version in which this last changed.
    pub revision: u64,
}

/// What an operator, or repair, wants of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum NodeState {
    /// It takes its share of its zone's replicas.
    Active,
    /// It gives up its replicas.
    Draining,
    /// It gives up its replicas, and is then removed.
    Removing,
    /// Repair takes it for dead. It gives up its replicas to its own zone, as far as that has room.
    Dead,
}

/// What is remembered of a node that has gone, so that neither its number nor its id is used again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RemovedNode {
    /// Its number.
    pub number: u32,
    /// Its id.
    pub id: String,
    /// The version in which it went.
    pub revision: u64,
}

/// Where one group lives.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardPlacement {
    /// The zone that its leadership returns to.
    pub home_zone: String,
    /// The numbers of the nodes that should hold it, no two in one zone.
    pub replicas: Vec<u32>,
    /// During a move, those of `replicas` that may not be voters yet.
    pub joining: Vec<u32>,
    /// During a move, the other nodes that may still be members.
    pub leaving: Vec<u32>,
    /// The version in which this last changed.
    pub revision: u64,
}

impl Node {
    pub(crate) fn new(number: u32, NodeEntry { id, zone, client, peer, http }: NodeEntry) -> Self {
        Self { number, id, zone, client, peer, http, state: NodeState::Active, repairs: 0, revision: 0 }
    }

    /// This node as a cluster file would list it.
    pub fn entry(&self) -> NodeEntry {
        let Self { id, zone, client, peer, http, .. } = self.clone();
        NodeEntry { id, zone, client, peer, http }
    }

    /// Gives it the addresses in `entry`.
    pub fn take_addresses(&mut self, entry: &NodeEntry) {
        (self.client, self.peer, self.http) = (entry.client.clone(), entry.peer.clone(), entry.http.clone());
    }

    pub(crate) fn is_active(&self) -> bool {
        self.state == NodeState::Active
    }
}

impl ShardPlacement {
    /// Whether a move is under way.
    pub fn is_moving(&self) -> bool {
        !self.leaving.is_empty()
    }

    /// The numbers of the nodes that should hold it or still may.
    pub fn holders(&self) -> impl Iterator<Item = u32> {
        self.replicas.iter().chain(&self.leaving).copied()
    }

    /// Whether `node` is one of the [holders](Self::holders).
    pub fn is_held_by(&self, node: u32) -> bool {
        self.holders().any(|holder| holder == node)
    }

    /// Begins to move the replica on `from` to `to`. This may turn back, or redirect, a move that is under way.
    pub(crate) fn begin_move(&mut self, from: u32, to: u32) {
        self.replicas.iter_mut().filter(|replica| **replica == from).for_each(|replica| *replica = to);
        self.joining.retain(|&node| node != from);
        self.joining.push(to);
        self.leaving.retain(|&node| node != to);
        self.leaving.push(from);
    }
}

impl Placement {
    /// The node with this number.
    pub fn node(&self, number: u32) -> Option<&Node> {
        let position = self.nodes.binary_search_by_key(&number, |node| node.number).ok()?;
        Some(&self.nodes[position])
    }

    /// The node with this id.
    pub fn node_named(&self, id: &str) -> Option<&Node> {
        self.nodes.iter().find(|node| node.id == id)
    }

    /// Whether a node with this id has been removed.
    pub fn has_removed(&self, id: &str) -> bool {
        self.removed.iter().any(|node| node.id == id)
    }

    /// The number that the next node to be added will get.
    pub fn next_number(&self) -> u32 {
        (self.nodes.len() + self.removed.len()) as u32
    }

    /// How many replicas each group has when no move is under way.
    pub fn copies(&self) -> usize {
        self.meta_group.replicas.len()
    }

    /// The meta group's number as a group.
    pub fn meta_group_number(&self) -> u32 {
        self.shards.len() as u32
    }

    /// Where the group with this number lives.
    pub fn group(&self, number: u32) -> &ShardPlacement {
        self.shards.get(number as usize).unwrap_or(&self.meta_group)
    }

    pub(crate) fn group_mut(&mut self, number: u32) -> &mut ShardPlacement {
        self.shards.get_mut(number as usize).unwrap_or(&mut self.meta_group)
    }

    /// Every group, with its number.
    pub fn groups(&self) -> impl Iterator<Item = (u32, &ShardPlacement)> {
        (0..).zip(self.shards.iter().chain([&self.meta_group]))
    }

    /// The nodes that should hold `group`.
    pub fn replicas(&self, group: u32) -> impl Iterator<Item = &Node> {
        self.group(group).replicas.iter().filter_map(|&number| self.node(number))
    }

    /// The nodes that should hold `group`, and during a move also those that it is leaving.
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
