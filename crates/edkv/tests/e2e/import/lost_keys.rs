//! One side loses keys while `edkv import --follow` runs, and the other still has them.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use edkv_cluster::{AdminOp, RoleChange};
use edkv_lab::{Cluster, Node, Options, Threads, wait_for, wait_until};
use edkv_wire::META_GROUP;
use edkv_wire::standby::{Role, RoleId};

use super::following::{CUT_OVER, FOLLOWING, NO_DELAY, follow, lone, newest_redis};
use super::redis::Redis;
use super::{key_count, promote, standby};
use crate::backups::backup_and_inspect::edkv;
use crate::backups::completeness::with_records;
use crate::recovery::lost_majorities::{lose_majority, start_listening};
use crate::support::{Router, address, bulk, single, small};

/// A shard, and two of its nodes without which shard 0 and the meta group go on. The import talks to shard 0 all the time.
fn remote_majority(cluster: &Cluster) -> Option<(u32, [&Node; 2])> {
    let ids = |group| BTreeSet::from_iter(cluster.placement().replicas(group).map(|node| node.id.as_str()));
    let is_spare = |pair: &[&Node; 2], group| !pair.iter().all(|node| ids(group).contains(node.id()));
    (1..cluster.options().shards).find_map(|shard| {
        let nodes = Vec::from_iter(cluster.replicas(shard));
        let mut pairs = (0..3).map(|first| [nodes[first], nodes[(first + 1) % 3]]);
        pairs.find(|pair| is_spare(pair, 0) && is_spare(pair, META_GROUP)).map(|pair| (shard, pair))
    })
}

#[test]
#[ignore = "cargo xtask compat"]
fn a_shard_that_is_recovered_under_an_import_gets_its_keys_again_before_a_cutover() -> Result<()> {
    let cluster = standby(Options { shards: 2, nodes_per_zone: 2, threads: Threads::Each(1), ..small() })?;
    let (shard, doomed) = remote_majority(&cluster).context("the groups share too many nodes")?;
    let redis = lone(&cluster, &newest_redis())?;
    let import = follow(&cluster, &redis, &[])?;

    doomed.iter().for_each(|node| node.kill());
    doomed.iter().try_for_each(|node| node.wipe_disk())?;
    start_listening(&doomed)?;
    let recover = ["recover", "--yes", "--empty", &format!("--shard={shard}"), "--timeout=60s"];
    wait_for("a recovery", || edkv(&cluster, &recover, "", 0))?;
    edkv(&cluster, &["follow", "--timeout=60s"], "", 0)?;

    wait_for("a cut-over", || edkv(&cluster, &CUT_OVER, "", 0))?;
    redis.check_copied(&cluster, &[])?;
    import.expect(0)?.says(&format!("shard {shard} has been recovered"));
    Ok(())
}

#[test]
#[ignore = "cargo xtask compat"]
fn a_redis_that_restarts_without_its_keys_ends_the_import_and_leaves_the_copy() -> Result<()> {
    ["no", "yes"].into_iter().try_for_each(|is_on| restart_empty(&[NO_DELAY, ["--appendonly", is_on]].concat()))
}

fn restart_empty(flags: &[&str]) -> Result<()> {
    let cluster = standby(single())?;
    let redis = lone(&cluster, &newest_redis())?;
    let (import, count) = (follow(&cluster, &redis, &[])?, redis.keys()?.len());
    let mut restarted = None;
    import.while_paused(|| {
        drop(redis);
        // The application writes at once, so the import never sees an empty source.
        restarted.insert(Redis::single(&cluster, &newest_redis(), flags)?).call(&["SET", "fare", "paid"]).map(drop)
    })?;
    let ended = import.expect(1)?;
    ended.says("restarted without its keys");
    assert!(!ended.stderr.contains("run the same command again"), "{}", ended.stderr);
    edkv(&cluster, &["promote", "--force", "--timeout=60s"], "", 0)?;
    assert_eq!(key_count(&cluster)?, count);
    Ok(())
}

#[test]
#[ignore = "cargo xtask compat"]
#[should_panic(expected = "known issue: the only copy is deleted")]
fn a_redis_that_restarts_empty_and_fills_at_once_leaves_the_copy() {
    let is_kept = || -> Result<bool> {
        let cluster = standby(single())?;
        let start_with = |key| {
            let redis = Redis::single(&cluster, &newest_redis(), &[NO_DELAY, ["--appendonly", "yes"]].concat())?;
            redis.call(&["SET", key, "paid"]).map(|_| redis)
        };
        let redis = start_with("fare")?;
        let (mut import, mut restarted) = (follow(&cluster, &redis, &[])?, None);
        import.while_paused(|| {
            drop(redis);
            std::fs::remove_dir_all(cluster.dir().join("appendonlydir"))?;
            start_with("tip").map(|redis| restarted = Some(redis))
        })?;
        wait_until("a pass", || Ok(!import.is_running()? || import.stderr()?.matches(FOLLOWING).count() > 1))?;
        Ok(Router::new(&cluster).call(&["GET", "fare"])? == bulk("paid"))
    };
    assert!(is_kept().unwrap(), "known issue: the only copy is deleted");
}

fn recover_empty(cluster: &Cluster) -> Result<()> {
    lose_majority(cluster)?;
    wait_for("a recovery", || edkv(cluster, &["recover", "--yes", "--empty", "--shard=0", "--timeout=60s"], "", 0))
        .map(drop)
}

fn check_promotion_is_refused(cluster: &Cluster) -> Result<()> {
    let said = edkv(cluster, &["promote", "--timeout=60s"], "", 1)?;
    ensure!(said.contains("a recovery of shard 0 may have erased"), "{said}");
    Ok(())
}

/// Shard 0 has the only note of unfinished imports.
#[test]
#[ignore = "cargo xtask compat"]
fn a_recovery_of_shard_0_lets_no_unfinished_import_be_promoted() -> Result<()> {
    let cluster = standby(Options { shards: 1, ..small() })?;
    let redis = lone(&cluster, &newest_redis())?;
    drop(follow(&cluster, &redis, &[])?);
    recover_empty(&cluster)?;
    edkv(&cluster, &["follow", "--timeout=60s"], "", 0)?;
    check_promotion_is_refused(&cluster)?;

    let import = follow(&cluster, &redis, &[])?;
    edkv(&cluster, &CUT_OVER, "", 0)?;
    import.expect(0)?;
    redis.check_copied(&cluster, &[])
}

#[test]
fn only_an_import_of_everything_makes_up_for_a_recovery_after_a_finished_one() -> Result<()> {
    let ((source, records), cluster) = (with_records(single())?, standby(Options { shards: 1, ..small() })?);
    let from = address(&source, "a0");
    let import =
        |flags: &[&str]| edkv(&cluster, &[&["import", "--timeout=60s", "--from", &from], flags].concat(), "", 0);
    import(&[])?;
    recover_empty(&cluster)?;
    check_promotion_is_refused(&cluster)?;
    edkv(&cluster, &["follow", "--timeout=60s"], "", 0)?;
    import(&["--replace", "--delete", "--match=record:1*"])?;
    check_promotion_is_refused(&cluster)?;

    import(&["--replace", "--delete"])?;
    promote(&cluster)?;
    Router::new(&cluster).check(&records)
}

#[test]
fn a_recovery_in_the_middle_of_a_promotion_needs_force() -> Result<()> {
    let cluster = standby(Options { shards: 1, ..small() })?;
    // All that a `promote` has done, if it dies after its first step.
    let seen = cluster.node("a0").placement()?.version;
    cluster.admin(&AdminOp::Role(RoleChange { role: Role::Stopped, id: RoleId::from_entropy(7), seen }))?;
    wait_until("every node to have the stop", || {
        cluster.nodes().iter().try_fold(true, |all, node| Ok(all && node.placement()?.version > seen))
    })?;
    recover_empty(&cluster)?;
    check_promotion_is_refused(&cluster)?;
    edkv(&cluster, &["promote", "--force", "--timeout=60s"], "", 0).map(drop)
}
