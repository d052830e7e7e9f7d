//! A node's absence counts from when the node fell silent, whoever leads.

use std::time::Duration;

use anyhow::Result;
use edkv_cluster::{AdminOp, Timing};
use edkv_lab::{Cluster, Node, Options};

use crate::support::{holds_within, led_by_a0, start, wait_until};

#[test]
#[ignore = "cargo xtask slow"]
fn a_node_is_written_off_although_no_leader_lasts_for_the_whole_delay() -> Result<()> {
    is_written_off_despite(|cluster, home| {
        cluster.admin(&AdminOp::Home { shards: vec![0], zone: home.zone().to_owned() })?;
        wait_until("the new home to lead", || Ok(home.serving()? == [0]))
    })
}

#[test]
#[ignore = "cargo xtask slow"]
fn a_node_is_written_off_although_no_process_lasts_for_the_whole_delay() -> Result<()> {
    is_written_off_despite(|cluster, node| {
        node.restart()?;
        cluster.wait_for_leader(0).map(drop)
    })
}

/// Kills `c0`, and has each other node in turn `change` the leader.
fn is_written_off_despite(change: impl Fn(&Cluster, &Node) -> Result<()>) -> Result<()> {
    let timing = Timing { lease: Duration::from_millis(500), ..led_by_a0().timing };
    let cluster = start(Options { shards: 1, timing, ..led_by_a0() })?;
    assert!(cluster.tool(&["config", "set", "write_off_after", "20s"])?.output()?.status.success());
    cluster.node("c0").kill();
    let is_written_off =
        || Ok(cluster.node("a0").status()?.replicas.iter().any(|it| it.shard == 0 && it.written_off == ["c0"]));
    for node in ["b0", "a0"].map(|id| cluster.node(id)).into_iter().cycle().take(8) {
        change(&cluster, node)?;
        if holds_within(8, is_written_off) {
            return Ok(());
        }
    }
    panic!("each leader counts from its own election");
}
