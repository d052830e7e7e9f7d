//! Data directories in which an upgrade has left the old meta group under the number of the next shard.

use std::sync::Arc;

use anyhow::{Context, Result};
use edkv_lab::{Cluster, Node, Options};
use edkv_log::{Batch, FreshnessMarker, MemDisk, RealDisk};
use edkv_wire::META_GROUP;

use crate::backups::backup_and_inspect::edkv;
use crate::placement::splits::split;
use crate::support::{Records, Router, bulk, led_by_a0, start, wait_until};

const CHILD: u32 = 1;

fn with_records() -> Result<(Cluster, Records)> {
    let (cluster, records) = (start(Options { shards: 1, ..led_by_a0() })?, Records::small(0..100));
    Router::new(&cluster).save(&records)?;
    Ok((cluster, records))
}

/// Stops `node`, and gives its meta group the child's number, beside a new and empty meta group.
fn misnumber_meta_group(node: &Node) -> Result<()> {
    node.stop().and_then(|()| node.delete_marker())?;
    let disk = Arc::new(RealDisk::existing(node.data_dir())?);
    let owner = edkv_log::inspect(&*disk)?.owner.context("the directory is in use")?;
    let open = |entropy| {
        edkv_log::open(disk.clone(), FreshnessMarker::on(&MemDisk::new()), &owner, Default::default(), entropy)
    };
    let (log, recovered) = open(1)?;
    log.renumber(recovered, META_GROUP, CHILD)?;
    // This record begins a snapshot, and changes nothing else.
    let mut batch = Batch::new();
    batch.record(META_GROUP, |bytes| bytes.push(1));
    Ok(open(2)?.0.write([&batch])?)
}

fn check_with_c0_leading(cluster: &Cluster, records: &Records) -> Result<()> {
    edkv(cluster, &["home", "c", "--shards=1", "--timeout=60s"], "", 0)?;
    let slots = cluster.current_placement()?.slots;
    records.pairs().filter(|(key, _)| slots.shard_of_key(key) == CHILD).try_for_each(|(key, value)| {
        wait_until(&key, || Ok(cluster.node("c0").connect()?.call(&["GET", &key])? == bulk(&value)))
    })
}

#[test]
fn an_old_meta_group_under_the_next_number_is_deleted_before_a_split() -> Result<()> {
    let (cluster, records) = with_records()?;
    let node = cluster.node("c0");
    misnumber_meta_group(node).and_then(|()| node.start())?;
    let groups = || anyhow::Ok(Vec::from_iter(node.status()?.replicas.iter().map(|it| it.shard)));
    wait_until("the old meta group to be deleted", || Ok(groups()?.contains(&0) && !groups()?.contains(&CHILD)))?;
    cluster.wait_ready()?;
    split(&cluster, &["0"])?;
    check_with_c0_leading(&cluster, &records)
}

#[test]
fn an_old_meta_group_that_has_been_taken_for_a_child_is_replaced() -> Result<()> {
    let (cluster, records) = with_records()?;
    let node = cluster.node("c0");
    split(&cluster, &["0"])?;
    wait_until("the placement to be saved", || Ok(edkv_server::inspect(&node.data_dir(), None)?.shards == Some(2)))?;
    misnumber_meta_group(node)?;
    let printed = edkv(&cluster, &["inspect", &node.data_dir().to_string_lossy()], "", 1)?;
    assert!(printed.contains("shard 1: it lacks the keys from before the split"), "{printed}");
    node.start().and_then(|()| cluster.wait_ready())?;
    check_with_c0_leading(&cluster, &records)
}
