//! `edkv backup`: writes a directory with one file for each shard, copied from followers while the cluster serves.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use edkv_client::{Client, NodeInfo};
use edkv_log::{Disk, RealDisk, TempFile};
use edkv_server::backup::{EXTENSION, Label, Writer};
use edkv_wire::Receipt;
use indicatif::{HumanBytes, ProgressBar};
use serde_json::json;
use tokio::time::sleep;

use super::NodeConnection;
use crate::cluster_status::{ClusterStatus, Replica};
use crate::remote::{Exit, Remote, Report, line};
use crate::text::{gather, list};

/// How often to poll for a shard's leader while the shard has none.
const POLL_EVERY: Duration = Duration::from_millis(200);
/// How often to ask which nodes the cluster has.
const FOLLOW_EVERY: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The directory to create. It appears only once the backup is complete. If some shards are down, the others are
    /// saved in DIRECTORY.partial, and the exit code is 7
    directory: PathBuf,
    /// The most bytes to copy in a second
    #[arg(long, value_name = "SIZE", default_value = "50MiB")]
    rate: ByteSize,
    #[command(flatten)]
    remote: Remote,
}

struct Backup<'a> {
    args: &'a Args,
    client: Client,
    temp_dir: &'a Path,
    /// The cluster's nodes, as [`follow_nodes`] last found them.
    nodes: &'a RefCell<Vec<NodeInfo>>,
    cluster_status: ClusterStatus,
    bytes: u64,
}

pub(crate) fn run(args: Args) -> Result<ExitCode> {
    args.remote.operate(async |client| Ok(back_up(&args, client).await?))
}

async fn back_up(args: &Args, client: Client) -> Result<Report> {
    // Strip any trailing slash, so that the temporary directory is a sibling of the target.
    let directory: PathBuf = args.directory.components().collect();
    ensure!(!directory.exists(), "{} exists already", directory.display());
    let name = directory.file_name().and_then(|name| name.to_str()).context("the directory needs a name, in UTF-8")?;
    let temp_file = TempFile::new(name);
    let temp_dir = directory.with_file_name(temp_file.temporary_name());
    ensure!(
        !temp_dir.exists(),
        "{} is in the way; if it is left from a backup that failed, delete it",
        temp_dir.display()
    );
    ensure!(args.rate.as_u64() > 0, "the rate must be more than 0");
    fs::create_dir(&temp_dir).with_context(|| format!("cannot make {}", temp_dir.display()))?;

    let cluster_status = ClusterStatus::take(&client, args.remote.timeout).await;
    let nodes = &RefCell::new(client.nodes());
    let mut backup = Backup { args, client: client.clone(), temp_dir: &temp_dir, nodes, cluster_status, bytes: 0 };
    let (receipts, failures) = tokio::select! {
        saved = backup.save_all() => saved,
        never = follow_nodes(&client, nodes, args.remote.timeout) => match never {},
    };
    let (count, size) = (receipts.len(), HumanBytes(backup.bytes));
    let missing: Vec<u32> = failures.keys().copied().collect();
    let why = gather(failures.into_iter()).map(|why| format!("cannot back up {why}")).collect::<Vec<_>>().join("\n");
    if receipts.is_empty() {
        fs::remove_dir(&temp_dir)?;
        bail!(why);
    }
    let (exit, directory, text, advice) = if missing.is_empty() {
        let parent = RealDisk::existing(temp_dir.join(".."))?;
        temp_file.publish(&parent, &*parent.open(temp_file.temporary_name())?)?;
        (Exit::Done, &directory, format!("Saved {count} shards ({size}) in {}.", directory.display()), String::new())
    } else {
        // The directory keeps its temporary name, so that no script takes it for a whole backup.
        RealDisk::existing(temp_dir.join(".."))?.sync()?;
        let (all, name, lacking) = (count + missing.len(), temp_dir.display(), list(&missing));
        let text = format!("Saved {count} of {all} shards ({size}) in {name}. The backup LACKS {lacking}.");
        (Exit::Degraded, &temp_dir, text, why)
    };
    let json = json!({ "directory": directory, "bytes": backup.bytes, "as_of": receipts, "missing_shards": missing });
    Ok(Report { exit, text: line(text), advice, json })
}

/// Keeps `nodes` current. While one shard is copied, every node that was known before may be replaced.
async fn follow_nodes(client: &Client, nodes: &RefCell<Vec<NodeInfo>>, timeout: Duration) -> Infallible {
    let mut known = client.nodes();
    loop {
        sleep(FOLLOW_EVERY).await;
        ClusterStatus::follow(client, &mut known, timeout).await;
        nodes.replace(known.clone());
    }
}

impl Backup<'_> {
    /// Returns the receipts of the shards that were saved, and why each other shard was not. Failed shards are retried
    /// together, until none has succeeded for the length of the timeout.
    async fn save_all(&mut self) -> (Vec<Receipt>, BTreeMap<u32, String>) {
        let (mut receipts, mut left) = (Vec::new(), Vec::from_iter(0..self.cluster_status.shards));
        let (progress, timeout, mut failing_since) =
            (ProgressBar::new(left.len() as u64), self.args.remote.timeout, None);
        loop {
            let mut failures = BTreeMap::new();
            for shard in left {
                match self.save(shard).await {
                    Ok((as_of, bytes)) => {
                        self.bytes += bytes;
                        receipts.push(as_of);
                        progress.inc(1);
                        failing_since = None;
                    }
                    Err(error) => _ = failures.insert(shard, format!("{error:#}")),
                }
            }
            if failures.is_empty() || failing_since.get_or_insert_with(Instant::now).elapsed() > timeout {
                receipts.sort_by_key(|receipt| receipt.shard);
                return (receipts, failures);
            }
            left = failures.into_keys().collect();
            sleep(POLL_EVERY).await;
            let mut known = self.nodes.borrow().clone();
            self.cluster_status = ClusterStatus::follow(&self.client, &mut known, timeout).await;
        }
    }

    /// Backs up one shard from a follower, or else from the leader.
    async fn save(&self, shard: u32) -> Result<(Receipt, u64)> {
        let name = format!("shard-{shard:05}.{EXTENSION}");
        let leader = self.cluster_status.leader(shard).context("no leader serves; `edkv status` says why")?;
        for follower in self.cluster_status.replicas(shard).filter(|replica| !replica.state.serving) {
            if let Ok(copied) = self.copy(follower, leader, &name).await {
                return Ok(copied);
            }
        }
        self.copy(leader, leader, &name).await
    }

    /// Copies one replica to the file `name`. Returns the receipt that the backup is current to, and the backup's size.
    async fn copy(&self, source: Replica<'_>, leader: Replica<'_>, name: &str) -> Result<(Receipt, u64)> {
        let mut connection = NodeConnection::open(&self.client, source.node, self.args.remote.timeout).await?;
        let as_of =
            Receipt::parse(connection.ask(&["ED.BACKUP", "BEGIN", &source.state.shard.to_string()]).await?.as_bytes())?;
        // The leader's status was read after the backup began, so its commit index covers everything synced before
        // that.
        let is_same_history = leader.state.history == Some(format!("{:016x}", as_of.history));
        ensure!(is_same_history && as_of.index >= leader.state.commit_index, "{} is behind its leader", source.node.id);

        let (cluster, unix_ms) =
            (self.cluster_status.cluster().to_owned(), UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64);
        let cluster_id = self.cluster_status.cluster_id().parse()?;
        let label = Label { cluster, cluster_id, shards: self.cluster_status.shards, as_of, unix_ms };
        let mut file = Writer::create(self.temp_dir, name, label)?;
        let (began, mut bytes) = (Instant::now(), 0);
        while let Some(chunk) = connection.call(&[b"ED.BACKUP", b"NEXT"]).await? {
            bytes += chunk.len() as u64;
            file.write(chunk)?;
            let due = Duration::from_secs_f64(bytes as f64 / self.args.rate.as_u64() as f64);
            sleep(due.saturating_sub(began.elapsed())).await;
        }
        file.finish()?;
        Ok((as_of, bytes))
    }
}
