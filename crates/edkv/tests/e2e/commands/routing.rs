//! A client can start at any node, and find any shard's leader.

use std::process::Command;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use edkv_cluster::{AdminOp, NodeEntry};
use edkv_lab::{Cluster, Flushes, Node, Options, State, Threads, wait_for};
use edkv_wire::resp::Reply;
use edkv_wire::{ErrorReply, META_GROUP, SLOTS, key_for_shard, slot};

use crate::support::{
    Router, gossip_neighbours, holds_within, is_refusal, led_by_a0, nine_led_from_zone_c, small, start, wait_until,
};

/// Fails unless every running node names the true leader of every shard, in `ED.SHARDS` and in `MOVED`.
fn check_all_name_the_leaders(cluster: &Cluster) -> Result<()> {
    let shards = cluster.file().shards;
    let leaders = (0..shards).map(|shard| cluster.wait_for_leader(shard)).collect::<Result<Vec<_>>>()?;
    for node in cluster.nodes().iter().filter(|node| node.pid().is_some()) {
        let rows = node.shards()?;
        ensure!(rows.len() == leaders.len(), "{} lists {} shards", node.id(), rows.len());
        let last = node.connect()?.call(&["ED.SHARDS", &(shards - 1).to_string()])?;
        let last: Vec<_> = last.as_array().into_iter().flatten().filter_map(edkv_wire::ShardInfo::parse).collect();
        ensure!(last == rows[rows.len() - 1..], "{} gives {last:?} for the last shard alone", node.id());
        for (row, leader) in rows.iter().zip(&leaders) {
            ensure!(row.leader.as_deref() == Some(leader.id()), "{} says {row:?}, not {}", node.id(), leader.id());
            let key = key_for_shard(row.shard, shards);
            let moved =
                ErrorReply::Moved { slot: slot(key.as_bytes()), address: leader.addresses().client.to_string() };
            let expected = if node.id() == leader.id() { Reply::Nil } else { Reply::Error(moved) };
            let reply = node.connect()?.call(&["GET", &key])?;
            ensure!(reply == expected, "{} answers {reply:?}, not {expected:?}", node.id());
        }
    }
    Ok(())
}

/// Redis's libraries take all before the last colon for the host. Our clients compare the address with `ED.NODES`'s.
#[test]
fn moved_gives_an_ipv6_address_as_redis_does() -> Result<()> {
    let cluster = start(Options { shards: 2, replicas: 1, nodes_per_zone: 2, ..small() })?;
    let asked = cluster.home_node(META_GROUP);
    let shard = (0..2).find(|&shard| cluster.home_node(shard).id() != asked.id()).context("one node has all")?;
    let (away, key) = (cluster.home_node(shard), key_for_shard(shard, 2));
    away.stop()?;
    cluster.admin(&AdminOp::Add(NodeEntry { client: "[::1]:7000".to_owned(), ..away.entry() }))?;
    for (hold, address) in [("200", "::1:7000"), ("0", "[::1]:7000")] {
        let moved = Reply::Error(ErrorReply::Moved { slot: slot(key.as_bytes()), address: address.to_owned() });
        wait_for(&format!("a redirection to {address}"), || {
            let mut connection = asked.connect()?;
            connection.call(&["ED.HOLD", hold])?;
            let reply = connection.call(&["GET", &key])?;
            ensure!(reply == moved, "{reply:?}");
            Ok(())
        })?;
    }
    Ok(())
}

#[test]
fn any_node_names_any_leader_even_of_shards_that_it_has_no_part_in() -> Result<()> {
    // These nodes fall into sets of three that share no shard with any other set, and the last set holds nothing.
    let leader_zones = vec!["a".to_owned()];
    let cluster = start(Options { shards: 3, nodes_per_zone: 4, leader_zones, threads: Threads::Each(1), ..small() })?;
    let all_agree = || wait_for("every node to name the leaders", || check_all_name_the_leaders(&cluster));
    all_agree()?;
    cluster.node("a1").kill();
    all_agree()?;
    cluster.node("a1").start()?;
    cluster.wait_ready()?;
    all_agree()
}

/// Where `node` sends a stock client for shard 0. `None` stands for `CLUSTERDOWN`.
fn redirection<'a>(cluster: &'a Cluster, node: &Node) -> Result<Option<&'a Node>> {
    match node.connect()?.call(&["SET", &key_for_shard(0, cluster.file().shards), "v"])? {
        Reply::Error(ErrorReply::Moved { address, .. }) => {
            Ok(cluster.nodes().iter().find(|other| other.addresses().client.to_string() == address))
        }
        Reply::Error(ErrorReply::ClusterDown(_)) => Ok(None),
        other => bail!("{} answers {other:?}", node.id()),
    }
}

/// A client may follow `MOVED` indefinitely, with a new connection each time.
#[test]
fn redirections_end_even_if_every_node_is_alone_and_two_have_led() -> Result<()> {
    let cluster = start(led_by_a0())?;
    let key = key_for_shard(0, cluster.file().shards);
    let next_after = |node| redirection(&cluster, node);
    let first = cluster.node("a0");
    cluster.change_network(|network| network.isolate(&["a0"]));
    wait_until("a0 to send clients on", || Ok(next_after(first)?.is_some()))?;
    let second = cluster.wait_for_leader(0)?;
    cluster.change_network(|network| network.isolate(&[second.id()]));
    let third = wait_for("the second leader to send clients on", || next_after(second)?.context("it does not"))?;
    assert!(![first.id(), second.id()].contains(&third.id()));
    assert!(next_after(third)?.is_none());
    assert!(next_after(first)?.is_some());

    // Only a stock client is redirected to a guessed leader, and a list of keys never silently omits a shard that has
    // no leader.
    let mut connection = first.connect()?;
    assert!(is_refusal(&connection.call(&["KEYS", "*"])?));
    connection.call(&["ED.HOLD", "0"])?;
    assert!(matches!(connection.call(&["GET", &key])?, Reply::Error(ErrorReply::ClusterDown(_))));
    assert!(first.shards()?.iter().all(|shard| shard.leader.is_none()));
    Ok(())
}

/// Some libraries never get over being sent to a dead node.
#[test]
fn a_leader_whose_followers_were_killed_sends_no_client_to_them() -> Result<()> {
    let cluster = start(led_by_a0())?;
    let leader = cluster.node("a0");
    ["b0", "c0"].into_iter().for_each(|id| cluster.node(id).kill());
    wait_until("a0 to say that the shard is down", || Ok(redirection(&cluster, leader)?.is_none()))?;
    let nodes = leader.connect()?.call(&["CLUSTER", "NODES"])?;
    assert!(nodes.as_str().is_some_and(|nodes| nodes.contains("myself,master")), "{:?}", nodes.as_str());
    Ok(())
}

/// The leader has lost its majority with that follower, whether or not the two can still reach each other.
#[test]
fn a_follower_that_is_loading_sends_no_client_back_to_the_leader_that_names_it() -> Result<()> {
    // Nodes a1, b1 and c1 hold no replica of the shard, and go on naming a0.
    let cluster = start(Options { shards: 1, nodes_per_zone: 2, threads: Threads::Each(1), ..led_by_a0() })?;
    let leader = cluster.node("a0");
    cluster.change_network(|network| {
        [("a0", "b0"), ("a0", "c0"), ("b0", "c0")].iter().for_each(|it| network.partition(it.0, it.1))
    });
    let named = wait_for("a0 to send clients on", || redirection(&cluster, leader)?.context("it does not"))?;
    cluster.node(if named.id() == "b0" { "c0" } else { "b0" }).kill();
    // Opening the log takes a flush.
    named.set_flushes(Flushes::Hung)?;
    for _ in ["apart", "healed"] {
        named.kill();
        named.start()?;
        wait_until("the gossip to reach the follower", || Ok(named.shards()?[0].epoch > 0))?;
        assert!(!holds_within(1, || Ok(redirection(&cluster, named)?.is_some())), "it sends clients back");
        assert_eq!(redirection(&cluster, named)?.map(Node::id), None);
        cluster.heal();
    }
    Ok(())
}

#[test]
fn a_follower_on_an_old_disk_sends_no_client_back_to_the_leader_that_names_it() -> Result<()> {
    // Nodes a1, b1 and c1 hold no replica of the shard, and carry the gossip.
    let cluster = start(Options { shards: 1, nodes_per_zone: 2, threads: Threads::Each(1), ..led_by_a0() })?;
    let [leader, b0, c0] = ["a0", "b0", "c0"].map(|id| cluster.node(id));
    for follower in [b0, c0] {
        follower.kill();
        follower.save_disk()?;
        follower.start()?;
        cluster.wait_ready()?;
    }
    leader.restart()?;
    cluster.wait_ready()?;
    let epoch = leader.shards()?[0].epoch;

    cluster.change_network(|network| {
        [("a0", "b0"), ("a0", "c0"), ("b0", "c0")].iter().for_each(|it| network.partition(it.0, it.1))
    });
    let named = wait_for("a0 to send clients on", || redirection(&cluster, leader)?.context("it does not"))?;
    named.kill();
    named.restore_disk()?;
    named.start()?;
    wait_until("the gossip to reach the follower", || Ok(named.shards()?[0].epoch >= epoch))?;
    assert_eq!(redirection(&cluster, named)?.map(Node::id), None);
    Ok(())
}

#[test]
fn cluster_info_counts_the_slots_that_serve_even_on_a_node_that_holds_none_of_them() -> Result<()> {
    // Nodes a0, b0 and c0 hold shard 0, and a1, b1 and c1 hold shard 1. The other three hold nothing.
    let leader_zones = vec!["a".to_owned()];
    let cluster = start(Options { shards: 2, nodes_per_zone: 3, leader_zones, threads: Threads::Each(1), ..small() })?;
    let all_say = |state: &str, failed: u16| {
        let expected =
            [format!("state:{state}"), format!("slots_ok:{}", SLOTS - failed), format!("slots_fail:{failed}")];
        wait_for(&format!("every node to say {expected:?}"), || {
            cluster.nodes().iter().filter(|node| node.state() == State::Running).try_for_each(|node| {
                let info = node.connect()?.call(&["CLUSTER", "INFO"])?;
                let says = |field: &String| info.as_str().is_some_and(|info| info.contains(&format!("{field}\r")));
                ensure!(expected.iter().all(says), "{} says {:?}", node.id(), info.as_str());
                Ok(())
            })
        })
    };
    all_say("ok", 0)?;
    // No node is left to report on shard 0, and no connection closes.
    cluster.replicas(0).for_each(Node::pause);
    all_say("degraded", SLOTS / 2)?;
    cluster.replicas(1).filter(|node| node.zone() != "a").for_each(Node::kill);
    all_say("fail", SLOTS)?;
    cluster.replicas(0).for_each(Node::resume);
    cluster.replicas(1).filter(|node| node.zone() != "a").try_for_each(Node::start)?;
    all_say("ok", 0)
}

/// `a0` and `c1` share no shard, and were once the only neighbours of `c2`. A pause closes no connection.
#[test]
#[ignore = "cargo xtask slow"]
fn cluster_info_is_ok_while_both_neighbours_of_a_leader_are_paused() {
    let cluster = nine_led_from_zone_c().unwrap();
    let is_ok = || {
        let info = cluster.node("b1").connect()?.call(&["CLUSTER", "INFO"])?;
        Ok(info.as_str().context("it is no text")?.contains("cluster_state:ok"))
    };
    let pause = |node| {
        cluster.node(node).pause();
        Router::new(&cluster).mark_all().unwrap();
        // A shard counts as failed after 3.5 s without news of it.
        thread::sleep(Duration::from_secs(5));
    };
    pause("c1");
    wait_until("one pause to do no harm", is_ok).unwrap();
    pause("a0");
    assert!(!holds_within(30, || Ok(!is_ok()?)), "two paused nodes mute a third");
}

/// Only a substitute can hear `c1`. Its neighbours are drained first, so that every shard keeps its majority.
#[test]
#[ignore = "cargo xtask slow"]
fn cluster_info_is_ok_while_every_neighbour_of_a_leader_is_paused() -> Result<()> {
    let cluster = nine_led_from_zone_c()?;
    let neighbours = gossip_neighbours(&cluster, "c1")?;
    for node in &neighbours {
        cluster.admin(&AdminOp::Drain(node.id().to_owned()))?;
    }
    cluster.wait_ready()?;
    ensure!(!cluster.node("c1").serving()?.is_empty(), "c1 leads nothing");
    neighbours.iter().for_each(|node| node.pause());
    // A shard counts as failed after 3.5 s without news of it.
    thread::sleep(Duration::from_secs(5));
    let is_ok = |node: &Node| {
        let info = node.connect()?.call(&["CLUSTER", "INFO"])?;
        anyhow::Ok(info.as_str().context("it is no text")?.contains("cluster_state:ok"))
    };
    let running = Vec::from_iter(cluster.nodes().iter().filter(|node| node.state() == State::Running));
    let all_are_ok = || running.iter().try_fold(true, |all, node| anyhow::Ok(all && is_ok(node)?));
    assert!(!holds_within(30, || Ok(!all_are_ok()?)), "paused nodes mute another");
    Ok(())
}

#[test]
#[ignore = "cargo xtask compat"]
fn redis_cli_follows_the_cluster() -> Result<()> {
    let cluster = start(Options { nodes_per_zone: 2, threads: Threads::Each(1), ..small() })?;
    wait_for("every node to name the leaders", || check_all_name_the_leaders(&cluster))?;
    let redis_cli = |node: &str, command: &[&str]| {
        let address = cluster.node(node).addresses().client;
        let (host, port) = (address.ip().to_string(), address.port().to_string());
        let output = Command::new("redis-cli").args(["-c", "-h", &host, "-p", &port]).args(command).output()?;
        anyhow::Ok(String::from_utf8(output.stdout)?.trim().to_owned())
    };
    for shard in 0..6 {
        let key = &key_for_shard(shard, 6);
        assert_eq!(redis_cli("a0", &["set", key, "52.37,4.90"])?, "OK");
        assert_eq!(redis_cli("b1", &["-3", "get", key])?, "52.37,4.90");
        let refusal = redis_cli("c0", &["ed.mark", key])?;
        assert!(refusal.starts_with("ERR this key may lack a prefix"), "redis-cli names no library: {refusal}");
        let mark = redis_cli("c0", &["ed.mark", key, "whole"])?;
        assert_eq!(redis_cli("c1", &["ed.fate", key, &mark])?, "DURABLE");
    }
    Ok(())
}
