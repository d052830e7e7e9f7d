//! A replica that has fallen behind the log, or has lost its disk, is rebuilt from a snapshot.
//!
//! Where one is rebuilt, every shard is at home on the victim, so that in the end it is the victim's own copy that is read.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use edkv_cluster::{NodeEntry, Order};
use edkv_lab::{Cluster, DiskFile, Node};

use crate::support::{Records, Router, led_by_a0, start, wait_until};

/// Far more than it takes a log to reclaim its first segment.
const MAX_VERSIONS: usize = 32;

/// Writes until the logs have moved on, with the victim away or not, then does `harm` to its disk and starts it.
fn is_rebuilt(away: Away, harm: impl FnOnce(&Node) -> Result<()>) -> Result<()> {
    let cluster = start(led_by_a0())?;
    let (victim, mut router) = (cluster.node("a0"), Router::new(&cluster));
    let (early, late) = (Records::small(1000..1200), Records::small(2000..2200));
    router.save(&early)?;
    victim.stop()?;
    victim.save_disk()?;

    if away == Away::Briefly {
        victim.start()?;
        cluster.wait_ready()?;
    }
    let large = outgrow_logs(&cluster, &mut router)?;
    router.save(&late)?;
    victim.kill();
    harm(victim)?;

    victim.start()?;
    cluster.wait_ready()?;
    [early, large, late].iter().try_for_each(|records| router.check(records))
}

#[derive(PartialEq)]
enum Away {
    Briefly,
    Throughout,
}

/// Overwrites large records until no running node has the start of its log. Returns their last version.
fn outgrow_logs(cluster: &Cluster, router: &mut Router) -> Result<Records> {
    let running = cluster.nodes().iter().filter(|node| node.pid().is_some());
    let first_segments = running.map(|node| Ok(node.files(DiskFile::Log)?.remove(0))).collect::<Result<Vec<_>>>()?;
    let mut version = 0;
    while first_segments.iter().any(|segment| segment.exists()) {
        version += 1;
        ensure!(version <= MAX_VERSIONS, "the log is never reclaimed");
        router.save(&Records::large(version))?;
    }
    Ok(Records::large(version))
}

#[test]
fn a_replica_that_was_away_too_long() -> Result<()> {
    is_rebuilt(Away::Throughout, |_| Ok(()))
}

#[test]
fn a_replica_with_an_empty_disk() -> Result<()> {
    is_rebuilt(Away::Briefly, Node::wipe_disk)
}

#[test]
fn a_replica_with_an_old_copy_of_its_disk() -> Result<()> {
    is_rebuilt(Away::Briefly, Node::restore_disk)
}

#[test]
fn a_replica_with_a_damaged_checkpoint() -> Result<()> {
    is_rebuilt(Away::Briefly, |victim| victim.damage_disk(DiskFile::Checkpoint, 0.5))
}

/// Only the least wait is asserted, since a busy machine can add any amount.
#[test]
fn a_node_of_a_large_cluster_waits_its_turn() -> Result<()> {
    /// With so many nodes, the turn of `b0` comes 0.74 s after it is back.
    const NODES: u32 = 120;
    const LEAST_WAIT: Duration = Duration::from_millis(700);

    let cluster = start(led_by_a0())?;
    // In a zone that is no shard's home, they are given nothing to do, and need never start.
    for number in 3..NODES {
        let address = |port| format!("127.1.{}.{}:{port}", number / 256, number % 256);
        let (id, zone) = (format!("idle{number}"), "idle".to_owned());
        cluster.order(&Order::Add(NodeEntry { id, zone, client: address(1), peer: address(2), http: None }))?;
    }
    let victim = cluster.node("b0");
    victim.kill();
    Router::new(&cluster).save(&Records::small(0..100))?;

    let started = Instant::now();
    victim.start()?;
    wait_until("b0 to be sent a key", || Ok(victim.status()?.replicas.iter().any(|replica| replica.keys > 0)))?;
    ensure!(started.elapsed() >= LEAST_WAIT, "it was caught up after {:?}", started.elapsed());
    Ok(())
}
