//! The command's view of the cluster: each node's last reply. The replies are from slightly different moments.

use std::collections::{BTreeMap, BTreeSet};

use ed_raft::{NodeId, Term};
use edkv_cluster::{ClusterId, Placement};
use edkv_wire::standby::{Role, RoleOrder};
use edkv_wire::status::{LifeStatus, ReplicaStatus};
use edkv_wire::{META_GROUP, Version};

use super::request::Description;
use super::rules::LoggedRules;
use super::{QuorumStatus, Seed};
use crate::bootstrap::Stage;

pub(super) struct View {
    /// The latest placement of the cluster that is being recovered.
    pub(super) placement: Placement,
    /// That cluster's nodes, by number.
    pub(super) nodes: BTreeMap<u32, Description>,
    /// The nodes that the placement lists, and that a refounding has left in another cluster.
    pub(super) outsiders: BTreeMap<u32, Description>,
    /// The unsealed nodes that would join the cluster on request.
    pub(super) empty: BTreeMap<u32, Stage>,
    /// The outsiders that a refounding is to take in, each with the cluster and the version that the operator has given up.
    /// While it has those, such a node counts as one of the cluster's own that has no replicas.
    pub(super) joining: BTreeMap<u32, (ClusterId, u64)>,
}

impl View {
    pub(super) fn new(placement: Placement) -> Self {
        let (nodes, outsiders, empty, joining) = Default::default();
        Self { placement, nodes, outsiders, empty, joining }
    }

    /// Divides the nodes that have replied into the cluster's own and the outsiders.
    pub(super) fn sort(&mut self, described: BTreeMap<u32, Description>) {
        let listed = described.into_iter().filter(|&(node, _)| self.placement.node(node).is_some());
        (self.nodes, self.outsiders) = listed.partition(|(_, it)| it.cluster == self.placement.cluster_id);
        let is_joining = |node: &u32, it: &mut Description| self.joining.get(node) == Some(&(it.cluster, it.version));
        for (node, mut it) in self.outsiders.extract_if(.., is_joining) {
            (it.replicas, it.closed, it.successor, it.strangers.calling) = Default::default();
            self.nodes.insert(node, it);
        }
    }

    /// The time of the last poll by the median of the nodes' wall clocks, so that a minority of wrong clocks changes
    /// nothing. The operator's clock only breaks a tie.
    pub(super) fn unix_ms(&self, operators: u64) -> u64 {
        let mut clocks = Vec::from_iter(self.nodes.values().map(|node| node.unix_ms));
        clocks.extend(clocks.len().is_multiple_of(2).then_some(operators));
        clocks.sort_unstable();
        clocks[clocks.len() / 2]
    }

    /// The placement, with any later users and rule for durable keys that a replica's log holds.
    ///
    /// If a replica has a role and the placement is from before the first, the cluster is stopped. A shard that starts empty,
    /// or from a backup, would otherwise be a primary. The stop yields to every order that a shard has logged.
    pub(super) fn with_logged_rules(&self) -> Placement {
        let mut placement = LoggedRules::added_to(&self.placement, self.nodes.values());
        if placement.settings.role.is_none() && placement.cluster_version >= Version::FOURTH {
            let logged = self.nodes.values().flat_map(|node| &node.replicas).find_map(|it| it.role_order);
            placement.settings.role = logged.map(|order| RoleOrder { version: 1, role: Role::Stopped, ..order });
        }
        placement
    }

    pub(super) fn groups(&self) -> impl Iterator<Item = u32> {
        self.placement.group_numbers()
    }

    /// The replicas of `group`, each with its node's number. May include a replica that has moved away, or that has a
    /// replaced history.
    pub(super) fn replicas(&self, group: u32) -> impl Iterator<Item = (u32, &ReplicaStatus)> {
        self.nodes.iter().filter_map(move |(&number, node)| {
            let place = node.replicas.binary_search_by_key(&group, |replica| replica.shard).ok()?;
            Some((number, &node.replicas[place]))
        })
    }

    /// The replicas that hold the history which the placement names for `group`.
    pub(super) fn copies(&self, group: u32) -> impl Iterator<Item = (u32, &ReplicaStatus)> {
        let named = self.placement.group(group).history.id.map(|id| id.to_string());
        let whole = self.replicas(group).filter(|(_, it)| !it.lacks_slots);
        whole.filter(move |(_, it)| it.history.is_some() && (named.is_none() || it.history == named))
    }

    pub(super) fn has_answered(&self, node: u32) -> bool {
        self.nodes.contains_key(&node) || self.empty.contains_key(&node)
    }

    pub(super) fn name(&self, node: u32) -> &str {
        self.placement.node(node).map_or("", |node| &node.id)
    }

    pub(super) fn quorum_status(&self, group: u32) -> QuorumStatus {
        self.quorum_status_with(group, std::iter::empty())
    }

    /// Whether `group` would be stuck even if the empty nodes had joined.
    pub(super) fn is_stuck_with_empty_nodes(&self, group: u32) -> bool {
        let empty = self.placement.group(group).holders().filter(|node| self.empty.contains_key(node));
        self.quorum_status_with(group, empty).is_stuck()
    }

    fn quorum_status_with(&self, group: u32, empty: impl Iterator<Item = u32>) -> QuorumStatus {
        if self.placement.group(group).history.is_closed() {
            return QuorumStatus::Closed;
        }
        let lost = ReplicaStatus { has_lost_data: true, ..ReplicaStatus::default() };
        let replicas = self.replicas(group).chain(empty.map(|node| (node, &lost)));
        QuorumStatus::of(&Vec::from_iter(replicas.map(|(node, replica)| (self.name(node), replica))))
    }

    pub(super) fn leader(&self, group: u32) -> Option<&ReplicaStatus> {
        self.copies(group).map(|(_, replica)| replica).filter(|it| it.serving).max_by_key(|it| it.epoch)
    }

    /// Whether every replica of `group` has taken up the history that the placement names, or has none.
    pub(super) fn is_settled(&self, group: u32) -> bool {
        let (history, copies) = (self.placement.group(group).history, BTreeMap::from_iter(self.copies(group)));
        self.replicas(group).all(|(node, it)| {
            self.nodes[&node].version >= history.revision
                && it.life != LifeStatus::Replaced
                && (it.history.is_none() || copies.contains_key(&node) || it.life == LifeStatus::Waiting)
        })
    }

    /// Whether `group` has a leader that serves, although the verified voters that replied are no majority.
    pub(super) fn serves_without_visible_quorum(&self, group: u32) -> bool {
        self.leader(group).is_some_and(|leader| {
            let counts = |&(node, it): &(u32, &ReplicaStatus)| {
                it.verified && it.history == leader.history && leader.voters.iter().any(|id| id == self.name(node))
            };
            2 * self.replicas(group).filter(counts).count() <= leader.voters.len()
        })
    }

    /// The nodes that replied and that have, or should have, a replica of `group`.
    pub(super) fn nodes_of(&self, group: u32) -> BTreeSet<u32> {
        let holders = self.placement.group(group).holders().filter(|&node| self.has_answered(node));
        holders.chain(self.replicas(group).map(|(node, _)| node)).collect()
    }

    /// The nodes whose replicas of `group` are closed by `run`.
    pub(super) fn closed_by(&self, group: u32, run: ClusterId) -> BTreeSet<u32> {
        self.nodes.iter().filter(|(_, node)| node.closed.get(&group) == Some(&run)).map(|(&node, _)| node).collect()
    }

    /// The number of holders of `group` that must stop, so that the rest are no majority. During a move, both the old and
    /// the new node may be voters.
    pub(super) fn needed(&self, group: u32) -> usize {
        let placed = self.placement.group(group);
        if mutant::on("recover-a-minority") { 1 } else { placed.holders().count() - placed.replicas.len() / 2 }
    }

    /// Whether a group may have moved without the placement showing it. A refounding goes on from a placement that may be
    /// out of date, and nothing later shows that it was not.
    pub(super) fn may_have_missed_moves(&self) -> bool {
        let has_new_meta_group = self.replicas(META_GROUP).any(|(_, it)| it.is_recovered);
        has_new_meta_group || !self.placement.foundings.is_empty() || self.quorum_status(META_GROUP).is_stuck()
    }

    /// The ids of the nodes that may hold `group` if it has moved unnoticed, apart from the `stopped`. Includes those
    /// that the placement has never had, if a replica has them as voters or a node has heard of them.
    pub(super) fn possible_holders(&self, group: u32, stopped: &BTreeSet<u32>) -> BTreeSet<&str> {
        let reachable = self.nodes_of(group);
        let may_hold = |node| !stopped.contains(&node) && (reachable.contains(&node) || !self.has_answered(node));
        let listed = self.placement.nodes.iter().filter(|node| may_hold(node.number)).map(|node| &node.id);
        let voters = self.replicas(group).flat_map(|(_, replica)| &replica.voters);
        let heard_of = self.nodes.values().flat_map(|node| &node.strangers.heard_of);
        let unlisted = voters.chain(heard_of).filter(|id| self.placement.has_never_had(id));
        listed.chain(unlisted).map(String::as_str).collect()
    }

    /// Whether these nodes could be a quorum of some group. A lone replica aside, no zone is one.
    pub(super) fn could_be_quorum(&self, nodes: &BTreeSet<&str>) -> bool {
        let copies = self.placement.copies();
        let listed = self.placement.nodes.iter().filter(|node| nodes.contains(&*node.id));
        let zones = Vec::from_iter(listed.map(|node| &node.zone));
        let is_one_zone = zones.len() == nodes.len() && zones.iter().all(|zone| *zone == zones[0]);
        nodes.len() > copies / 2 && (copies == 1 || !is_one_zone)
    }

    /// How many of `nodes` hold `group`.
    pub(super) fn holders_among(&self, group: u32, nodes: &BTreeSet<u32>) -> usize {
        self.placement.group(group).holders().filter(|node| nodes.contains(node)).count()
    }

    /// The seed of `history` for `group`, which admits those of the group's replicas that are among `seeded`.
    pub(super) fn seed(&self, group: u32, history: ClusterId, seeded: &BTreeSet<u32>) -> Seed {
        let terms = self.replicas(group).map(|(_, replica)| Term(replica.term));
        let epochs = self.nodes.values().filter_map(|node| node.epochs.get(&group).copied());
        let disk_of = |node| self.nodes.get(&node).filter(|_| seeded.contains(&node)).map(|it| it.disk_incarnation);
        let voters = self.placement.group(group).replicas.iter().map(|&node| (NodeId(node), disk_of(node)));
        Seed { history, term: terms.chain(epochs).max().unwrap_or_default().next(), voters: voters.collect() }
    }
}
