//! Links between nodes that carry nothing, though neither end gets an error.

use std::thread;
use std::time::Duration;

use anyhow::Result;
use edkv_lab::{Cluster, LinkLimit, Network, Options, Threads};

use crate::support::{Router, holds_within, led_by_a0, ok, receipt, start, wait_until};

/// A cluster with one shard, in which entries have crossed every link. Each link has one connection for entries.
fn with_every_link_used() -> Result<Cluster> {
    let cluster = start(Options { shards: 1, threads: Threads::Each(1), ..led_by_a0() })?;
    let homed = cluster.tool(&["home", "b", "--shards", "0", "--timeout", "60s"])?.output()?;
    anyhow::ensure!(homed.status.success(), "{homed:?}");
    cluster.wait_ready().map(|()| cluster)
}

#[test]
fn nodes_dial_again_when_their_connections_stall_behind_a_proxy() {
    let cluster = with_every_link_used().unwrap();
    cluster.change_network(Network::stall_open_connections);
    let put = || {
        let Some(leader) = cluster.leader(0) else { return Ok(false) };
        let mut client = leader.connect()?;
        let put = receipt(&client.call(&["ED.SET", "trip", "paid"])?)?;
        receipt(&client.call(&["ED.SYNC", "trip", &put, "TIMEOUT", "1000"])?).map(|_| true)
    };
    assert!(holds_within(15, put), "stalled links are not redialled");
}

#[test]
fn silent_connections_to_a_node_that_has_rebooted_are_known_to_be_dead() -> Result<()> {
    let cluster = with_every_link_used()?;
    let rebooting = cluster.node("c0");
    cluster.change_network(|network| {
        network.isolate(&["c0"]);
        network.stall_open_connections();
    });
    rebooting.kill();
    rebooting.delete_marker()?;
    rebooting.start()?;
    cluster.change_network(Network::heal);
    cluster.wait_ready()?;
    wait_until("b0 tells the reboot from a stall", || {
        Ok(cluster.node("b0").log().contains("has outlived that node's boot"))
    })
}

/// An operator who trusted the status would stop `a0`, and the other two could elect no leader.
#[test]
#[ignore = "cargo xtask slow"]
fn the_status_is_not_healthy_while_the_followers_cannot_reach_each_other() {
    let cluster = start(led_by_a0()).unwrap();
    cluster.change_network(|network| network.partition("b0", "c0"));
    thread::sleep(Duration::from_secs(10));
    let is_healthy = || Ok(cluster.tool(&["status"])?.output()?.status.success());
    assert!(!holds_within(60, is_healthy), "the status is healthy with the followers apart");
}

#[test]
fn followers_that_cannot_reach_each_other_say_so_and_are_not_ready_until_they_can() -> Result<()> {
    let cluster = start(led_by_a0())?;
    cluster.change_network(|network| network.partition("b0", "c0"));
    for (node, other) in [("b0", "c0"), ("c0", "b0")] {
        let line = format!("On {node}, the connections to {other} get no answer");
        let is_named = || Ok(String::from_utf8(cluster.tool(&["status"])?.output()?.stdout)?.contains(&line));
        wait_until("the status to name the link", is_named)?;
        assert_eq!(cluster.node(node).http_get("/ready")?.0, 503);
    }
    cluster.change_network(Network::heal);
    cluster.wait_ready()
}

/// On waking, a node's timers are due before it has sent or read anything.
#[test]
#[ignore = "cargo xtask slow"]
fn a_node_that_runs_only_for_moments_keeps_its_own_connections() -> Result<()> {
    let cluster = start(led_by_a0())?;
    let node = cluster.node("c0");
    for _ in 0..8 {
        node.pause();
        thread::sleep(Duration::from_millis(2600));
        node.resume();
        thread::sleep(Duration::from_millis(40));
    }
    assert!(!node.log().contains("a new one takes"), "{}", node.log_tail());
    Ok(())
}

/// Closing a connection would lose the entries and the chunks of snapshots that are on their way.
#[test]
fn a_connection_is_kept_while_its_peer_is_paused_and_while_one_frame_takes_seconds() -> Result<()> {
    let cluster = with_every_link_used()?;
    cluster.node("c0").pause();
    thread::sleep(Duration::from_secs(5));
    cluster.node("c0").resume();
    let limit = LinkLimit { bytes_per_second: Some(256 << 10), ..LinkLimit::default() };
    cluster.change_network(|network| network.limit("b", "c", limit));
    let mut router = Router::new(&cluster);
    let keys = || anyhow::Ok(cluster.node("c0").status()?.replicas[0].keys);
    assert_eq!(router.call(&["SET", "map", &"x".repeat(3 << 19)])?, ok());
    wait_until("the put to reach c0", || Ok(keys()? == 1))?;
    cluster.nodes().iter().for_each(|node| assert!(!node.log().contains("a new one takes"), "{}", node.log_tail()));
    Ok(())
}
