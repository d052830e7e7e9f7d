//! The archive, and going back in time.

mod faults;
mod large_records;
mod restoring;
mod s3;

use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use edkv_lab::{Cluster, Options, wait_for};
use edkv_wire::resp::Reply;

use crate::backups::backup_and_inspect::edkv;
use crate::support::{Router, start};

/// Starts a cluster that writes an archive in the directory that is returned.
fn archived(options: Options) -> Result<(Cluster, String)> {
    let cluster = start(options)?;
    let place = cluster.dir().join("archive").display().to_string();
    std::fs::create_dir(&place)?;
    set(&cluster, "archive.every", "200ms")?;
    set(&cluster, "archive.to", &place)?;
    Ok((cluster, place))
}

fn set(cluster: &Cluster, name: &str, value: &str) -> Result<()> {
    expect(cluster, &["config", "set", name, value], 0, name).map(drop)
}

/// Runs a command of `edkv` with a generous time limit, and checks its exit code and some of its words.
#[track_caller]
fn expect(cluster: &Cluster, args: &[&str], code: i32, words: &str) -> Result<String> {
    let time_limit = (args[0] != "archive").then_some("--timeout=60s");
    let printed = edkv(cluster, &Vec::from_iter(args.iter().copied().chain(time_limit)), "", code)?;
    assert!(printed.contains(words), "edkv {args:?} says: {printed}");
    Ok(printed)
}

/// Returns the time of a moment that has all that was durable before the call.
fn next_moment(cluster: &Cluster) -> Result<u64> {
    let after = |time: u64| {
        wait_for("a moment", || {
            let statuses = Vec::from_iter(cluster.members().iter().filter_map(|node| node.status().ok()?.archive));
            let newest = statuses.iter().filter_map(|it| it.newest_ms).max().filter(|&newest| newest > time);
            newest.with_context(|| format!("{statuses:?}"))
        })
    };
    // The first that is new may have taken its points before the call.
    after(0).and_then(after).and_then(after)
}

fn until(unix_ms: u64) -> String {
    format!("--until={}", humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(unix_ms)))
}

/// Makes a new cluster that shows the moment of this time.
fn restored(options: Options, place: &str, unix_ms: u64) -> Result<Cluster> {
    let cluster = Cluster::start_uninitialized(Options { name: "past".into(), ..options })?;
    expect(&cluster, &["init", "--cluster=cluster.toml", "--follow", place, &until(unix_ms)], 0, "as of")?;
    Ok(cluster)
}

/// The files or folders in the `folder` of the one cluster that writes to `place`, sorted.
fn files_in(place: &str, folder: &str) -> Result<Vec<PathBuf>> {
    let list = |path: PathBuf| std::fs::read_dir(path)?.map(|it| Ok(it?.path())).collect::<Result<Vec<_>>>();
    let clusters = list(place.into())?;
    ensure!(clusters.len() == 1, "{clusters:?}");
    let mut files = list(clusters[0].join(folder))?;
    // The library writes an object under such a name first.
    files.retain(|file| !file.to_string_lossy().contains('#'));
    files.sort();
    Ok(files)
}

/// Sends a command whose first argument is a key, with spaces between its words.
fn call(cluster: &Cluster, command: &str) -> Result<Reply> {
    Router::new(cluster).call(&Vec::from_iter(command.split(' ')))
}
