//! What a leader has acknowledged stays within the window, and survives a stall that every node shares.

use std::thread;
use std::time::Duration;

use anyhow::Result;
use edkv_cluster::{Timing, Window};
use edkv_lab::{Cluster, Connection, LinkLimit, Options};
use edkv_wire::resp::Reply;

use crate::support::{Router, led_by_a0, losing, ok, receipt, start, wait_until};

const WINDOW_BYTES: u64 = 1 << 20;

fn with_a_small_window() -> Result<Cluster> {
    start(Options { shards: 1, window: Window { bytes: WINDOW_BYTES, ..losing().window }, ..losing() })
}

/// Returns once `a0` has logged a put that is larger than the window.
fn send_an_oversized_put(cluster: &Cluster) -> Result<Connection> {
    let (mut writer, mut reader) = (cluster.node("a0").connect()?, cluster.node("a0").connect()?);
    writer.send(&["SET", "map", &"x".repeat(WINDOW_BYTES as usize)])?;
    wait_until("the put to be logged", || Ok(reader.call(&["EXISTS", "map"])?.as_int() == Some(1_u64)))?;
    Ok(writer)
}

/// Lets `a0` keep its lease, and replicate no large entry.
fn drop_large_messages(cluster: &Cluster) {
    let limit = LinkLimit { largest_write: Some(1400), ..LinkLimit::default() };
    cluster.change_network(|network| ["b0", "c0"].into_iter().for_each(|to| network.limit("a0", to, limit)));
}

#[test]
fn a_put_that_is_larger_than_the_window_is_not_acknowledged_and_then_lost() -> Result<()> {
    let cluster = with_a_small_window()?;
    cluster.change_network(|network| network.isolate(&["a0"]));
    let mut writer = send_an_oversized_put(&cluster)?;
    let has_taken_over = |id| cluster.node(id).serving().is_ok_and(|shards| shards == [0]);
    wait_until("another node to lead", || Ok(has_taken_over("b0") || has_taken_over("c0")))?;
    cluster.heal();
    let reply = writer.receive()?;
    assert!(matches!(reply, Reply::Error(_)), "the lost put got {reply:?}");
    Ok(())
}

#[test]
fn a_put_that_is_larger_than_the_window_may_take_longer_than_a_durable_one() -> Result<()> {
    let cluster = with_a_small_window()?;
    let followers = ["b0", "c0"].map(|id| cluster.node(id));
    followers.iter().for_each(|node| node.pause());
    let mut writer = send_an_oversized_put(&cluster)?;
    let reply = cluster.node("a0").connect()?.call(&["ED.GET", "map", "DURABLE"])?;
    assert!(matches!(reply, Reply::Error(_)), "the usual wait has not run out");
    followers.iter().for_each(|node| node.resume());
    assert_eq!(writer.receive()?, ok());
    Ok(())
}

#[test]
fn a_pause_of_every_node_loses_no_put_although_the_leader_wakes_last() -> Result<()> {
    let lease = Duration::from_secs(3);
    let cluster = start(Options { shards: 1, timing: Timing { lease, ..led_by_a0().timing }, ..led_by_a0() })?;
    drop_large_messages(&cluster);
    let put = receipt(&Router::new(&cluster).call(&["ED.SET", "trip", &"x".repeat(8000)])?)?;
    cluster.nodes().iter().for_each(|node| node.pause());
    thread::sleep(lease * 2);
    ["b0", "c0"].into_iter().for_each(|id| cluster.node(id).resume());
    thread::sleep(lease / 4);
    cluster.heal();
    cluster.node("a0").resume();
    receipt(&Router::new(&cluster).call(&["ED.SYNC", "trip", &put])?).map(drop)
}
