//! Links between nodes that carry nothing, though neither end gets an error.

use std::thread;
use std::time::Duration;

use anyhow::Result;
use edkv_lab::{Cluster, Network, Options, Threads};

use crate::support::{holds_within, led_by_a0, receipt, start};

/// A cluster with one shard, in which entries have crossed every link. Each link has one connection for entries.
fn with_every_link_used() -> Result<Cluster> {
    let cluster = start(Options { shards: 1, threads: Threads::Each(1), ..led_by_a0() })?;
    let homed = cluster.tool(&["home", "b", "--shards", "0", "--timeout", "60s"])?.output()?;
    anyhow::ensure!(homed.status.success(), "{homed:?}");
    cluster.wait_ready().map(|()| cluster)
}

#[test]
#[should_panic(expected = "known issue: stalled links are not redialled")]
fn nodes_dial_again_when_their_connections_stall_behind_a_proxy() {
    let cluster = with_every_link_used().unwrap();
    cluster.change_network(Network::stall_open_connections);
    let put = || {
        let Some(leader) = cluster.leader(0) else { return Ok(false) };
        let mut client = leader.connect()?;
        let put = receipt(&client.call(&["ED.SET", "trip", "paid"])?)?;
        receipt(&client.call(&["ED.SYNC", "trip", &put, "TIMEOUT", "1000"])?).map(|_| true)
    };
    assert!(holds_within(15, put), "known issue: stalled links are not redialled");
}

/// An operator who trusted the status would stop `a0`, and the other two could elect no leader.
#[test]
#[should_panic(expected = "known issue: the status is healthy with the followers apart")]
fn the_status_is_not_healthy_while_the_followers_cannot_reach_each_other() {
    let cluster = start(led_by_a0()).unwrap();
    cluster.change_network(|network| network.partition("b0", "c0"));
    thread::sleep(Duration::from_secs(10));
    let is_healthy = || Ok(cluster.tool(&["status"])?.output()?.status.success());
    assert!(!holds_within(60, is_healthy), "known issue: the status is healthy with the followers apart");
}
