//! `edkv init`, the only command that creates a cluster. [`Init`] decides each step, and this module does the I/O.

mod keys;
pub(crate) mod nodes;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use edkv_client::{Client, Options};
use edkv_cluster::{ClusterFile, ClusterId, Placement};
use edkv_core::bootstrap::{Init, Outcome, Resharder, Stage, Step};
use edkv_secure::Credentials;
use edkv_wire::{Version, Versions};
use serde_json::json;
use tokio::time::{sleep, timeout};

use self::nodes::Nodes;
use crate::archive::{self, Restore, Until};
use crate::backup::{Directory as Backup, Local};
use crate::cluster_status::ClusterStatus;
use crate::regions::Source;
use crate::remote::{EXIT_CODES, Exit, Failure, Report, conclude, how_to_name, line};
use crate::secrets::CredentialFlags;

/// The initial and the maximum pause between polls of the nodes. The pause doubles each time.
const PAUSE: (Duration, Duration) = (Duration::from_millis(20), Duration::from_millis(500));
/// How often to print which nodes are being waited for.
const REPORT_EVERY: Duration = Duration::from_secs(5);
/// Once every shard serves, how much longer to wait for every node to be ready and every leader to be in its home zone.
const READY_GRACE: Duration = Duration::from_secs(5);
/// A lost stream id may have been this far ahead of the clocks, and a new history's ids must be higher.
pub(crate) const STREAM_IDS_AHEAD: Duration = Duration::from_millis(edkv_store::MAX_ID_AHEAD_MS);
/// The most nodes that one message names.
const MAX_NAMED: usize = 8;
/// The errors of a login that the restored users do not allow.
const LOGIN_ERRORS: [&str; 3] = ["WRONGPASS", "NOAUTH", "NOPERM"];
const EXISTS: &str = "The cluster exists, and the same command goes on.";
const FINISH_OR_CANCEL: &str = "The init is pending, and the cluster may or may not have been made. The same command \
    finishes it, and `edkv init --cancel` undoes it unless it was made.";

#[derive(clap::Args)]
#[command(after_help = EXIT_CODES)]
pub(crate) struct Args {
    /// The cluster file. Every node in the file must be running, with an empty data directory
    #[arg(long, value_name = "FILE")]
    cluster: PathBuf,
    /// Restore the keys of this `edkv backup`, in a directory or at s3://BUCKET/PREFIX, into the new cluster. The number of shards may differ
    #[arg(long, value_name = "BACKUP")]
    from: Option<PathBuf>,
    // Off by default, since a standby refuses the application's writes. Turn it on to migrate. See
    // journal/2560-an-import-writes-to-a-standby.md.
    /// Make a standby, which takes only the writes of `edkv import` until `edkv promote`
    #[arg(long, conflicts_with_all = ["from", "cancel"])]
    standby: bool,
    // None by default. Gains a copy that survives the source's region, for a second set of machines. See
    // journal/2820-a-second-region.md.
    /// Make a standby of the cluster that has a node at this client address. Give several, separated by commas. Or
    /// restore an archive, at s3://BUCKET/PREFIX or a directory's path, into a standby
    #[arg(long, value_name = "SOURCE", value_delimiter = ',', value_parser = archive::address_or_archive)]
    #[arg(conflicts_with_all = ["from", "cancel", "standby"])]
    follow: Vec<String>,
    /// Restore the archive's last moment up to this time, such as 14:02 or 2027-01-10T14:02:00Z [default: the newest]
    #[arg(long, value_name = "TIME", requires = "follow")]
    until: Option<Until>,
    // Off by default. Restores the shards that a partial backup has. Off so that a partial backup never passes for a
    // whole one. Turn it on if no earlier backup or `edkv inspect --export` can supply the rest. See
    // journal/100-renewals-and-partial-backups.md, on partial backups, and docs/operations/backups.md.
    /// Accept a backup that lacks some shards. The new cluster has none of their keys
    #[arg(long, requires = "from")]
    allow_missing_shards: bool,
    // Off by default, so that a restore never drops a user's durable flag in silence. Turn it on if no backup of the
    // cluster has an intact manifest, and then set the users again. See journal/bugs/1223-damaged-users-verified.md.
    /// Accept a backup that has lost its manifest.json. The new cluster has only the built-in users
    #[arg(long, requires = "from")]
    allow_missing_users: bool,
    // Off by default. Keeps a way back to an older build. A lower version lacks the newer features. Set it if the nodes
    // may have to be rolled back. See journal/099-one-cluster-version.md, on versions, and docs/operations/upgrades.md.
    /// Start at this cluster version, so that the nodes can go back to an older build [default: the newest that every
    /// node has]
    #[arg(long, value_name = "N")]
    cluster_version: Option<Version>,
    // Off by default, since it undoes the command's work. Frees the nodes of a pending init. Use it when that init is
    // no longer wanted, or two with different files have both failed. See journal/072-one-identity-for-a-cluster.md.
    /// Undo an unfinished init, so that the nodes are empty again
    #[arg(long, conflicts_with = "from")]
    cancel: bool,
    /// How long to wait for the nodes, and then for every shard to serve
    #[arg(long, alias = "timeout", value_name = "DURATION", default_value = "10m")]
    #[arg(value_parser = edkv_cluster::parse_duration)]
    wait: Duration,
    /// Print one JSON object on stdout, even on failure
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    credentials: CredentialFlags,
}

#[derive(Debug, thiserror::Error)]
#[error("gave up waiting for {0}")]
struct GaveUp(String);

#[derive(Debug, thiserror::Error)]
#[error("this command cannot see whether the shards serve, since the cluster refuses its login: {0}")]
struct LockedOut(String);

pub(crate) fn run(args: Args) -> Result<ExitCode> {
    let (mut file, credentials) = (ClusterFile::load(&args.cluster)?, args.credentials.load()?);
    if !args.cancel {
        edkv_core::rebalance::check_size(&Placement::initial(&file))?;
    }
    let local = args.from.as_deref().map(Local::of).transpose()?;
    let backup = local.as_ref().map(Local::verify).transpose()?;
    if let Some((backup, from)) = backup.as_ref().zip(args.from.as_deref()) {
        if !args.allow_missing_shards {
            backup.check_whole(from)?;
        }
        if !args.allow_missing_users {
            backup.check_has_users(from, credentials.password.is_some())?;
        }
    }
    if let Some(rule) = backup.as_ref().and_then(|backup| backup.rule.as_ref()) {
        let united = file.durable_keys.with(&rule.patterns).map_err(anyhow::Error::msg);
        file.durable_keys = united.context("cannot add the backup's durable_keys to those of the cluster file")?;
    }
    let (runtime, as_json) = (tokio::runtime::Builder::new_current_thread().enable_all().build()?, args.json);
    let result = match args.follow.is_empty() {
        true => runtime.block_on(init(&args, &file, backup.as_ref(), credentials)),
        false => runtime.block_on(init_following(Args { standby: true, ..args }, &file, credentials)),
    };
    // Do not wait for a DNS lookup that may still be running.
    runtime.shutdown_background();
    conclude(result, as_json)
}

/// Makes an import's standby, which takes no client's write, and then has that follow the source. A second run goes on.
async fn init_following(args: Args, file: &ClusterFile, credentials: Credentials) -> Result<Report, Failure> {
    if let Some(place) = archive::among(&args.follow, args.until)? {
        let restore = Restore::for_init(place, args.until, file).await?;
        init(&args, file, None, credentials.clone()).await?;
        return restore.finish_init(file, credentials).await.map_err(|failure| failure.after(EXISTS));
    }
    let source = Source::for_init(&args.follow, file, credentials.clone()).await?;
    let has_id = async |node: &edkv_cluster::NodeEntry| {
        let ask = async { edkv_client::Connection::open(&node.client, &credentials).await?.cluster_id().await };
        matches!(timeout(PAUSE.1 * 4, ask).await, Ok(Ok(Some(_))))
    };
    if !futures_util::future::join_all(file.nodes.iter().map(has_id)).await.contains(&true) {
        source.check_is_free()?;
    }
    init(&args, file, None, credentials.clone()).await?;
    source.finish_init(file, credentials).await.map_err(|failure| failure.after(EXISTS))
}

async fn init(
    args: &Args,
    file: &ClusterFile,
    backup: Option<&Backup>,
    credentials: Credentials,
) -> Result<Report, Failure> {
    let mut init = plan(args, file, backup)?;
    let addresses = file.nodes.iter().map(|node| (node.id.clone(), node.client.clone()));
    let mut nodes = Nodes::new(addresses, credentials.clone(), args.wait);
    let outcome = take_steps(&mut init, &mut nodes, backup, args.wait).await.map_err(|error| {
        let (exit, next) = match (init.has_claimed(), error.is::<GaveUp>()) {
            (true, _) => (Exit::Unknown, FINISH_OR_CANCEL),
            (false, true) => (Exit::Unavailable, "Nothing changed."),
            (false, false) => (Exit::Failed, "Nothing changed."),
        };
        Failure::new(exit, &format!("{error:#}"), next)
    })?;
    drop(nodes);

    let done = |text: String, json| Ok(Report { exit: Exit::Done, text: line(text), advice: String::new(), json });
    let refused = |why: String, next: &str| Err(Failure::new(Exit::Failed, &why, next));
    let ClusterFile { name, shards, .. } = file;
    match outcome {
        Outcome::Created(id) => {
            wait_until_serving(file, credentials, args.wait)
                .await
                .map_err(|error| not_seen_serving(name, id, &error))?;
            let source = backup.map(|backup| format!(", from {backup}")).unwrap_or_default();
            let role = if args.standby { ", as a standby" } else { "" };
            let text = format!(
                "Made cluster {name}, with id {id}{source}{role}. All {shards} shards serve.\n{}",
                how_to_name(id)
            );
            let missing = backup.map_or(&[][..], |backup| &backup.missing);
            let json =
                json!({ "cluster": name, "cluster_id": id.to_string(), "created": true, "missing_shards": missing });
            done(text, json).map(|report| Report { advice: backup.map(Backup::caveat).unwrap_or_default(), ..report })
        }
        Outcome::Exists(sealed) if args.cancel => refused(existing(&sealed), "There is nothing to cancel."),
        Outcome::Exists(sealed) if backup.is_some() => refused(
            existing(&sealed),
            "A restore makes a new cluster, on nodes whose data directories are empty. For shards that have lost their \
             quorum, see `edkv recover --from`.",
        ),
        Outcome::Exists(sealed) if args.standby && args.follow.is_empty() => {
            refused(existing(&sealed), "`edkv status` shows whether it is a standby, and `edkv follow` makes it one.")
        }
        Outcome::Exists(sealed) => {
            let id = sealed.values().next().map(ClusterId::to_string);
            let text = format!("Cluster {name}: {}. `edkv status` shows how it is.", existing(&sealed));
            done(text, json!({ "cluster": name, "cluster_id": id, "created": false }))
        }
        Outcome::ClaimedOtherwise(node) => refused(
            format!(
                "node {node} is held by an init of another version, or another cluster file or backup, which did not finish"
            ),
            "Run that one again to finish it, or `edkv init --cancel` to undo it.",
        ),
        Outcome::Unidentified(node) => refused(
            format!("node {node} has data, but has lost the files that say of which cluster"),
            "Start the rest of that cluster, or move the node's data directory away.",
        ),
        Outcome::Emptied(node) => refused(
            format!("node {node} has an empty data directory, which has belonged to a cluster"),
            "No cluster was made. If the nodes' volumes are only unmounted, mount them. If the data is gone, restore a backup \
             with --from. To start again with no keys, delete `*.member` in each node's --runtime-dir and --state-dir \
             (by default, beside its cluster file).",
        ),
        Outcome::TooOld(node, needed) => refused(
            format!("node {node} runs a build without cluster version {needed}, which this init needs"),
            "Run a newer edkv there.",
        ),
        Outcome::Cancelled => done("No init is pending on any of these nodes.".into(), json!({ "cancelled": true })),
    }
}

fn plan(args: &Args, file: &ClusterFile, backup: Option<&Backup>) -> Result<Init> {
    if args.cancel {
        return Ok(Init::cancel(file));
    }
    let draw = || getrandom::u64().map_err(|error| anyhow::anyhow!("cannot draw a random number: {error}"));
    let init = Init::new(file, backup.map(|it| it.checksum), draw()?)
        .with_hash_seed(draw()?)
        .with_users(backup.map(|it| it.users.clone()).unwrap_or_default())
        .within(allowed_versions(args, file, backup)?);
    Ok(if args.standby { init.into_standby() } else { init })
}

fn not_seen_serving(name: &str, id: ClusterId, error: &anyhow::Error) -> Failure {
    let next = match error.is::<LockedOut>() {
        true => "The backup's users are in force. Run `edkv status` with one of their passwords.",
        false => "It serves as soon as its nodes are running and can reach each other; `edkv status` says more.",
    };
    Failure::new(Exit::Unknown, &format!("cluster {name} was made, with id {id}, but {error:#}"), next)
}

/// The versions at which the cluster may start, given its settings, the backup and `--cluster-version`.
fn allowed_versions(args: &Args, file: &ClusterFile, backup: Option<&Backup>) -> Result<Versions> {
    let needed = file.settings().version().max(backup.map_or(Version::FIRST, |it| it.version));
    let needed = if args.standby { needed.max(Version::FOURTH) } else { needed };
    let Some(version) = args.cluster_version else { return Ok(Versions::since(needed)) };
    version.check().context("cannot make that cluster")?;
    anyhow::ensure!(needed <= version, "the settings, the backup or --standby need cluster version {needed}");
    Ok(Versions { oldest: version, newest: version })
}

/// Runs the steps of the init. Gives up once the waits for nodes add up to `time_limit`.
async fn take_steps(
    init: &mut Init,
    nodes: &mut Nodes,
    backup: Option<&Backup>,
    time_limit: Duration,
) -> Result<Outcome> {
    let (mut replies, mut pause, mut waited, mut reported) = (BTreeMap::new(), PAUSE.0, Duration::ZERO, Instant::now());
    loop {
        let began = Instant::now();
        replies = match init.next(replies) {
            Step::Send(requests) => nodes.send(requests).await?,
            Step::Create(resharder) => {
                replies = create(nodes, backup, resharder).await?;
                continue;
            }
            Step::Done(outcome) => return Ok(outcome),
            Step::Wait(missing) => {
                let missing = some_of(missing.iter().map(|node| nodes.describe_silence(node)));
                anyhow::ensure!(waited < time_limit, GaveUp(missing));
                if reported.elapsed() >= REPORT_EVERY {
                    eprintln!("waiting for {missing}");
                    reported = Instant::now();
                }
                sleep(pause).await;
                pause = (pause * 2).min(PAUSE.1);
                BTreeMap::new()
            }
        };
        waited += began.elapsed();
    }
}

async fn create(nodes: &mut Nodes, backup: Option<&Backup>, resharder: Resharder) -> Result<BTreeMap<String, Stage>> {
    // Nothing else runs on this event loop meanwhile.
    if let Some(backup) = backup
        && !keys::send_all(backup, &resharder, nodes)?
    {
        return Ok(BTreeMap::new());
    }
    if backup.is_some() {
        sleep(STREAM_IDS_AHEAD).await;
    }
    nodes.send(resharder.finish()).await
}

async fn wait_until_serving(file: &ClusterFile, credentials: Credentials, time_limit: Duration) -> Result<()> {
    let (mut pause, mut serves_since) = (PAUSE.0, None);
    let waiting = async {
        loop {
            let seeds = file.nodes.iter().take(MAX_NAMED).map(|node| &node.client);
            let options = Options { credentials: credentials.clone(), ..Options::default() };
            let connected = Client::connect_with(seeds, options).await;
            if let Err(edkv_client::Error::Connect(why)) = &connected
                && LOGIN_ERRORS.iter().any(|code| why.contains(code))
            {
                return Err(LockedOut(why.clone()).into());
            }
            if let Ok(client) = connected {
                let cluster_status = ClusterStatus::take(&client, time_limit).await;
                let serves = cluster_status.groups().all(|group| cluster_status.leader(group).is_some());
                let has_waited = serves && serves_since.get_or_insert_with(Instant::now).elapsed() >= READY_GRACE;
                let is_home = |group| cluster_status.leader(group).is_some_and(|leader| leader.state.is_home);
                if has_waited
                    || (cluster_status.groups().all(is_home) && cluster_status.nodes.iter().all(|node| node.is_ready()))
                {
                    return Ok(());
                }
            }
            sleep(pause).await;
            pause = (pause + PAUSE.0).min(PAUSE.1);
        }
    };
    let outcome = timeout(time_limit, waiting).await;
    outcome.unwrap_or_else(|_| serves_since.map(drop).context("not every shard serves yet"))
}

fn existing(sealed: &BTreeMap<String, ClusterId>) -> String {
    let mut clusters = BTreeMap::<ClusterId, Vec<String>>::new();
    sealed.iter().for_each(|(node, id)| clusters.entry(*id).or_default().push(node.clone()));
    let clusters = clusters.into_iter().map(|(id, nodes)| format!("with id {id} on {}", some_of(nodes.into_iter())));
    format!("a cluster already exists ({}), so nothing was changed", clusters.collect::<Vec<_>>().join("; another "))
}

fn some_of(names: impl ExactSizeIterator<Item = String>) -> String {
    let more = names.len().checked_sub(MAX_NAMED + 1).map(|more| format!("and {} more", more + 1));
    names.take(MAX_NAMED).chain(more).collect::<Vec<_>>().join(", ")
}
