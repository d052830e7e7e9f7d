//! Checkpoints of only the keys that have changed.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::Read;

use anyhow::Result;
use edkv_lab::{Cluster, DiskFile, Node, Options, wait_until};
use edkv_wire::resp::Reply;

use crate::backups::backup_and_inspect::edkv;
use crate::support::{Records, Router, single, start};

const COLD: Records = Records { numbers: 1000..1500, version: 0, value_bytes: 32 << 10 };
const DELETED: Records = Records { numbers: 2000..2020, version: 0, value_bytes: 32 };

fn busy(version: usize) -> Records {
    Records { numbers: 0..8, version, value_bytes: 256 << 10 }
}

fn has_increment(node: &Node) -> Result<bool> {
    let is_increment = |path| {
        let mut magic = [0; 8];
        File::open(path).and_then(|mut file| file.read_exact(&mut magic)).is_ok() && magic == *b"edkv-inc"
    };
    Ok(node.files(DiskFile::Checkpoint)?.into_iter().any(is_increment))
}

/// Overwrites the busy keys until the node, once killed, has an increment in force. Starts the node again.
fn crash_with_an_increment(cluster: &Cluster, version: &mut usize) -> Result<()> {
    let (node, mut router) = (cluster.node("a0"), Router::new(cluster));
    let earlier = node.files(DiskFile::Checkpoint)?;
    loop {
        assert!(*version < 2000, "the node writes no increment");
        *version += 1;
        router.save(&busy(*version))?;
        let files = node.files(DiskFile::Checkpoint)?;
        if files != earlier && has_increment(node)? && node.metric("edkv_log_bytes")? < f64::from(16 << 20) {
            node.kill();
            let shown = edkv(cluster, &["inspect", &node.data_dir().to_string_lossy()], "", 0)?;
            node.start()?;
            if shown.contains("of their increments") {
                return cluster.wait_ready();
            }
            cluster.wait_ready()?;
        }
    }
}

#[test]
#[ignore = "cargo xtask slow"]
fn increments_wait_for_finalizing_and_then_hold_every_change() -> Result<()> {
    let cluster = Cluster::start_uninitialized(Options { shards: 1, ..single() })?;
    cluster.init(&["--cluster-version=3"])?;
    cluster.wait_ready()?;
    let (node, mut router, mut version, mut seen) = (cluster.node("a0"), Router::new(&cluster), 0, BTreeSet::new());
    [COLD, DELETED].iter().try_for_each(|records| router.save(records))?;
    let is_of_the_shard = |path: &std::path::PathBuf| path.to_string_lossy().contains("checkpoint-0-");
    while seen.len() < 3 {
        assert!(version < 1000 && !has_increment(node)?, "after {version} versions");
        version += 1;
        router.save(&busy(version))?;
        seen.extend(node.files(DiskFile::Checkpoint)?.into_iter().filter(is_of_the_shard));
    }

    edkv(&cluster, &["upgrade", "finalize", "--timeout=60s"], "", 0)?;
    wait_until("the new version", || Ok(node.metric("edkv_cluster_version")? >= 4.0))?;
    // The second round's increment must also have what the first start has loaded.
    for deleted in [2000..2010, 2010..2020].map(|numbers| Records { numbers, ..DELETED }) {
        crash_with_an_increment(&cluster, &mut version)?;
        deleted.pairs().try_for_each(|(key, _)| router.call(&["DEL", &key]).map(drop))?;
    }
    crash_with_an_increment(&cluster, &mut version)?;
    [COLD, busy(version)].iter().try_for_each(|records| router.check(records))?;
    for (key, _) in DELETED.pairs() {
        assert_eq!(router.call(&["GET", &key])?, Reply::Nil, "{key}");
    }
    Ok(())
}

#[test]
#[ignore = "cargo xtask slow"]
fn a_disk_that_fills_while_an_increment_exists_is_freed_by_deletes() -> Result<()> {
    let cluster = start(Options { shards: 1, ..single() })?;
    let (node, mut router, mut version) = (cluster.node("a0"), Router::new(&cluster), 0);
    let (kept, deleted) = (Records { numbers: 1000..1100, ..COLD }, Records { numbers: 1100..1500, ..COLD });
    router.save(&COLD)?;
    crash_with_an_increment(&cluster, &mut version)?;
    node.take_free_space(1 << 40)?;
    let marks = router.mark_all()?;
    deleted.pairs().try_for_each(|(key, _)| router.call(&["DEL", &key]).map(drop))?;
    router.sync_from(&marks)?;
    wait_until(
        "a new base",
        || Ok(!has_increment(node)? && node.metric("edkv_disk_used_bytes")? < f64::from(8 << 20)),
    )?;
    node.kill();
    node.start()?;
    [kept, busy(version)].iter().try_for_each(|records| router.check(records))?;
    for (key, _) in deleted.pairs() {
        assert_eq!(router.call(&["GET", &key])?, Reply::Nil, "{key}");
    }
    Ok(())
}
