//! `edkv status`: asks every node about itself, and puts the answers together.

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use comfy_table::{Table, presets};
use edkv_client::{Client, NodeInfo, ShardInfo};
use edkv_wire::status::{NodeStatus, ReplicaStatus};
use serde::Serialize;
use serde_json::json;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

use crate::remote::{Exit, Remote, Report, line};

/// How many nodes are asked at once: well within the usual limit of 1,024 open files.
const MAX_ASKING: usize = 128;
/// A node that takes longer than this to describe itself counts as down.
const NODE_PATIENCE: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub(crate) struct Args {
    /// List every shard too
    #[arg(long)]
    shards: bool,
    #[command(flatten)]
    remote: Remote,
}

#[derive(Serialize)]
struct Node {
    #[serde(flatten)]
    info: NodeInfo,
    status: Option<NodeStatus>,
    /// Why there is no status.
    error: Option<String>,
}

#[derive(Serialize)]
struct Shard {
    shard: u32,
    home_zone: String,
    at_home: bool,
    replicas: Vec<String>,
    /// The node that says that it serves the shard, and its replica.
    leader: Option<String>,
    state: Option<ReplicaStatus>,
}

pub(crate) fn run(args: Args) -> anyhow::Result<ExitCode> {
    args.remote.run(async |client| {
        let nodes = ask_nodes(&client, args.remote.timeout.min(NODE_PATIENCE)).await;
        let shards = find_leaders(client.shards(), &nodes);
        let serving = shards.iter().filter(|shard| shard.leader.is_some()).count();
        let ready = nodes.iter().filter(|node| node.status.as_ref().is_some_and(|status| status.ready)).count();
        let (exit, health) = match (serving == shards.len(), ready == nodes.len()) {
            (true, true) => (Exit::Done, "healthy"),
            (true, false) => (Exit::Degraded, "degraded"),
            (false, _) => (Exit::Unavailable, "unavailable"),
        };
        let cluster = nodes.iter().find_map(|node| node.status.as_ref()).map_or("", |status| &status.cluster);
        let at_home = shards.iter().filter(|shard| shard.at_home).count();
        let problems = problems(&nodes, &shards);

        let mut parts = vec![
            format!(
                "Cluster {cluster} is {health}: {serving} of {} shards serve ({at_home} from home), \
                 and {ready} of {} nodes are ready.",
                shards.len(),
                nodes.len()
            ),
            node_table(&nodes),
        ];
        parts.extend(args.shards.then(|| shard_table(&shards)));
        parts.extend((!problems.is_empty()).then(|| problems.join("\n")));
        let json =
            json!({ "cluster": cluster, "health": health, "nodes": nodes, "shards": shards, "problems": problems });
        Ok(Report { exit, text: line(parts.join("\n\n")), advice: String::new(), json })
    })
}

async fn ask_nodes(client: &Client, patience: Duration) -> Vec<Node> {
    let turns = Arc::new(Semaphore::new(MAX_ASKING));
    let ask = |(position, info): (usize, NodeInfo)| {
        let (turns, client) = (turns.clone(), client.clone());
        async move {
            let _turn = turns.acquire().await;
            let asked =
                tokio::time::timeout(patience, async { client.connection_to(&info.address).await?.status().await });
            let answer = asked.await.unwrap_or_else(|_| Err(std::io::ErrorKind::TimedOut.into()));
            (position, Node { info, error: answer.as_ref().err().map(ToString::to_string), status: answer.ok() })
        }
    };
    let asking: JoinSet<_> = client.nodes().into_iter().enumerate().map(ask).collect();
    BTreeMap::from_iter(asking.join_all().await).into_values().collect()
}

impl Node {
    fn replicas(&self) -> impl Iterator<Item = &ReplicaStatus> {
        self.status.iter().flat_map(|status| &status.replicas)
    }

    fn serving(&self) -> impl Iterator<Item = &ReplicaStatus> {
        self.replicas().filter(|replica| replica.serving)
    }
}

fn find_leaders(shards: Vec<ShardInfo>, nodes: &[Node]) -> Vec<Shard> {
    let mut claims: Vec<_> = nodes.iter().flat_map(|node| node.serving().map(move |replica| (node, replica))).collect();
    // The nodes answer at different moments, so two may claim one shard. The later epoch overwrites the earlier.
    claims.sort_by_key(|(_, replica)| replica.epoch);
    let leaders: BTreeMap<_, _> = claims.into_iter().map(|claim| (claim.1.shard, claim)).collect();
    let describe = |ShardInfo { shard, home_zone, replicas, .. }| {
        let (node, state) = leaders.get(&shard).copied().unzip();
        let at_home = node.is_some_and(|node| node.info.zone == home_zone);
        Shard {
            shard,
            home_zone,
            at_home,
            replicas,
            leader: node.map(|node| node.info.id.clone()),
            state: state.cloned(),
        }
    };
    shards.into_iter().map(describe).collect()
}

fn problems(nodes: &[Node], shards: &[Shard]) -> Vec<String> {
    let mut problems = Vec::new();
    for node in nodes {
        let NodeInfo { id, address, .. } = &node.info;
        if let Some(error) = &node.error {
            problems.push(format!("Node {id} does not answer at {address} ({error}). Start it, or check the network."));
        }
        if let Some(problem) = node.status.as_ref().and_then(|status| status.registry_problem.as_ref()) {
            problems.push(format!("On {id}, the registry (only `edkv node` needs it): {problem}"));
        }
        let mut shards_by_problem = BTreeMap::<_, Vec<_>>::new();
        for replica in node.replicas() {
            replica
                .problem
                .iter()
                .for_each(|problem| shards_by_problem.entry(problem).or_default().push(replica.shard));
        }
        problems
            .extend(shards_by_problem.iter().map(|(problem, shards)| format!("On {id}, {}: {problem}", list(shards))));
    }
    let leaderless: Vec<_> = shards.iter().filter(|shard| shard.leader.is_none()).map(|shard| shard.shard).collect();
    if !leaderless.is_empty() {
        problems.push(format!("Nobody serves {}. A shard needs a majority of its replicas.", list(&leaderless)));
    }
    problems
}

/// Shard numbers, in order, as `shards 0-3, 7`.
fn list(shards: &[u32]) -> String {
    let runs = shards.chunk_by(|one, next| one + 1 == *next).map(|run| match run {
        [first, .., last] => format!("{first}-{last}"),
        _ => run[0].to_string(),
    });
    format!("shard{} {}", if shards.len() == 1 { "" } else { "s" }, runs.collect::<Vec<_>>().join(", "))
}

fn node_table(nodes: &[Node]) -> String {
    let row = |node: &Node| {
        let mut row = vec![node.info.id.clone(), node.info.zone.clone(), node.info.address.clone()];
        match &node.status {
            None => row.push("down".into()),
            Some(status) => row.extend([
                if status.ready { "ready" } else { "not ready" }.to_owned()
                    + if status.draining { ", draining" } else { "" },
                format!("{} of {}", node.serving().count(), status.replicas.len()),
                node.replicas().map(|replica| replica.keys).sum::<u64>().to_string(),
                indicatif::HumanBytes(status.memory_bytes).to_string(),
            ]),
        }
        row
    };
    table(&["NODE", "ZONE", "ADDRESS", "STATE", "LEADS", "KEYS", "MEMORY"], nodes.iter().map(row))
}

fn shard_table(shards: &[Shard]) -> String {
    let row = |shard: &Shard| {
        let leader = shard.leader.as_deref().unwrap_or("none").to_owned();
        let mut row = vec![shard.shard.to_string(), shard.home_zone.clone(), shard.replicas.join(" "), leader];
        let figures = |state: &ReplicaStatus| [state.epoch, state.cuts, state.keys, state.window_entries];
        row.extend(shard.state.iter().flat_map(figures).map(|figure| figure.to_string()));
        row
    };
    table(&["SHARD", "HOME", "REPLICAS", "LEADER", "EPOCH", "CUTS", "KEYS", "SPECULATIVE"], shards.iter().map(row))
}

fn table(header: &[&str], rows: impl Iterator<Item = Vec<String>>) -> String {
    Table::new().load_preset(presets::NOTHING).set_header(header).add_rows(rows).trim_fmt()
}
