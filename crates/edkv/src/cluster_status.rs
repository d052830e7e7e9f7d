//! Collecting every node's `ED.STATUS`, and deriving each shard's state from the replies.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use edkv_client::{Client, Connection, NodeInfo};
use edkv_cluster::ClusterId;
use edkv_core::recovery::{QuorumStatus, is_pending};
use edkv_wire::status::{DiskStatus, NodeStatus, RepairStatus, ReplicaStatus};
use edkv_wire::{META_GROUP, NO_ROOM_FOR_CLIENTS};
use futures_util::{StreamExt, stream};
use serde::Serialize;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

use crate::remote::{Failure, is_forbidden};
use crate::text::{gather, group_names};

/// The most nodes that are asked at once. Well below the usual limit of 1,024 open files.
pub(crate) const MAX_ASKING: usize = 128;
/// A node that takes longer than this to answer counts as down.
pub(crate) const NODE_TIMEOUT: Duration = Duration::from_secs(2);
/// Clock skew above this is reported. NTP keeps clocks far closer. The alert `EdkvClockSkew` uses the same bound.
const NOTABLE_SKEW_MS: u64 = 1000;
/// An admin operation that is not durable at this age is reported as pending, since a flush takes far less time.
const PENDING_AFTER_MS: u64 = 1000;

/// Each node's answer to `question`, by the node's id.
pub(crate) async fn ask_each<T>(
    client: &Client,
    nodes: &[NodeInfo],
    timeout: Duration,
    question: impl AsyncFn(&mut Connection) -> io::Result<T>,
) -> BTreeMap<String, io::Result<T>> {
    let ask = async |node: &NodeInfo| {
        let asking = async { question(&mut client.connection_to(&node.address).await?).await };
        let answer = tokio::time::timeout(timeout.min(NODE_TIMEOUT), asking).await;
        (node.id.clone(), answer.unwrap_or_else(|late| Err(late.into())))
    };
    stream::iter(nodes).map(ask).buffer_unordered(MAX_ASKING).collect().await
}

/// The nodes' replies, each from a slightly different moment.
pub(crate) struct ClusterStatus {
    pub(crate) nodes: Vec<Node>,
    /// The number of shards.
    pub(crate) shards: u32,
    /// For each group, the indexes in `nodes` of the nodes that hold a replica.
    holders: BTreeMap<u32, Vec<usize>>,
    /// The ids of the nodes that a refounding has left in another cluster.
    pub(crate) outsiders: Vec<String>,
}

#[derive(Serialize)]
pub(crate) struct Node {
    #[serde(flatten)]
    pub(crate) info: NodeInfo,
    pub(crate) status: Option<NodeStatus>,
    /// The error, if nothing answered at the node's address.
    pub(crate) error: Option<String>,
    /// The address at which the node answered instead, if any.
    pub(crate) answers_at: Option<String>,
    /// Why there is no status, if a different node answered at the address: which node, and advice for the operator.
    pub(crate) impostor: Option<String>,
}

/// One replica on a node that answered.
#[derive(Clone, Copy)]
pub(crate) struct Replica<'a> {
    pub(crate) node: &'a NodeInfo,
    pub(crate) state: &'a ReplicaStatus,
}

impl ClusterStatus {
    /// Asks the nodes that the cluster had when `client` connected.
    pub(crate) async fn take(client: &Client, timeout: Duration) -> Self {
        Self::ask(client, client.nodes(), timeout).await
    }

    /// Like [`take`](Self::take), but a node that is silent at its listed address counts if it answers at one of `seeds`.
    /// The list is out of date for a while after addresses have changed.
    pub(crate) async fn take_with_seeds(client: &Client, seeds: &[String], timeout: Duration) -> Self {
        let Self { mut nodes, shards, .. } = Self::take(client, timeout).await;
        let is_unlisted = |seed: &&String| nodes.iter().all(|node| node.info.address != **seed);
        let has_silent = nodes.iter().any(|node| node.error.is_some());
        let unlisted: Vec<_> = seeds.iter().filter(is_unlisted).filter(|_| has_silent).collect();
        let ask = async |seed| {
            let asking = async { client.connection_to_any_cluster(seed).await?.status().await };
            Some((seed, tokio::time::timeout(timeout.min(NODE_TIMEOUT), asking).await.ok()?.ok()?))
        };
        let answers = stream::iter(unlisted).map(|seed| ask(seed.as_str())).buffer_unordered(MAX_ASKING);
        let ours = client.seed_cluster_id().map(|id| ClusterId(id).to_string());
        for (seed, status) in answers.collect::<Vec<_>>().await.into_iter().flatten() {
            let silent = nodes.iter_mut().find(|node| node.info.id == status.node && node.error.is_some());
            if let Some(node) = silent.filter(|_| status.cluster_id == ours) {
                (node.status, node.answers_at) = (Some(status), Some(seed.to_owned()));
            }
        }
        Self::of(nodes, shards, client.named_cluster_id())
    }

    /// For a command that runs for long. Asks the nodes that the cluster has now, according to whichever of `known` has
    /// the latest placement, and leaves those in `known`.
    pub(crate) async fn follow(client: &Client, known: &mut Vec<NodeInfo>, timeout: Duration) -> Self {
        let first = Self::ask(client, known.clone(), timeout).await;
        match tokio::time::timeout(timeout.min(NODE_TIMEOUT), first.current_nodes(client)).await {
            Ok(Some(current)) if current != *known => {
                known.clone_from(&current);
                Self::ask(client, current, timeout).await
            }
            _ => first,
        }
    }

    /// The address of the member with the latest placement, if another member has an earlier one.
    pub(crate) fn address_of_node_ahead(&self) -> Option<&str> {
        let members = self.nodes.iter().filter(|node| !self.outsiders.contains(&node.info.id));
        let mut versions = members.filter_map(|node| Some((node.status.as_ref()?.placement_version, node)));
        let (latest, node) = versions.clone().max_by_key(|&(version, _)| version)?;
        versions.any(|(version, _)| version < latest).then(|| node.answers_at.as_deref().unwrap_or(&node.info.address))
    }

    /// The problem of a split's child that cannot get its slots, if there is one.
    pub(crate) fn unlisted_child(&self) -> Option<String> {
        let is_born = self.nodes.iter().flat_map(Node::serving).any(|replica| replica.shard == self.shards);
        let problem = || {
            format!(
                "The slots that a split has given to shard {} serve nobody until the meta group has a leader.",
                self.shards
            )
        };
        (is_born && self.leader(META_GROUP).is_none()).then(problem)
    }

    async fn current_nodes(&self, client: &Client) -> Option<Vec<NodeInfo>> {
        let versions = self.nodes.iter().filter_map(|node| Some((node.status.as_ref()?.placement_version, &node.info)));
        let (_, latest) = versions.max_by_key(|&(version, _)| version)?;
        client.connection_to(&latest.address).await.ok()?.nodes().await.ok()
    }

    pub(crate) async fn ask(client: &Client, nodes: Vec<NodeInfo>, timeout: Duration) -> Self {
        let permits = Arc::new(Semaphore::new(MAX_ASKING));
        let ask = |(place, info): (usize, NodeInfo)| {
            let (permits, client) = (permits.clone(), client.clone());
            async move {
                let _permit = permits.acquire().await;
                let asking = async { client.connection_to_any_cluster(&info.address).await?.status().await };
                let answer = tokio::time::timeout(timeout.min(NODE_TIMEOUT), asking)
                    .await
                    .unwrap_or_else(|late| Err(late.into()));
                (
                    place,
                    Node {
                        info,
                        error: answer.as_ref().err().map(ToString::to_string),
                        status: answer.ok(),
                        answers_at: None,
                        impostor: None,
                    },
                )
            }
        };
        let asking: JoinSet<_> = nodes.into_iter().enumerate().map(ask).collect();
        let mut nodes: Vec<_> = BTreeMap::from_iter(asking.join_all().await).into_values().collect();
        // The number of shards is that of the seed's cluster, so the replicas must be too.
        let ours = client.seed_cluster_id().map(|id| ClusterId(id).to_string());
        nodes.iter_mut().for_each(|node| node.disregard_unless_of(ours.as_deref()));
        Self::of(nodes, client.shard_count(), client.named_cluster_id())
    }

    /// `named` is the cluster id that the operator has given, if any.
    pub(crate) fn of(nodes: Vec<Node>, shards: u32, named: Option<&str>) -> Self {
        let (mut holders, outsiders) = (BTreeMap::<_, Vec<_>>::new(), outsiders(&nodes, named));
        for (place, node) in nodes.iter().enumerate().filter(|(_, node)| !outsiders.contains(&node.info.id)) {
            for replica in node.groups().filter(|replica| replica.shard < shards || replica.shard == META_GROUP) {
                holders.entry(replica.shard).or_default().push(place);
            }
        }
        Self { nodes, shards, holders, outsiders }
    }

    /// Fails with `failure` if no node gave its status, and one answered `NOPERM`. The nodes are then not known to be down.
    pub(crate) fn check_allowed(&self, failure: fn(&str) -> Failure) -> Result<(), Failure> {
        let refusal = self.nodes.iter().filter_map(|node| node.error.as_deref()).find(is_forbidden);
        refusal.filter(|_| self.nodes.iter().all(|node| node.status.is_none())).map(failure).map_or(Ok(()), Err)
    }

    /// The cluster's name.
    pub(crate) fn cluster(&self) -> &str {
        self.any_status().map_or("", |status| &status.cluster)
    }

    /// The cluster's first id, in hex.
    pub(crate) fn cluster_id(&self) -> &str {
        self.any_status().and_then(|status| status.cluster_id.as_deref()).unwrap_or_default()
    }

    /// The number of every shard, and then of the meta group.
    pub(crate) fn groups(&self) -> impl Iterator<Item = u32> + use<> {
        (0..self.shards).chain([META_GROUP])
    }

    pub(crate) fn replicas(&self, group: u32) -> impl Iterator<Item = Replica<'_>> {
        let nodes = self.holders.get(&group).into_iter().flatten().map(|&place| &self.nodes[place]);
        nodes.filter_map(move |node| {
            Some(Replica { node: &node.info, state: node.groups().find(|it| it.shard == group)? })
        })
    }

    /// The replica that serves the group. If two claim to, the one with the later epoch is returned.
    pub(crate) fn leader(&self, group: u32) -> Option<Replica<'_>> {
        self.replicas(group).filter(|replica| replica.state.serving).max_by_key(|replica| replica.state.epoch)
    }

    fn quorum_status(&self, group: u32) -> QuorumStatus {
        // A node that is waiting to join has lost all the data that it held.
        let lost = ReplicaStatus { has_lost_data: true, ..ReplicaStatus::default() };
        let waiting = self.nodes.iter().filter(|node| node.status.as_ref().is_some_and(|it| it.cluster_id.is_none()));
        let replicas = self.replicas(group).map(|replica| (replica.node.id.as_str(), replica.state));
        QuorumStatus::of(&replicas.chain(waiting.map(|node| (node.info.id.as_str(), &lost))).collect::<Vec<_>>())
    }

    /// Whether the group serves, and the replicas that answered are a quorum. To serve is not enough, since a lease
    /// outlasts its quorum.
    pub(crate) fn serves_with_quorum(&self, group: u32) -> bool {
        let without_lease = |it: Replica| (it.node.id.clone(), ReplicaStatus { serving: false, ..it.state.clone() });
        let replicas: Vec<_> = self.replicas(group).map(without_lease).collect();
        let replicas: Vec<_> = replicas.iter().map(|(id, state)| (id.as_str(), state)).collect();
        self.leader(group).is_some() && QuorumStatus::of(&replicas) == QuorumStatus::Led
    }

    /// The groups with a recovery that has closed them, and has not finished.
    pub(crate) fn pending_recoveries(&self) -> Vec<u32> {
        self.groups().filter(|&group| self.replicas(group).any(|replica| is_pending(replica.state))).collect()
    }

    /// Whether the meta group holds a change that is not known to be durable, and is not about to become durable.
    pub(crate) fn has_pending_admin_op(&self) -> bool {
        let statuses = || self.nodes.iter().filter_map(|node| node.status.as_ref());
        statuses().filter_map(|it| it.unconfirmed_version).max() > statuses().map(|it| it.placement_version).max()
            && self.leader(META_GROUP).is_none_or(|leader| leader.state.window_age_ms > PENDING_AFTER_MS)
    }

    /// The problem that a replica reports. Omitted if disks are lost and the replica does not know that, because its
    /// advice would be to start nodes that are already running.
    fn remark(&self, replica: &ReplicaStatus) -> Option<String> {
        let is_misled =
            || !replica.suspects_data_loss && matches!(self.quorum_status(replica.shard), QuorumStatus::DisksLost);
        replica.problem.clone().filter(|_| !is_misled())
    }

    /// Advice for `group`, which no replica serves.
    fn advice(&self, group: u32) -> String {
        // A voter that counts as missing although its replica has answered holds another history.
        let is_down = |id: &&String| self.replicas(group).all(|replica| replica.node.id != **id);
        let mut followed = self.replicas(group).filter_map(|it| Some((&it.node.id, it.state.leader.as_ref()?)));
        if let Some((follower, leader)) = followed.find(|(_, leader)| is_down(leader)) {
            return format!(
                "{follower} follows {leader}, which does not answer this command. The cluster may be well: ask again, and \
                 check the network from here."
            );
        }
        match self.quorum_status(group) {
            QuorumStatus::Waiting(missing) if !missing.iter().all(|id| is_down(&id)) => {
                let down: Vec<_> = missing.iter().filter(is_down).cloned().collect();
                let start = if down.is_empty() { String::new() } else { format!(" Start {}.", down.join(" and ")) };
                format!(
                    "its running replicas hold different histories, as when a node has missed a recovery.{start} If this \
                    lasts, `edkv recover` brings them together, and may lose synced puts."
                )
            }
            quorum_status => advice(quorum_status),
        }
    }

    /// Names the nodes that are not known to enforce the latest users.
    fn users_problem(&self) -> Option<String> {
        let version = |node: &Node| node.status.as_ref().map_or(0, |status| status.users_version);
        let latest = self.nodes.iter().map(version).max()?;
        let behind = Vec::from_iter(self.nodes.iter().filter(|node| version(node) < latest).map(|it| &*it.info.id));
        (!behind.is_empty()).then(|| {
            format!(
                "The latest change to the users is not known to have reached {}, so a revoked password or right may still \
                work there. A node learns of the change when it reaches the others.",
                behind.join(" and ")
            )
        })
    }

    /// Every problem found, each with advice for the operator.
    pub(crate) fn problems(&self) -> Vec<String> {
        let unserved = (0..self.shards).filter(|&shard| self.leader(shard).is_none());
        let advised = unserved.map(|shard| (shard, self.advice(shard)));
        let mut problems: Vec<_> = gather(advised).map(|advice| format!("Nobody serves {advice}")).collect();
        if self.leader(META_GROUP).is_none() {
            let advice = match self.quorum_status(META_GROUP) {
                QuorumStatus::NoCopy => {
                    "no running node has a replica of it. Start its nodes with their disks if you can. \
                    If not, `edkv recover` rebuilds it from the placement that every node keeps."
                        .into()
                }
                _ => self.advice(META_GROUP),
            };
            problems
                .push(format!("Nobody leads the meta group, so nodes cannot be added, removed or repaired: {advice}"));
        }
        if self.has_pending_admin_op() {
            problems.push(
                "An admin operation is pending: the meta group holds a change that is not known to be durable, and that \
                 may take effect later. Repeat the command to finish it, or run the opposite command to cancel it."
                    .into(),
            );
        }
        if !self.outsiders.is_empty() && self.holders.is_empty() {
            problems.push(
                "Recoveries have left the nodes in several clusters, and nothing shows which is in use, so this report \
                 counts no replica. Name one with `--cluster-id`. `edkv recover` lists them."
                    .into(),
            );
        } else if !self.outsiders.is_empty() {
            problems.push(format!(
                "A recovery has left {} in another cluster than the other nodes, and this report counts none of their \
                 replicas. If this lasts, run `edkv recover`, which shows how to bring them together.",
                self.outsiders.join(" and ")
            ));
        }
        problems.extend(self.users_problem());
        let pending = self.pending_recoveries();
        if !pending.is_empty() {
            problems.push(format!(
                "A recovery of {} is pending. If no `edkv recover` is running, run it again to finish.",
                group_names(&pending)
            ));
        }
        for node in &self.nodes {
            let NodeInfo { id, address, .. } = &node.info;
            if node.is_crowded() {
                problems.push(format!("Node {id} runs, but has no room even for an operator's connection. Try again."));
            } else if let Some(error) = &node.error {
                let next = node.answers_at.as_ref().map_or("Start it, or check the network.".to_owned(), |seed| {
                    format!("It does at {seed}. If its address has just changed, ask again. If not, check the network.")
                });
                problems.push(format!("Node {id} does not answer at {address} ({error}). {next}"));
            }
            problems.extend(node.clock_problem());
            problems.extend(node.impostor.iter().map(|who| format!("At the address of {id}, {address}, {who}")));
            problems
                .extend(node.status.iter().flat_map(|it| &it.problems).map(|problem| format!("On {id}, {problem}")));
            if node.is_disk_full() {
                problems.push(format!("On {id}, {}.", DiskStatus::ADVICE));
            }
            problems.extend(node.memory_problem());
            let remarks = node.replicas().filter_map(|replica| Some((replica.shard, self.remark(replica)?)));
            problems.extend(gather(remarks).map(|remark| format!("On {id}, {remark}")));
            let meta_group = node.status.iter().filter_map(|status| self.remark(status.meta_group.as_ref()?));
            problems.extend(meta_group.map(|problem| format!("On {id}, the meta group: {problem}")));
        }
        problems.extend(self.repairs().iter().map(|repair| repair.text.clone()));
        problems
    }

    /// The state of automatic repair, according to the meta group's leader.
    pub(crate) fn repairs(&self) -> &[RepairStatus] {
        let leader = self.leader(META_GROUP).and_then(|it| self.nodes.iter().find(|node| node.info.id == it.node.id));
        leader.and_then(|node| node.status.as_ref()).map_or(&[], |status| &status.repairs)
    }

    fn any_status(&self) -> Option<&NodeStatus> {
        self.nodes.iter().filter_map(|node| node.status.as_ref()).max_by_key(|status| status.cluster_id.is_some())
    }
}

/// The nodes outside the cluster that has the `named` id, and that descends from every other such cluster. If there is no
/// such cluster, that is every node, since no count shows which of two rivals is in use.
fn outsiders(nodes: &[Node], named: Option<&str>) -> Vec<String> {
    let founded = || nodes.iter().flat_map(|node| &node.status).filter_map(|it| Some((it.founding_id.as_deref()?, it)));
    let mut parts = BTreeMap::<&str, BTreeSet<&str>>::new();
    for (id, status) in founded() {
        parts.entry(id).or_default().extend(status.cluster_ids.iter().map(String::as_str).chain([id]));
    }
    if let Some(named) = named.filter(|named| parts.values().any(|ids| ids.contains(named))) {
        parts.retain(|_, ids| ids.contains(named));
    }
    let ours = parts.iter().find(|(_, ids)| parts.keys().all(|other| ids.contains(other))).map(|(&id, _)| id);
    founded().filter(|&(id, _)| Some(id) != ours).map(|(_, it)| it.node.clone()).collect()
}

/// The advice that a group's condition alone gives, if no replica serves the group.
fn advice(quorum_status: QuorumStatus) -> String {
    match quorum_status {
        QuorumStatus::Led | QuorumStatus::LosingQuorum => {
            "its leader is not serving at the moment; see what its replicas say.".into()
        }
        QuorumStatus::Electing => {
            "enough replicas are running to elect a leader. If this lasts, check the network between them.".into()
        }
        QuorumStatus::Closed => "a recovery is pending.".into(),
        QuorumStatus::Waiting(missing) => format!(
            "too few replicas are running with disks known to be current. Start {}. If those disks are gone for \
             good, `edkv recover` goes on without them, and may lose synced puts.",
            missing.join(" and ")
        ),
        QuorumStatus::DisksLost => {
            "half or more of its disks have lost data. Put one of them back if you can (see \"Recovery\" in the operator's \
            guide). If that does not help, `edkv recover` goes on from what is left, and may lose synced puts."
                .into()
        }
        QuorumStatus::NoCopy => {
            "no running node has a copy. Start its nodes with their disks if you can. If every copy is \
            gone, it stays down until you choose what it holds: `edkv recover --from BACKUP`, or `--empty`."
                .into()
        }
    }
}

impl Node {
    /// Whether the node refused the connection for lack of room.
    pub(crate) fn is_crowded(&self) -> bool {
        self.error.as_deref() == Some(NO_ROOM_FOR_CLIENTS)
    }

    /// The node's replicas of shards, without the meta group.
    pub(crate) fn replicas(&self) -> impl Iterator<Item = &ReplicaStatus> {
        self.status.iter().flat_map(|status| &status.replicas)
    }

    pub(crate) fn serving(&self) -> impl Iterator<Item = &ReplicaStatus> {
        self.replicas().filter(|replica| replica.serving)
    }

    pub(crate) fn is_disk_full(&self) -> bool {
        self.status.as_ref().is_some_and(|status| status.disk.is_full)
    }

    /// Whether the node runs with an earlier certificate than its files hold. It would not come back from a restart.
    pub(crate) fn has_unusable_certificate_files(&self) -> bool {
        self.status.iter().flat_map(|status| &status.certificates).any(|it| it.reload_problem.is_some())
    }

    /// Writes cannot take the keys beyond their share, but a lower limit, a snapshot or fragmentation can leave them there.
    pub(crate) fn memory_problem(&self) -> Option<String> {
        let status = self.status.as_ref().filter(|status| status.memory_bytes > status.memory.max_key_bytes)?;
        let [used, share] = [status.memory_bytes, status.memory.max_key_bytes].map(indicatif::HumanBytes);
        let reserve = match (status.memory.max_key_bytes + status.memory.reserve_bytes).checked_sub(status.memory_bytes)
        {
            Some(left @ 1..) => format!(" Durable keys have {} left in reserve.", indicatif::HumanBytes(left)),
            _ => String::new(),
        };
        Some(format!(
            "On {}, the keys take {used}, and their share of max_memory is {share}, so puts get OOM.{reserve} Delete keys, \
             raise max_memory, or add a node.",
            self.info.id
        ))
    }

    pub(crate) fn is_ready(&self) -> bool {
        self.status.as_ref().is_some_and(|status| status.ready)
    }

    pub(crate) fn state(&self) -> &'static str {
        match self.status.as_ref().map(|status| (status.ready, status.draining)) {
            None if self.impostor.is_some() => "wrong node",
            None if self.is_crowded() => "full",
            None => "down",
            Some(_) if self.status.as_ref().is_some_and(|status| status.cluster_id.is_none()) => "waiting to join",
            Some((true, false)) if self.status.as_ref().is_some_and(|status| status.aside_for.is_some()) => {
                "ready, aside"
            }
            Some((true, false)) => "ready",
            Some((true, true)) => "ready, draining",
            Some((false, false)) => "not ready",
            Some((false, true)) => "not ready, draining",
        }
    }

    fn clock_problem(&self) -> Option<String> {
        let (skew_ms, step_ms) = self.status.as_ref().map(|it| (it.clock_skew_ms, it.unconfirmed_step_ms))?;
        if step_ms > NOTABLE_SKEW_MS && skew_ms.unsigned_abs() <= NOTABLE_SKEW_MS {
            let (id, by) = (&self.info.id, humantime::format_duration(Duration::from_secs(step_ms / 1000)));
            return Some(format!(
                "The wall clock of {id} has jumped {by} ahead, so keys whose expiry is in doubt are refused. Set the clock \
                 back, or if it is right, run `edkv node confirm-clocks`."
            ));
        }
        let by = humantime::format_duration(Duration::from_secs((skew_ms.unsigned_abs() + 500) / 1000));
        let (id, way) = (&self.info.id, if skew_ms > 0 { "ahead of" } else { "behind" });
        (skew_ms.unsigned_abs() > NOTABLE_SKEW_MS).then(|| {
            format!(
                "The wall clock of {id} is {by} {way} the other replicas' clocks. Keys expire by the majority's time, \
                 so correct it before another goes wrong."
            )
        })
    }

    /// Discards the status if it came from a different node, or from a cluster other than `cluster_id`.
    fn disregard_unless_of(&mut self, cluster_id: Option<&str>) {
        self.impostor = self.status.as_ref().and_then(|status| match status.cluster_id.as_deref().zip(cluster_id) {
            Some((other, cluster_id)) if other != cluster_id => Some(format!(
                "runs a node of another cluster, whose id is {other} and not {cluster_id}. They exchange nothing. This \
                 report follows most of the nodes in --addr, so first check which cluster is the one in use. Then give \
                 each node of the other its own data directory back, or move that one away to have the node rebuilt."
            )),
            _ => (status.node != self.info.id).then(|| format!("runs node {}. Check the addresses.", status.node)),
        });
        self.status.take_if(|_| self.impostor.is_some());
    }

    fn groups(&self) -> impl Iterator<Item = &ReplicaStatus> {
        self.replicas().chain(self.status.iter().flat_map(|status| &status.meta_group))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The advice for a shard of three unverified replicas. A node with no history is down.
    fn advice_for(histories: [Option<&str>; 3]) -> String {
        let ids = ["a0", "b0", "c0"].map(str::to_owned);
        let node = |(id, history): (&String, Option<&str>)| {
            let (history, voters) = (history.map(str::to_owned), ids.to_vec());
            let replicas = vec![ReplicaStatus { history: history.clone(), voters, ..ReplicaStatus::default() }];
            let status = history.map(|_| NodeStatus { cluster_id: Some("1".into()), replicas, ..Default::default() });
            let info = NodeInfo { id: id.clone(), zone: id[..1].into(), address: String::new(), replica: None };
            Node { info, status, error: None, answers_at: None, impostor: None }
        };
        ClusterStatus::of(ids.iter().zip(histories).map(node).collect(), 1, None).problems().remove(0)
    }

    #[test]
    fn nobody_is_asked_to_start_a_node_that_runs_with_another_history() {
        let advice = advice_for([Some("1"), Some("2"), Some("1")]);
        assert!(advice.contains("different histories") && !advice.contains("Start"), "{advice}");
        let advice = advice_for([Some("1"), Some("2"), None]);
        assert!(advice.contains("different histories") && advice.contains("Start c0."), "{advice}");
        let advice = advice_for([Some("1"), None, None]);
        assert!(!advice.contains("different histories") && advice.contains("Start b0 and c0."), "{advice}");
    }
}
