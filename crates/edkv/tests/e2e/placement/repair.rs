//! A node that stays silent is replaced without an operator, unless replacing the node would do harm.

use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use edkv_lab::{Cluster, Node, Options, Threads, wait_for};
use edkv_wire::META_GROUP;
use edkv_wire::key_for_shard;

use crate::support::{Records, Router, holds_within, ok, small, start, wait_until};

const MIB: u64 = 1 << 20;
const REPAIR_AFTER: Duration = Duration::from_secs(5);

fn repairing(nodes_per_zone: usize) -> Options {
    Options { nodes_per_zone, repair_after: Some(REPAIR_AFTER), threads: Threads::Each(1), ..small() }
}

fn wait_for_status(cluster: &Cluster, words: &str) -> Result<()> {
    wait_for(&format!("`edkv status` to say {words:?}"), || {
        let printed = String::from_utf8(cluster.tool(&["status"])?.output()?.stdout)?;
        ensure!(printed.contains(words), "it says:\n{printed}");
        Ok(())
    })
}

/// Only the meta group's leader reports repair.
fn wait_for_metric(cluster: &Cluster, name: &str, value: f64) -> Result<()> {
    let total = || cluster.nodes().iter().filter_map(|node| node.metric(name).ok()).sum::<f64>();
    wait_until(&format!("{name} to be {value}"), || Ok(total() == value))
}

pub(crate) fn set(cluster: &Cluster, name: &str, value: &str) -> Result<()> {
    let output = cluster.tool(&["config", "set", name, value, "--timeout", "60s"])?.output()?;
    ensure!(output.status.success(), "{output:?}");
    Ok(())
}

/// Waits long enough for repair to act wrongly, and checks that it did not. A busy machine can hide a failure, but
/// cannot cause one.
fn check_that_nothing_moves_off(cluster: &Cluster, node: &Node) -> Result<()> {
    thread::sleep(REPAIR_AFTER * 3 / 2);
    let (initial, latest) = (cluster.placement(), cluster.current_placement()?);
    let number = initial.node_named(node.id()).expect("it is an initial node").number;
    let moved = initial.groups_on(number).find(|&group| !latest.group(group).replicas.contains(&number));
    ensure!(moved.is_none(), "group {moved:?} has left {}", node.id());
    Ok(())
}

#[test]
fn the_node_that_leads_the_meta_group_is_repaired_and_gets_work_again_on_an_empty_disk() -> Result<()> {
    let cluster = start(Options { shards: 9, ..repairing(3) })?;
    let (mut router, records) = (Router::new(&cluster), Records::small(0..300));
    let dead = cluster.home_node(META_GROUP);
    router.save(&records)?;
    dead.kill();
    cluster.wait_repaired(&[dead])?;
    wait_for_status(&cluster, &format!("Repair has rebuilt every replica of {}", dead.id()))?;
    wait_for_metric(&cluster, "edkv_repair_dead_nodes", 1.0)?;

    // The new replicas must be full replacements: with them, every shard survives the loss of a zone.
    let zone_b = || cluster.nodes().iter().filter(|node| node.zone() == "b");
    zone_b().for_each(|node| node.kill());
    router.check(&records)?;
    zone_b().try_for_each(|node| node.start())?;

    dead.wipe_disk()?;
    dead.start()?;
    cluster.wait_ready()?;
    assert_eq!((dead.status()?.replicas.len(), dead.serving()?.len()), (3, 1));
    wait_for_metric(&cluster, "edkv_repair_dead_nodes", 0.0)?;
    router.check(&records)
}

#[test]
#[ignore = "cargo xtask slow"]
fn repair_waits_while_it_is_off_or_most_of_a_zone_is_silent() -> Result<()> {
    let cluster = start(Options { repair_after: None, ..repairing(3) })?;
    let (dead, absent) = (cluster.node("b0"), cluster.node("b1"));
    dead.kill();
    wait_for_status(&cluster, "Repair of b0 waits: repair is switched off")?;
    absent.kill();
    wait_for_status(&cluster, "Repair of b1 waits: repair is switched off")?;
    set(&cluster, "repair_after", "5s")?;
    wait_for_status(&cluster, "Repair of b0 waits: so much of zone b")?;
    wait_for_metric(&cluster, "edkv_repair_blocked_nodes", 2.0)?;
    check_that_nothing_moves_off(&cluster, dead)?;

    absent.start()?;
    cluster.wait_repaired(&[dead])
}

#[test]
fn repair_waits_for_room_in_memory_and_on_disk() -> Result<()> {
    let cluster = start(Options { shards: 2, max_memory: Some(128 * MIB), ..repairing(2) })?;
    let (mut router, records) = (Router::new(&cluster), Records { numbers: 0..1100, ..Records::large(0) });
    // Two shards of 34 MiB fill more than four fifths of the keys' share.
    // The dead node does not hold the meta group, which would fit anywhere.
    let dead = cluster.replicas(1).find(|node| cluster.replicas(0).all(|other| other.id() != node.id()));
    let dead = dead.expect("each zone has a node for each shard");
    let successor = cluster.replicas(0).find(|node| node.zone() == dead.zone()).expect("every zone has shard 0");
    router.save(&records)?;
    dead.kill();
    let no_room = format!("Repair of {} waits: no node of zone {} has room", dead.id(), dead.zone());
    wait_for_status(&cluster, &no_room)?;
    check_that_nothing_moves_off(&cluster, dead)?;

    successor.set_disk_size(140 * MIB, 0)?;
    wait_until("the disk to be measured", || Ok(successor.status()?.disk.total_bytes == 140 * MIB))?;
    set(&cluster, "max_memory", "1GiB")?;
    check_that_nothing_moves_off(&cluster, dead)?;
    wait_for_status(&cluster, &no_room)?;

    successor.set_disk_size(1 << 40, 0)?;
    cluster.wait_repaired(&[dead])?;
    router.check(&records)
}

/// Its shards have one copy fewer meanwhile, as with a dead node.
#[test]
#[ignore = "cargo xtask slow"]
fn a_node_whose_disk_stays_full_is_repaired() -> Result<()> {
    let cluster = start(repairing(2))?;
    let (full, mut router, records) =
        (cluster.node("b0"), Router::new(&cluster), Records { numbers: 0..1500, ..Records::large(0) });
    full.set_disk_size(64 * MIB, 0)?;
    router.save(&records)?;
    wait_until("b0 to be full", || Ok(full.log().contains("too full")))?;
    let number = cluster.placement().node_named("b0").expect("it is an initial node").number;
    let groups = cluster.placement().groups_on(number).count();
    let has_shed = || Ok(cluster.current_placement()?.groups_on(number).count() < groups);
    assert!(holds_within(3 * REPAIR_AFTER.as_secs(), has_shed), "repair does not replace a full node");

    wait_until("b0 to have room, and to catch up", || full.status().map(|it| it.ready && !it.disk.is_full))?;
    cluster.nodes().iter().filter(|node| node.zone() == "a").for_each(|node| node.kill());
    router.check(&records)
}

#[test]
#[ignore = "cargo xtask slow"]
fn a_node_whose_memory_stays_full_is_repaired() -> Result<()> {
    let cluster = start(Options { shards: 4, max_memory: Some(128 * MIB), ..repairing(2) })?;
    let (placement, mut router, value) = (cluster.placement(), Router::new(&cluster), "x".repeat(64 << 10));
    let number = placement.node_named("b0").expect("it is an initial node").number;
    let shards = Vec::from_iter(placement.shards_on(number));
    let mut put = |count: usize| {
        let key = format!("{{{}}}{count}", key_for_shard(shards[count % 2], 4));
        anyhow::Ok(router.call(&["SET", &key, &value])? == ok())
    };
    let mut count = 0;
    while put(count)? {
        count += 1;
    }
    wait_until("a shard to leave b0", || {
        Ok(cluster.current_placement()?.shards_on(number).filter(|shard| shards.contains(shard)).count() < 2)
    })?;
    (count..count + 100).try_for_each(|count| wait_until("the shards to grow again", || put(count)))
}

#[test]
fn a_replacement_that_never_runs_is_not_reported_as_done() -> Result<()> {
    // The command must first see the node before repair gives it up, even on a busy machine.
    let cluster = start(Options { spares_per_zone: 1, repair_after: Some(3 * REPAIR_AFTER), ..repairing(2) })?;
    let new = cluster.node("a2").entry();
    let replace = ["node", "replace", "a0", "a2", "--client", &new.client, "--peer", &new.peer, "--timeout", "60s"];
    let output = cluster.tool(&replace)?.output()?;
    let printed = String::from_utf8(output.stderr)?;
    assert!(output.status.code() == Some(1) && printed.contains("repair has given"), "{}: {printed}", output.status);
    Ok(())
}

#[test]
fn a_node_that_gets_no_replica_is_reported_as_added_only_if_it_runs() -> Result<()> {
    let cluster = start(Options { spares_per_zone: 1, ..repairing(1) })?;
    let add = |id: &str| {
        let new = cluster.node(id).entry();
        let add = ["node", "add", id, "--zone", "d", "--client", &new.client, "--peer", &new.peer, "--timeout", "60s"];
        anyhow::Ok(cluster.tool(&add)?.output()?)
    };
    let output = add("a1")?;
    let printed = String::from_utf8(output.stderr)?;
    assert!(output.status.code() == Some(1) && printed.contains("a1 does not answer"), "{}: {printed}", output.status);

    ensure!(cluster.tool(&["config", "set", "repair_after", "10m", "--timeout", "60s"])?.output()?.status.success());
    cluster.node("b1").start()?;
    assert_eq!(add("b1")?.status.code(), Some(0));
    Ok(())
}
