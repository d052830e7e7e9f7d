//! `edkv restore`: putting backups in the place of what a running cluster's shards hold, each under a new history.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use edkv_client::Client;
use edkv_node::backup::{self, Label, Reader};
use indicatif::ProgressBar;

use super::{Histories, NodeConnection, Refounding, latest_term, look, names, require_nodes};
use crate::remote::{Remote, Report};
use crate::survey::{Replica, Survey};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// A directory that `edkv backup` made, or the files of single shards
    #[arg(required = true)]
    backups: Vec<PathBuf>,
    #[command(flatten)]
    refounding: Refounding,
    #[command(flatten)]
    remote: Remote,
}

/// By shard.
type Files = BTreeMap<u32, (PathBuf, Label)>;

pub(crate) fn run(args: Args) -> Result<ExitCode> {
    let files = check_files(&args.backups)?;
    args.remote.run(async |client| Ok(restore(&args, &client, &files).await?))
}

/// Reads every byte, so that a damaged backup is found before any shard is touched.
fn check_files(backups: &[PathBuf]) -> Result<Files> {
    let mut files = Files::new();
    for backup in backups {
        let paths = if backup.is_dir() { backup::list(backup)? } else { vec![backup.clone()] };
        let count = paths.len();
        ensure!(count > 0, "there is no backup in {}", backup.display());
        for path in paths {
            let label = check_file(&path).with_context(|| format!("cannot use {}", path.display()))?;
            ensure!(
                !backup.is_dir() || count == label.shards as usize,
                "{} holds {count} of {} shards; to restore only those, name their files",
                backup.display(),
                label.shards
            );
            let shard = label.as_of.shard;
            ensure!(files.insert(shard, (path, label)).is_none(), "there are two backups of shard {shard}");
        }
    }
    Ok(files)
}

fn check_file(path: &Path) -> Result<Label> {
    let mut file = Reader::open(path)?;
    while file.next_chunk()?.is_some() {}
    ensure!(file.label().as_of.shard < file.label().shards, "it is of the registry, which holds no keys of yours");
    Ok(file.label().clone())
}

async fn restore(args: &Args, client: &Client, files: &Files) -> Result<Report> {
    let Args { refounding, remote, .. } = args;
    let (placement, survey) = look(client, remote).await?;
    for (&shard, (_, Label { shards, .. })) in files {
        ensure!(*shards == survey.shards, "the backup is of {shards} shards, and this cluster has {}", survey.shards);
        require_nodes(&placement, &survey, shard)?;
    }
    refounding.confirm(warning(&survey, files), survey.cluster()).await?;

    let mut histories = Histories::new();
    for (&shard, (path, _)) in ProgressBar::new(files.len() as u64).wrap_iter(files.iter()) {
        let sent = send(client, remote, &survey, shard, path).await;
        histories.insert(shard, sent.with_context(|| format!("the restore stopped at shard {shard}; run it again"))?);
    }
    refounding.wait_until_serving(client, remote, histories, "Restored").await
}

/// Returns the shard's new history.
async fn send(client: &Client, remote: &Remote, survey: &Survey, shard: u32, path: &Path) -> Result<String> {
    let receiver = receiver(client, survey, shard).context("no replica answers")?;
    let mut connection = NodeConnection::open(client, receiver.node, remote.timeout).await?;
    let mut file = Reader::open(path)?;
    connection.call(&[b"ED.RESTORE", b"BEGIN", shard.to_string().as_bytes()]).await?;
    while let Some(chunk) = file.next_chunk()? {
        connection.call(&[b"ED.RESTORE", b"KEYS", &chunk]).await?;
    }
    connection.ask(&["ED.RESTORE", "END", &latest_term(survey, shard)]).await
}

/// This replica's keys are overwritten, whereas the others set theirs aside. So it is the one that has least to lose.
fn receiver<'a>(client: &Client, survey: &'a Survey, shard: u32) -> Option<Replica<'a>> {
    if survey.copies() == 1 {
        // A lone replica serves at once. During a move, it must be the end without which the old history cannot.
        return survey.leader(shard).or_else(|| survey.best(shard));
    }
    let placed = client.shards().swap_remove(shard as usize).replicas;
    let members = survey.replicas(shard).filter(|replica| placed.contains(&replica.node.id));
    members.min_by_key(|it| (it.state.last_term, it.state.last_index, !it.state.is_home))
}

fn warning(survey: &Survey, files: &Files) -> String {
    let keys: u64 = files.keys().filter_map(|&shard| survey.best(shard)).map(|replica| replica.state.keys).sum();
    let (_, oldest) = files.values().min_by_key(|(_, label)| label.unix_ms).expect("there is at least one file");
    format!(
        "This replaces {} of cluster {} with a backup of cluster {}, made at {}.\n\
         - The {keys} keys that they hold now will no longer be served, EVEN IF THEY WERE SYNCED.\n\
         - Each gets a new history. No receipt from before will be confirmed again.\n\
         - Stop the clients first: until a shard has changed over, it goes on confirming puts that will be dropped.",
        names(files.keys(), survey.shards),
        survey.cluster(),
        oldest.cluster,
        humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(oldest.unix_ms)),
    )
}
