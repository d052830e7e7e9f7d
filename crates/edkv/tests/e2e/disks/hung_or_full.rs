//! A node whose disk is hung or full still answers its peers. It must do no more harm than a dead node.

use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use edkv_cluster::Timing;
use edkv_lab::{Cluster, Flushes, Node, Options};
use edkv_log::{FreshnessMarker, MemDisk, Owner};
use edkv_wire::key_for_shard;

use crate::backups::backup_and_inspect::edkv;
use crate::support::{Records, Router, bulk, led_by_a0, ok, receipt, start, wait_until};

const KEY: &str = "trip";
const LEASE: Duration = Duration::from_secs(1);
/// Past the five leases after which a follower that owes a flush no longer counts.
const LONG_ENOUGH: Duration = Duration::from_secs(8);

fn options() -> Options {
    Options { shards: 1, timing: Timing { lease: LEASE, ..led_by_a0().timing }, ..led_by_a0() }
}

fn put_durably(cluster: &Cluster, key: &str, count: usize, bytes: usize) -> Result<()> {
    let (mut router, value) = (Router::new(cluster), "x".repeat(bytes));
    let mut put = |number| router.call(&["ED.SET", &format!("{{{key}}}{number}"), &value, "DURABLE"]);
    (0..count).try_for_each(|number| receipt(&put(number)?).map(drop))
}

#[test]
#[ignore = "cargo xtask slow"]
fn a_leader_whose_checkpoints_hang_is_replaced_and_the_status_names_its_disk() -> Result<()> {
    let cluster = start(Options { shards: 2, ..options() })?;
    let (home, mut router) = (cluster.node("a0"), Router::new(&cluster));
    let (marks, mut version) = (router.mark_all()?, 0);
    home.set_flushes(Flushes::HungCheckpoints)?;
    while (0..2).any(|shard| cluster.leader(shard).is_none_or(|leader| leader.id() == "a0")) {
        version += 1;
        assert!(version < 200, "the log never reached its ceiling");
        router.save(&Records::large(version))?;
    }
    wait_until("the status to name the disk", || {
        Ok(edkv(&cluster, &["status"], "", 7).is_ok_and(|it| it.contains("disk has all but stopped")))
    })?;

    home.set_flushes(Flushes::Normal)?;
    cluster.wait_ready()?;
    router.sync_from(&marks)?;
    router.check(&Records::large(version))
}

/// Stops `order` one by one under a writer, after `fault` has left c0 behind. Every acknowledged put must survive.
fn stop_one_by_one(order: [&str; 2], fault: impl FnOnce(&Cluster, &Node) -> Result<()>) -> Result<()> {
    let cluster = start(options())?;
    let (bad, marks) = (cluster.node("c0"), Router::new(&cluster).mark_all()?);
    fault(&cluster, bad)?;
    thread::sleep(LONG_ENOUGH);

    let mut acknowledged = 0;
    assert_eq!(Router::new(&cluster).call(&["SET", KEY, "0"])?, ok());
    thread::scope(|scope| {
        let stopping = scope.spawn(|| order.iter().try_for_each(|id| cluster.node(id).stop()));
        while !stopping.is_finished() {
            let put = |node: &Node| node.connect()?.call(&["SET", KEY, &(acknowledged + 1).to_string()]);
            acknowledged += u32::from(cluster.leader(0).is_some_and(|node| put(node).is_ok_and(|it| it == ok())));
            thread::sleep(Duration::from_millis(10));
        }
        stopping.join().expect("a stop does not panic")
    })?;

    bad.kill();
    bad.set_flushes(Flushes::Normal)?;
    bad.set_disk_size(1 << 30, 0)?;
    cluster.nodes().iter().try_for_each(Node::start)?;
    let mut router = Router::new(&cluster);
    assert_eq!(router.call(&["GET", KEY])?, bulk(&acknowledged.to_string()));
    router.sync_from(&marks)
}

#[test]
#[ignore = "cargo xtask slow"]
fn a_stop_of_each_node_in_turn_loses_nothing_beside_a_hung_disk() -> Result<()> {
    // The follower is only just behind, or far behind.
    for (order, bytes) in [(["b0", "a0"], 10), (["b0", "a0"], 1 << 20), (["a0", "b0"], 10)] {
        stop_one_by_one(order, |cluster, bad| {
            bad.set_flushes(Flushes::Hung)?;
            put_durably(cluster, KEY, 1, bytes)
        })?;
    }
    Ok(())
}

#[test]
#[ignore = "cargo xtask slow"]
fn a_stop_of_each_node_in_turn_loses_nothing_beside_a_full_disk() -> Result<()> {
    stop_one_by_one(["b0", "a0"], |cluster, bad| {
        bad.take_free_space(64 << 20)?;
        put_durably(cluster, KEY, 64, 1 << 20)
    })
}

/// The shard has had no write since the disk hung, so only the stop can find that out.
#[test]
#[ignore = "cargo xtask slow"]
fn an_idle_shard_takes_no_put_once_a_stop_has_left_it_with_a_hung_disk() -> Result<()> {
    for bad in ["c0", "a0"] {
        let cluster = start(options())?;
        put_durably(&cluster, KEY, 1, 10)?;
        thread::sleep(LEASE);
        cluster.node(bad).set_flushes(Flushes::Hung)?;
        cluster.node("b0").stop()?;
        assert_ne!(cluster.node("a0").connect()?.call(&["SET", KEY, "paid"])?, ok(), "beside the disk of {bad}");
    }
    Ok(())
}

#[test]
#[ignore = "cargo xtask slow"]
fn a_stop_gives_up_when_the_only_follower_stores_nothing() -> Result<()> {
    let cluster = start(options())?;
    let leader = cluster.node("a0");
    cluster.node("c0").set_flushes(Flushes::Hung)?;
    put_durably(&cluster, KEY, 30, 1 << 20)?;
    cluster.node("b0").kill();
    assert_eq!(Router::new(&cluster).call(&["SET", KEY, "paid"])?, ok());
    assert!(leader.stop().is_err());
    assert_eq!(leader.wait_for_exit()?.code(), Some(1));
    Ok(())
}

#[test]
#[ignore = "cargo xtask slow"]
fn a_node_whose_own_disk_hangs_exits_at_a_stop() -> Result<()> {
    let cluster = start(options())?;
    cluster.node("c0").set_flushes(Flushes::Hung)?;
    // The node hears of its peers' flushes, and begins to save what it has heard.
    put_durably(&cluster, KEY, 1, 10)?;
    thread::sleep(LONG_ENOUGH);
    cluster.node("c0").stop()
}

#[test]
#[ignore = "cargo xtask slow"]
fn shards_that_cannot_commit_hold_up_no_large_put_of_a_sound_shard() -> Result<()> {
    let cluster = start(Options { shards: 32, nodes_per_zone: 2, ..options() })?;
    let key_on = |followers: [&str; 2]| {
        let is_on = |shard: &u32| cluster.replicas(*shard).all(|it| it.id() == "a0" || followers.contains(&it.id()));
        (0..32).find(is_on).map(|shard| key_for_shard(shard, 32)).context("no shard is on those nodes")
    };
    let (stuck, sound) = (key_on(["b0", "c0"])?, key_on(["b1", "c1"])?);
    cluster.node("b0").set_flushes(Flushes::Hung)?;
    put_durably(&cluster, &stuck, 8, 1 << 20)?;
    cluster.node("c0").kill();
    assert_eq!(Router::new(&cluster).call(&["SET", &stuck, &"x".repeat(3 << 20)])?, ok());
    // The earlier puts have raised the budget for a moment.
    thread::sleep(LEASE * 3);
    put_durably(&cluster, &sound, 1, 20_000)
}

#[test]
fn a_log_with_unreadable_sectors_opens_with_a_known_loss() {
    let (disk, owner) = (MemDisk::new(), Owner { cluster: "test".to_owned(), node: 0 });
    let marker = || FreshnessMarker::on(&MemDisk::new());
    let open = |entropy| edkv_log::open(Arc::new(disk.clone()), marker(), &owner, Default::default(), entropy);
    drop(open(1).unwrap());
    disk.fail_every_read();
    let has_loss = open(2).is_ok_and(|(_, recovered)| recovered.loss.is_some());
    assert!(has_loss, "a sector that cannot be read stops the start");
}
