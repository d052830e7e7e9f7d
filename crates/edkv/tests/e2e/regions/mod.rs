//! A standby in a second region.

mod copying;
mod last_writes;
mod overtaken;
mod promoting;
mod refusals;
mod remote;
mod switching;

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use edkv_lab::{Cluster, Options, Wan, wait_for};
use edkv_wire::resp::Reply;
use edkv_wire::standby::CopyStatus;

use crate::backups::backup_and_inspect::edkv;
use crate::support::Router;

/// A primary and its standby.
struct Regions {
    east: Cluster,
    west: Cluster,
    wan: Wan,
}

impl Regions {
    fn start(options: Options) -> Result<Self> {
        Self::start_after(options.clone(), options, |_| Ok(()))
    }

    /// The standby is made once `prepare` has used the primary.
    fn start_after(east: Options, west: Options, prepare: impl FnOnce(&Cluster) -> Result<()>) -> Result<Self> {
        let regions = Self::before_init(east, west)?;
        prepare(&regions.east)?;
        regions.west.init(&["--follow", &seeds(&regions.east)])?;
        Ok(regions)
    }

    fn before_init(east: Options, west: Options) -> Result<Self> {
        let wan = Wan::new(Duration::from_millis(30))?;
        let east = crate::support::start(wan.behind(Options { name: "east".into(), ..east }))?;
        let west = Cluster::start_uninitialized(wan.behind(Options { name: "west".into(), ..west }))?;
        [&east, &west].into_iter().try_for_each(|cluster| wan.lead_to(cluster))?;
        Ok(Self { east, west, wan })
    }

    fn catch_up(&self) -> Result<()> {
        catch_up(&self.east, &self.west)
    }
}

fn seeds(cluster: &Cluster) -> String {
    Vec::from_iter(cluster.nodes().iter().map(|node| node.entry().client)).join(",")
}

/// Runs a command of `edkv` with a generous time limit, and checks its exit code and some of its words.
#[track_caller]
fn expect(cluster: &Cluster, args: &[&str], code: i32, words: &str) -> Result<String> {
    let printed = edkv(cluster, &[args, &["--timeout=60s"]].concat(), "", code)?;
    assert!(printed.contains(words), "edkv {args:?} says: {printed}");
    Ok(printed)
}

fn promote(cluster: &Cluster) -> Result<()> {
    expect(cluster, &["promote", "--force"], 0, "is a primary").map(drop)
}

fn copy_of(standby: &Cluster, shard: u32) -> Result<CopyStatus> {
    let status = standby.leader(shard).context("it has no leader")?.status()?;
    status.replicas.into_iter().find(|it| it.shard == shard).and_then(|it| it.copy).context("it is no copy")
}

/// Waits until `standby` has all that `source` has acknowledged so far.
fn catch_up(source: &Cluster, standby: &Cluster) -> Result<()> {
    for shard in source.current_placement()?.slots.shards() {
        let end = wait_for("the source's log", || {
            let status = source.leader(shard).context("it has no leader")?.status()?;
            status
                .replicas
                .iter()
                .find(|it| it.shard == shard && it.serving)
                .map(|it| it.last_index)
                .context("it has moved")
        })?;
        wait_for(&format!("shard {shard} to reach {end}"), || {
            let copy = copy_of(standby, shard)?;
            ensure!(copy.position.is_some_and(|it| it.index >= end), "{copy:?}");
            Ok(())
        })?;
    }
    Ok(())
}

/// Sends a command whose first argument is a key, with spaces between its words.
fn call(router: &mut Router, command: &str) -> Result<Reply> {
    router.call(&Vec::from_iter(command.split(' ')))
}

#[track_caller]
fn check_error(reply: &Reply, words: &str) {
    assert!(matches!(reply, Reply::Error(error) if error.to_string().contains(words)), "{reply:?} lacks {words}");
}
