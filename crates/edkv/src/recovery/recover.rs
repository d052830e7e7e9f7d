//! `edkv recover`: the flags and the I/O. The recovery steps are in [`edkv_core::recovery`].

use edkv_wire::META_GROUP;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::Result;
use edkv_acl::Users;
use edkv_client::{Client, Connection, NodeInfo};
use edkv_cluster::{Node, Placement};
use edkv_core::bootstrap;
use edkv_core::recovery::{
    self, Chunks, Command, Environment, Options, Plan, Problem, Progress, Reply, Request, Source,
};
use edkv_wire::resp;
use futures_util::{StreamExt, stream};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

use super::patience::Patience;
use super::sources::{self, Files};
use super::users;
use super::wording::{explain, name_the_id, report, warning};
use crate::cluster_status::{ClusterStatus, MAX_ASKING};
use crate::init::STREAM_IDS_AHEAD;
use crate::node::placement;
use crate::remote::clusters::Clusters;
use crate::remote::{Exit, Failure, Remote};
use crate::text::{group_names, shard_range};

/// How many leases a group that was not recovered has to show a leader, and (below) how often the nodes are asked.
const LEASES_TO_ELECT: u32 = 10;
const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub(crate) struct Args {
    /// Recover only these shards, such as 0-7,12 [default: all that have lost their quorum]. If the meta group has lost
    /// its quorum, it is recovered first
    #[arg(long, alias = "shard", value_delimiter = ',', value_parser = shard_range)]
    shards: Vec<RangeInclusive<u32>>,
    // Off by default. Brings back a shard that has lost every copy. Off because the shard then has only the backup's
    // keys. Use it when no replica is left. See docs/operations/recovery.md.
    /// Restore from this backup (a directory, one shard's file, or s3://BUCKET/PREFIX). Applies to --shards, or else to
    /// the shards with no copy left
    #[arg(long, value_name = "BACKUP", group = "choice")]
    from: Option<PathBuf>,
    // Off by default. Lets a shard that has lost every copy serve again. Off because it gives up the shard's keys. Use
    // it when no replica and no backup is left. See docs/operations/recovery.md.
    /// Restart with no keys. Applies to --shards, or else to the shards with no copy left
    #[arg(long, group = "choice")]
    empty: bool,
    // Empty by default. Lets a recovery go on although silent nodes could be a quorum. Empty because they could then confirm
    // puts of the old history. Use it once they are switched off for good. See journal/705-no-second-history.md.
    /// Silent nodes that no shard has moved to unnoticed, or that will never run with their disks again. The command says
    /// when it needs this
    #[arg(long, value_name = "NODES", value_delimiter = ',')]
    rule_out: Vec<String>,
    // Empty by default. Lets a recovery go on without a silent node that may have the only copy of synced puts. Use it once
    // that node's disk is known to be gone. See journal/bugs/1560-a-recovery-passed-over-a-disk-that-was-down.md.
    /// Silent nodes whose disks are gone for good. Synced puts that only they have are lost. The command says when it
    /// needs this
    #[arg(long, value_name = "NODES", value_delimiter = ',')]
    give_up: Vec<String>,
    // Off by default, and not implied by --yes. Lets a script recover a cluster that has users. Off because the list may
    // lack a revocation. Use it once the list has been checked. See journal/2620-users-are-never-merged.md.
    /// If the meta group is lost, go on with the users that have survived. A revocation that only the lost nodes knew of
    /// is undone
    #[arg(long, conflicts_with = "users")]
    keep_users: bool,
    /// If the meta group is lost, go on with the users in this file instead. The command shows the surviving users in the
    /// same form
    #[arg(long, value_name = "FILE")]
    users: Option<PathBuf>,
    // Off by default. Lets a script recover. Off because a recovery may lose synced puts, so somebody should read the
    // plan first. Use it only once that loss is accepted.
    /// Do not ask for confirmation. This approves no users
    #[arg(long)]
    yes: bool,
    /// How long to wait for the shards to load their keys, and to serve
    #[arg(long, value_name = "DURATION", default_value = "10m", value_parser = edkv_cluster::parse_duration)]
    wait: Duration,
    #[command(flatten)]
    remote: Remote,
}

/// The real [`Environment`]: nodes, clock, operator and backup.
struct Shell<'a> {
    args: &'a Args,
    client: Client,
    files: Files,
    /// The placement for which `files` were chosen.
    placement: Placement,
    began: Instant,
    /// Connections kept from the last round of requests, if that round was small. Keyed by address.
    connections: BTreeMap<String, Connection>,
    /// Addresses from `--addr` that override the placement, keyed by node id. The placement cannot change while the
    /// meta group is down.
    given: BTreeMap<String, String>,
    patience: Patience,
    /// The first `NOPERM` of any node.
    refusal: Arc<OnceLock<String>>,
}

pub(crate) fn run(mut args: Args) -> Result<ExitCode> {
    args.remote.waits_for_slow_nodes = true;
    let local = args.from.as_deref().map(crate::backup::Local::of).transpose()?;
    let backup = local.as_ref().map(|it| sources::verify(it.path())).transpose()?.unwrap_or_default();
    let users = args.users.as_deref().map(users::load).transpose()?;
    args.remote.operate(async |client| {
        let placement = placement::latest(&client, &args.remote.addr, args.remote.timeout).await?;
        let files = sources::assign(&backup, &placement)?;
        let source = match (&args.from, args.empty) {
            (Some(_), _) => Source::Backup,
            (None, true) => Source::Empty,
            (None, false) => Source::Replica,
        };
        let shards = args.shards.iter().cloned().flatten().collect();
        let [ruled_out, given_up] = [&args.rule_out, &args.give_up].map(|ids| ids.iter().cloned().collect());
        let options = Options { shards, source, cluster_id: args.remote.cluster_id, ruled_out, given_up, users };
        let patience = Patience::new(args.remote.timeout);
        let given = call_the_roll(&client, &args.remote.addr, &placement, &patience).await;
        if args.remote.cluster_id.is_none() {
            check_no_other_cluster(&args, &client, &placement, &given, &patience).await?;
        }
        let (began, connections, refusal) = (Instant::now(), BTreeMap::new(), Arc::new(OnceLock::new()));
        let shell = Shell {
            args: &args,
            client: client.clone(),
            files,
            placement: placement.clone(),
            began,
            connections,
            given: given.clone(),
            patience,
            refusal: refusal.clone(),
        };
        let outcome = Command::new(shell, placement, options, args.remote.timeout, args.wait).recover().await;
        match &outcome {
            Ok(progress) => confirm_the_rest(&args, &client, &given, progress).await?,
            Err(recovery::Failure { problem: Problem::NothingToRecover, progress }) => {
                confirm_the_rest(&args, &client, &given, progress).await?;
            }
            Err(recovery::Failure { problem: Problem::NoAnswer, progress })
                if let Some(refusal) = refusal.get().filter(|_| {
                    progress.adopted.is_empty() && progress.recovered.is_empty() && progress.pending.is_empty()
                }) =>
            {
                return Err(Failure::forbidden(refusal));
            }
            Err(_) => {}
        }
        let named = args.remote.cluster_id;
        outcome.map(|progress| report(&progress, named)).map_err(|failure| explain(&failure, named))
    })
}

/// Refuses while a node of another cluster runs at a member's address. That may be the cluster in use, and `--addr` the
/// stray. A recovery would then make the stray a quorum, and give it the empty nodes of the cluster in use.
async fn check_no_other_cluster(
    args: &Args,
    client: &Client,
    placement: &Placement,
    given: &BTreeMap<String, String>,
    patience: &Patience,
) -> Result<(), Failure> {
    let addresses = placement.nodes.iter().map(|node| given.get(&node.id).unwrap_or(&node.client));
    let addresses = Vec::from_iter(addresses.filter(|it| !patience.is_silent(it)).cloned());
    Clusters::at(client, &addresses, args.remote.timeout).await.check_single(
        "Check which cluster is in use, stop the nodes of the other, and run this again. If another cluster has taken \
         a member's address for good, name the cluster to recover with `--cluster-id`.",
    )
}

/// Fails unless each group that the recovery left alone is seen to serve with a quorum. The plan skips a group whose
/// replicas are still electing, or whose leader has a lease, and either may turn out to have no quorum.
async fn confirm_the_rest(
    args: &Args,
    client: &Client,
    given: &BTreeMap<String, String>,
    progress: &Progress,
) -> Result<(), Failure> {
    let Progress { placement, recovered, .. } = progress;
    let is_named = |group: &u32| args.shards.is_empty() || args.shards.iter().any(|range| range.contains(group));
    let mut doubted: BTreeSet<u32> = placement.slots.shards().filter(is_named).chain([META_GROUP]).collect();
    doubted.retain(|group| !recovered.contains(group));
    let info = |Node { id, zone, client, .. }: &Node| NodeInfo {
        id: id.clone(),
        zone: zone.clone(),
        address: given.get(id).unwrap_or(client).clone(),
        replica: None,
    };
    let patience = args.remote.timeout + LEASES_TO_ELECT * placement.settings.timing.lease;
    let deadline = Instant::now() + patience.min(args.wait);
    // A split may have added a shard since the client connected.
    let with_every_shard =
        |it: ClusterStatus| ClusterStatus::of(it.nodes, placement.slots.shard_count(), client.named_cluster_id());
    while !doubted.is_empty() {
        let mut nodes = placement.nodes.iter().map(info).collect();
        let status = with_every_shard(ClusterStatus::follow(client, &mut nodes, args.remote.timeout).await);
        doubted.retain(|&group| !status.serves_with_quorum(group));
        if !doubted.is_empty() && !given.is_empty() {
            // The nodes' own list has the addresses that they advertise, which may be out of reach from here.
            let nodes = placement.nodes.iter().map(info).collect();
            let status = with_every_shard(ClusterStatus::ask(client, nodes, args.remote.timeout).await);
            doubted.retain(|&group| !status.serves_with_quorum(group));
        }
        if doubted.is_empty() || Instant::now() >= deadline {
            break;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    if doubted.is_empty() {
        return Ok(());
    }
    let why = format!("no quorum could be confirmed for {}", group_names(&doubted));
    let done = match recovered.is_empty() {
        true => "No shard was changed".to_owned(),
        false => format!("Recovered: {}. Nothing else was changed", group_names(recovered)),
    };
    let mut next = format!(
        "{done}, and nothing will take effect later.\n\
         A leader may still be using up its lease, or nodes may be out of reach. See `edkv status`, and run this again."
    );
    if let Some(advice) = name_the_id(progress, args.remote.cluster_id) {
        next += &format!("\n{advice}");
    }
    Err(Failure::new(Exit::Failed, &why, &next))
}

/// Waits for every node to answer, all at once. Returns those of `addresses` that `placement` lacks, by the ids of the nodes
/// there. Skips nodes of other clusters.
async fn call_the_roll(
    client: &Client,
    addresses: &[String],
    placement: &Placement,
    patience: &Patience,
) -> BTreeMap<String, String> {
    let placed = BTreeSet::from_iter(placement.nodes.iter().map(|node| &node.client));
    let identify = async |address: &String| {
        let asking = async { client.connection_to_any_cluster(address).await.ok()?.status().await.ok() };
        let status = patience.wait_for(address, asking).await?;
        let is_ours = status.cluster_id.is_none_or(|id| id == placement.first_id().to_string());
        (is_ours && !placed.contains(address)).then(|| (status.node, address.clone()))
    };
    let all = addresses.iter().filter(|it| !placed.contains(it)).chain(placed.iter().copied());
    stream::iter(all).map(identify).buffered(MAX_ASKING).filter_map(std::future::ready).collect().await
}

impl Shell<'_> {
    /// Sends `command` to each node in parallel. The arguments are the node's id and its request, encoded in postcard.
    async fn call_each<R>(&mut self, command: &'static str, requests: Vec<(Node, impl Serialize)>) -> Vec<Option<R>>
    where
        R: DeserializeOwned + Clone,
    {
        let (permits, is_small) = (Arc::new(Semaphore::new(MAX_ASKING)), requests.len() <= MAX_ASKING);
        let (mut open, mut calls) = (std::mem::take(&mut self.connections), JoinSet::new());
        let mut replies = vec![None; requests.len()];
        for (place, (Node { id, client: address, .. }, request)) in requests.into_iter().enumerate() {
            let address = self.given.get(&id).cloned().unwrap_or(address);
            let (client, permits, open) = (self.client.clone(), permits.clone(), open.remove(&address));
            let request = postcard::to_stdvec(&request).expect("plain data can be written to memory");
            let (patience, refusal) = (self.patience.clone(), self.refusal.clone());
            calls.spawn(async move {
                let _permit = permits.acquire().await;
                let asking = ask(&client, &address, open, [command.as_bytes(), id.as_bytes(), &request], &refusal);
                let (connection, reply) = patience.wait_for(&address, asking).await?;
                Some((place, reply, is_small.then_some((address, connection))))
            });
        }
        for (place, reply, connection) in calls.join_all().await.into_iter().flatten() {
            replies[place] = postcard::from_bytes(&reply).ok();
            self.connections.extend(connection);
        }
        replies
    }
}

impl Environment for Shell<'_> {
    async fn call(&mut self, requests: Vec<(Node, Request)>) -> Vec<Option<Reply>> {
        self.call_each("ED.RECOVER", requests).await
    }

    async fn call_newcomers(&mut self, requests: Vec<(Node, bootstrap::Request)>) -> Vec<Option<bootstrap::Stage>> {
        self.call_each("ED.INIT", requests).await
    }

    async fn pause(&mut self, span: Duration) {
        tokio::time::sleep(span).await;
    }

    fn elapsed(&self) -> Duration {
        self.began.elapsed()
    }

    fn unix_ms(&self) -> u64 {
        UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64)
    }

    fn entropy(&mut self) -> u64 {
        fastrand::u64(..)
    }

    async fn confirm(&mut self, placement: &Placement, plan: &Plan) -> bool {
        let is_shown = writeln!(io::stderr(), "{}", warning(placement, plan, &self.files)).is_ok();
        if let Plan::Recover { .. } = plan {
            self.pause(STREAM_IDS_AHEAD).await;
        }
        if !is_shown || self.args.yes {
            return is_shown;
        }
        eprint!("\nThis cannot be undone. To go ahead, type the cluster's name ({}): ", placement.name);
        is_typed(&placement.name).await
    }

    async fn approve_users(&mut self, users: &Users) -> bool {
        let is_shown = writeln!(io::stderr(), "{}", users::warning(users)).is_ok();
        let has_decided = self.args.keep_users || self.args.users.is_some();
        if !is_shown || has_decided || self.args.yes {
            return is_shown && has_decided;
        }
        eprint!("To approve these users, type `keep`: ");
        is_typed("keep").await
    }

    fn backup(&mut self, shard: u32) -> Result<Chunks, String> {
        sources::chunks(&self.files, &self.placement, shard)
    }
}

/// Whether the operator's next line is `word`.
async fn is_typed(word: &str) -> bool {
    let answer = tokio::task::spawn_blocking(|| io::stdin().lines().next()).await;
    matches!(answer, Ok(Some(Ok(answer))) if answer.trim() == word)
}

async fn ask(
    client: &Client,
    address: &str,
    open: Option<Connection>,
    args: [&[u8]; 3],
    refusal: &OnceLock<String>,
) -> Option<(Connection, Vec<u8>)> {
    let mut connection = match open {
        Some(connection) => connection,
        None => client.connection_to_any_cluster(address).await.ok()?,
    };
    match connection.call(&args).await.ok()? {
        resp::Reply::Bulk(reply) => Some((connection, reply)),
        resp::Reply::Error(error) if error.to_string().starts_with("NOPERM") => {
            eprintln!("{address}: {error}");
            refusal.get_or_init(|| error.to_string());
            None
        }
        _ => None,
    }
}
