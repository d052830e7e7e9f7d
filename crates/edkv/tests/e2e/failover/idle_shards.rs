//! A real node's idle shards sleep, and wake for a write, an expiry, and the loss and return of a node.

use anyhow::Result;
use edkv_lab::{Cluster, Node, Options};
use edkv_wire::status::ReplicaStatus;

use crate::support::{Records, Router, ok, small, start, wait_until};

/// Enough that a shard sleeps as soon as it is idle.
const SHARDS: u32 = 32;

fn start_many() -> Result<Cluster> {
    start(Options { shards: SHARDS, ..small() })
}

fn replicas(nodes: &[Node]) -> Result<Vec<ReplicaStatus>> {
    Ok(nodes.iter().map(|node| Ok(node.status()?.replicas)).collect::<Result<Vec<_>>>()?.concat())
}

fn wait_for_sleep(nodes: &[Node]) -> Result<()> {
    wait_until("every shard to serve in its sleep", || {
        Ok(replicas(nodes)?.iter().filter(|it| it.is_asleep && it.serving).count() == SHARDS as usize)
    })
}

fn wait_for_copies(nodes: &[Node], copies: u64) -> Result<()> {
    wait_until(&format!("{copies} copies of keys"), || {
        Ok(replicas(nodes)?.iter().map(|it| it.keys).sum::<u64>() == copies)
    })
}

#[test]
fn a_sleeping_shard_replicates_a_put_and_an_expiry_without_a_sync() -> Result<()> {
    let cluster = start_many()?;
    let (nodes, mut router) = (cluster.nodes(), Router::new(&cluster));
    wait_for_sleep(nodes)?;
    assert_eq!(router.call(&["SET", "key", "1"])?, ok());
    wait_for_copies(nodes, 3)?;
    wait_for_sleep(nodes)?;
    router.call(&["PEXPIRE", "key", "1500"])?;
    wait_for_copies(nodes, 0)?;
    wait_for_sleep(nodes)
}

#[test]
fn sleeping_shards_leave_a_frozen_node_sleep_without_it_and_go_home() -> Result<()> {
    let cluster = start_many()?;
    let (nodes, records) = (cluster.nodes(), Records::small(0..200));
    Router::new(&cluster).save(&records)?;
    wait_for_sleep(nodes)?;
    nodes[0].pause();
    wait_for_sleep(&nodes[1..])?;
    nodes[0].resume();
    cluster.wait_ready()?;
    wait_for_sleep(nodes)?;
    Router::new(&cluster).check(&records)
}
