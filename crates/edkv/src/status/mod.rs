//! `edkv status`: prints a [`ClusterStatus`] as text and tables.

mod brief;
mod memory;

use std::collections::BTreeSet;
use std::process::ExitCode;

use edkv_client::ShardInfo;
use edkv_wire::META_GROUP;
use edkv_wire::status::ReplicaStatus;
use serde::Serialize;
use serde_json::json;

use self::memory::MemoryUse;
use crate::cluster_status::{ClusterStatus, Node};
use crate::remote::{Exit, Remote, Report, line};
use crate::standby::Roles;
use crate::text::{gather, key_count, table};
use crate::upgrade::Upgrade;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// Also list every shard
    #[arg(long)]
    shards: bool,
    /// List every node and every problem, even in a cluster of over 32 nodes
    #[arg(long)]
    nodes: bool,
    /// Name the key prefixes that take the most memory, even if no node is nearly full
    #[arg(long)]
    memory: bool,
    #[command(flatten)]
    remote: Remote,
}

#[derive(Serialize)]
struct Shard {
    shard: u32,
    home_zone: String,
    at_home: bool,
    replicas: Vec<String>,
    /// The node that reports serving the shard. `state` is the status of that node's replica.
    leader: Option<String>,
    state: Option<ReplicaStatus>,
}

pub(crate) fn run(args: Args) -> anyhow::Result<ExitCode> {
    args.remote.observe(async |client| {
        let (client, cluster_status) = args.remote.survey(client).await?;
        let (nodes, cluster, unserved) = (&cluster_status.nodes, cluster_status.cluster(), cluster_status.unlisted_child());
        let roles = Roles::of(&cluster_status, client.shard_count());
        let archives = crate::archive::Archives::of(&cluster_status, client.shard_count());
        let shards: Vec<_> = client.shards().into_iter().map(|info| describe(info, &cluster_status)).collect();
        let problems = Vec::from_iter(unserved.iter().cloned().chain(archives.problem()).chain(roles.problem()).chain(roles.problems_of_copies()).chain(cluster_status.problems()).chain(missing_votes(&shards, nodes)));
        let serving = shards.iter().filter(|shard| shard.leader.is_some()).count();
        let ready = nodes.iter().filter(|node| node.is_ready() && node.error.is_none()).count();
        let pending = cluster_status.pending_recoveries();
        let is_whole = cluster_status.leader(META_GROUP).is_some() && shards.iter().all(|shard| shard.is_whole(&cluster_status));
        let has_room = !nodes.iter().any(|node| node.is_disk_full() || node.memory_problem().is_some());
        let is_settled = pending.is_empty() && !cluster_status.has_pending_admin_op() && !roles.is_behind() && archives.problem().is_none();
        let can_restart = !nodes.iter().any(Node::has_unusable_certificate_files);
        let serves_every_slot = serving == shards.len() && unserved.is_none() && !roles.is_stopped();
        let (exit, health) = match (serves_every_slot, ready == nodes.len() && is_whole && has_room && can_restart && is_settled) {
            (true, true) => (Exit::Done, "healthy"),
            (true, false) => (Exit::Degraded, "degraded"),
            (false, _) => (Exit::Unavailable, "unavailable"),
        };
        let id = client.cluster_id().unwrap_or_else(|| cluster_status.cluster_id().to_owned());
        let at_home = shards.iter().filter(|shard| shard.at_home).count();

        let mut parts = vec![
            format!(
                "Cluster {cluster} is {health}: {serving} of {} shards serve ({at_home} from home), \
                 and {ready} of {} nodes are ready.\nIts id is {id}.",
                shards.len(),
                nodes.len()
            ),
        ];
        parts.extend(archives.summary().or(roles.summary()));
        let is_brief = nodes.len() > brief::MOST_NODES && !args.nodes;
        parts.push(if is_brief { brief::nodes(nodes) } else { node_table(nodes.iter()) });
        let upgrade = Upgrade::of(&cluster_status);
        parts.extend(upgrade.is_under_way().then(|| upgrade.summary()));
        let memory = MemoryUse::of_fullest(&client, nodes, args.memory).await;
        parts.extend(memory.as_ref().map(MemoryUse::summary));
        parts.extend(args.shards.then(|| shard_table(&shards)));
        let shown = if is_brief { &brief::problems(&problems, nodes) } else { &problems };
        parts.extend((!shown.is_empty()).then(|| shown.join("\n")));
        let json =
            json!({ "cluster": cluster, "cluster_id": id, "cluster_version": upgrade.version, "role": roles.name(), "lag_ms": roles.lag_ms(), "archive": archives.written, "health": health, "nodes": nodes, "shards": shards, "pending_recoveries": pending, "pending_admin_op": cluster_status.has_pending_admin_op(), "repairs": cluster_status.repairs(), "memory": memory, "problems": problems });
        Ok(Report { exit, text: line(parts.join("\n\n")), advice: String::new(), json })
    })
}

impl Shard {
    /// Whether every node that should hold a replica holds one that votes. Readiness is not enough: a node that has not yet heard
    /// of a move to it still reports ready, and so does a learner.
    fn is_whole(&self, cluster_status: &ClusterStatus) -> bool {
        let holds = |id: &String| cluster_status.replicas(self.shard).any(|replica| replica.node.id == *id);
        self.replicas.iter().all(|id| holds(id) && !self.lacks_vote_of(id)) && self.state.is_some()
    }

    /// Whether the leader counts node `id` in no majority.
    fn lacks_vote_of(&self, id: &String) -> bool {
        self.state.as_ref().is_some_and(|it| !it.voters.contains(id) || it.set_aside.contains(id))
    }
}

/// The replicas without a vote on nodes that are ready, and so report no problem of their own.
fn missing_votes(shards: &[Shard], nodes: &[Node]) -> Vec<String> {
    let ready = BTreeSet::from_iter(nodes.iter().filter(|node| node.is_ready()).map(|node| &node.info.id));
    let replicas = shards.iter().flat_map(|shard| shard.replicas.iter().map(move |id| (shard, id)));
    let remarks = replicas.filter(|(shard, id)| ready.contains(id) && shard.lacks_vote_of(id)).map(|(shard, id)| {
        (shard.shard, format!("{id} has no vote yet. If this lasts, check that its disk keeps up with the writes."))
    });
    gather(remarks).map(|remark| format!("In {remark}")).collect()
}

fn describe(ShardInfo { shard, home_zone, replicas, .. }: ShardInfo, cluster_status: &ClusterStatus) -> Shard {
    let (node, state) = cluster_status.leader(shard).map(|leader| (leader.node, leader.state.clone())).unzip();
    let at_home = node.is_some_and(|node| node.zone == home_zone);
    Shard { shard, home_zone, at_home, replicas, leader: node.map(|node| node.id.clone()), state }
}

fn node_table<'a>(nodes: impl Iterator<Item = &'a Node>) -> String {
    let row = |node: &Node| {
        let mut row =
            vec![node.info.id.clone(), node.info.zone.clone(), node.info.address.clone(), node.state().into()];
        if let Some(status) = &node.status {
            row.extend([
                format!("{} of {}", node.serving().count(), status.replicas.len()),
                key_count(node.replicas()),
                indicatif::HumanBytes(status.memory_bytes).to_string(),
                indicatif::HumanBytes(status.disk.growth_bytes).to_string(),
                status.versions.newest.to_string(),
            ]);
        }
        row
    };
    table(&["NODE", "ZONE", "ADDRESS", "STATE", "LEADS", "KEYS", "MEMORY", "DISK ROOM", "VERSION"], nodes.map(row))
}

fn shard_table(shards: &[Shard]) -> String {
    let row = |shard: &Shard| {
        let leader = shard.leader.as_deref().unwrap_or("none").to_owned();
        let mut row = vec![shard.shard.to_string(), shard.home_zone.clone(), shard.replicas.join(" "), leader];
        let figures = |state: &ReplicaStatus| {
            [state.epoch.to_string(), state.cuts.to_string(), key_count([state]), state.window_entries.to_string()]
        };
        row.extend(shard.state.iter().flat_map(figures));
        row
    };
    table(&["SHARD", "HOME", "REPLICAS", "LEADER", "EPOCH", "CUTS", "KEYS", "SPECULATIVE"], shards.iter().map(row))
}

#[cfg(test)]
mod tests {
    use edkv_client::NodeInfo;
    use edkv_wire::status::NodeStatus;

    use super::*;

    #[test]
    fn a_shard_is_whole_only_once_each_of_its_replicas_votes() {
        let names = |ids: &[&str]| Vec::from_iter(ids.iter().map(|&id| id.to_owned()));
        let judge = |voters, set_aside| {
            let node = |id: &str| {
                let (voters, set_aside) = (names(voters), names(set_aside));
                let replicas = vec![ReplicaStatus { serving: id == "a0", voters, set_aside, ..Default::default() }];
                let status = NodeStatus { cluster_id: Some("1".into()), ready: true, replicas, ..Default::default() };
                let info = NodeInfo { id: id.into(), zone: id[..1].into(), address: id.into(), replica: None };
                Node { info, status: Some(status), error: None, answers_at: None, impostor: None }
            };
            let (holders, home_zone) = (["a0", "b0", "c1"], "a".to_owned());
            let status = ClusterStatus::of(holders.map(node).into(), 1, None);
            let info =
                ShardInfo { shard: 0, slots: 0..=16_383, epoch: 1, leader: None, home_zone, replicas: names(&holders) };
            let shard = describe(info, &status);
            (shard.is_whole(&status), missing_votes(&[shard], &status.nodes))
        };
        let problem = "In shard 0: c1 has no vote yet. If this lasts, check that its disk keeps up with the writes.";
        assert_eq!(judge(&["a0", "b0", "c1"], &[]), (true, vec![]));
        assert_eq!(judge(&["a0", "b0", "c0"], &[]), (false, vec![problem.into()]), "c1 is a learner");
        assert_eq!(judge(&["a0", "b0", "c1"], &["c1"]), (false, vec![problem.into()]));
    }
}
