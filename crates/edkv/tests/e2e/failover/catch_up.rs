//! A replica that has fallen behind the log, or has lost its disk, is rebuilt from a snapshot.
//!
//! The victim is the home of every shard, so that the final reads come from the victim's rebuilt copy.

use anyhow::{Result, ensure};
use edkv_lab::{Cluster, DiskFile, Node};

use crate::support::{Records, Router, led_by_a0, start};

/// Far more versions than a log needs to reclaim its first segment.
const MAX_VERSIONS: usize = 32;

/// Writes until the logs have been reclaimed, with the victim down or not. Then applies `harm` to the victim's disk,
/// and starts the victim.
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

/// Overwrites large records until no running node has the start of its log. Returns the records' last version.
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
