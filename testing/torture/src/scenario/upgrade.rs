//! Scenarios in which the nodes start on the previous build, and move between that build and the current one.

use anyhow::{Context, Result, ensure};
use edkv_lab::{Build, Cluster, Node, wait_for};
use edkv_wire::resp::Reply;
use edkv_wire::{ErrorReply, Version, key_for_shard};

use super::{Harness, expect};
use crate::record::WithoutMajority;

/// The steps in the operators' guide, with a change of mind half way.
pub(super) fn roll(harness: &mut Harness) -> Result<()> {
    harness.expect(expect::nothing_is_lost);
    harness.expect(expect::no_sync_fails);
    let version = harness.cluster.current_placement()?.cluster_version;
    for build in [Build::Current, Build::Previous, Build::Current] {
        for node in harness.nodes() {
            let what = format!("{} is sent SIGTERM, to run the {build:?} build", node.id());
            harness.record_fault(what, WithoutMajority::Nobody, || node.stop())?;
            finalize(harness.cluster, false)?;
            node.install(build);
            harness.fail_over_and_revive(node, "is down")?;
            check_it_stays_at(harness.cluster, version)?;
        }
    }
    harness.record_fault("The upgrade is finalized".to_owned(), WithoutMajority::Nobody, || {
        finalize(harness.cluster, true)
    })?;
    each_shard(harness.cluster, &["ZADD", "1", "a"], |reply| *reply == Reply::Int(1))?;
    for node in harness.nodes() {
        harness.record_fault(format!("{} is sent SIGTERM", node.id()), WithoutMajority::Nobody, || node.stop())?;
        node.install(Build::Previous);
        check_it_stops(node)?;
        harness.fail_over_and_revive(node, "refuses to run the previous build")?;
    }
    each_shard(harness.cluster, &["ZCARD"], |reply| *reply == Reply::Int(1))
}

/// Each build must read the other's torn logs and snapshots. After finalizing, the previous build must stop whichever
/// disk it is given.
pub(super) fn crashes(harness: &mut Harness) -> Result<()> {
    harness.expect(expect::writes_are_lost);
    let (first, last) = (&harness.nodes()[0], &harness.nodes()[harness.nodes().len() - 1]);
    for (build, is_wiped) in [(Build::Current, false), (Build::Previous, false), (Build::Current, true)] {
        for node in harness.nodes() {
            harness.isolate_and_kill(node, harness.lease / 2)?;
            if is_wiped {
                node.wipe_disk()?;
            }
            node.install(build);
            let disk = if is_wiped { "an empty disk" } else { "its disk" };
            harness.fail_over_and_revive(node, &format!("is killed, to run the {build:?} build on {disk}"))?;
        }
    }
    for build in [Build::Previous, Build::Current] {
        harness.kill(last)?;
        last.save_disk().and_then(|()| last.wipe_disk())?;
        last.install(build);
        harness.fail_over_and_revive(last, &format!("is killed, to run the {build:?} build on an empty disk"))?;
    }

    finalize(harness.cluster, true)?;
    harness.isolate_and_kill(first, harness.lease / 2)?;
    harness.fail_over_and_revive(first, "is killed just after the upgrade is finalized")?;
    for prepare_disk in [|_: &Node| Ok(()), Node::restore_disk, Node::wipe_disk] {
        harness.kill(last)?;
        prepare_disk(last)?;
        last.install(Build::Previous);
        check_it_stops(last)?;
        harness.fail_over_and_revive(last, "refuses to run the previous build")?;
    }
    Ok(())
}

/// Runs `edkv upgrade finalize`, and checks whether that succeeds.
fn finalize(cluster: &Cluster, must_succeed: bool) -> Result<()> {
    let output = cluster.tool(&["upgrade", "finalize", "--timeout=60s"])?.output()?;
    let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    ensure!(output.status.code() == Some(if must_succeed { 0 } else { 1 }), "finalizing: {}: {said}", output.status);
    Ok(())
}

/// Starts `node`, which must exit and ask for a newer build. Then installs that build.
fn check_it_stops(node: &Node) -> Result<()> {
    let earlier = node.log().len();
    node.start()?;
    let (status, log) = (node.wait_for_exit()?, node.log());
    ensure!(status.code() == Some(1) && log[earlier..].contains("run a newer edkv"), "{status}: {}", node.log_tail());
    node.install(Build::Current);
    Ok(())
}

/// The cluster must still be at `version`, and refuse sorted sets if that version has none.
fn check_it_stays_at(cluster: &Cluster, version: Version) -> Result<()> {
    let now = cluster.current_placement()?.cluster_version;
    ensure!(now == version, "the cluster went from version {version} to {now} before it was finalized");
    if version >= Version::SECOND {
        return Ok(());
    }
    each_shard(cluster, &["ZADD", "1", "a"], |reply| matches!(reply, Reply::Error(ErrorReply::Err(_))))
}

/// Runs a command, with a key inserted after its name, on the leader of each shard.
fn each_shard(cluster: &Cluster, command: &[&str], is_expected: fn(&Reply) -> bool) -> Result<()> {
    let shards = cluster.file().shards;
    (0..shards).try_for_each(|shard| {
        let key = format!("{{{}}}sorted", key_for_shard(shard, shards));
        let command = [&command[..1], &[&key], &command[1..]].concat();
        let reply = wait_for("a shard to answer", || {
            let reply = cluster.leader(shard).context("no node serves it")?.connect()?.call(&command)?;
            ensure!(!matches!(&reply, Reply::Error(error) if error.is_refusal()), "{reply:?}");
            Ok(reply)
        })?;
        ensure!(is_expected(&reply), "{command:?} got {reply:?}");
        Ok(())
    })
}
