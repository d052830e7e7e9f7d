//! Disks that go back in time, and the other nodes that notice.

use std::fs;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use edkv_lab::{Cluster, Node, Options};
use edkv_wire::{META_GROUP, key_for_shard};

use crate::support::{Records, Router, is_refusal, single, small, start, wait_until};
use crate::tools::init::{edkv, wait_for_status};

const ACCUSED: &str = "has heard of writes that it lacks";

/// Copies the disks of `nodes`, and then syncs `records`. Returns once some other node has saved a sighting of that.
fn copy_and_go_on(cluster: &Cluster, nodes: &[&Node], records: &Records) -> Result<()> {
    cluster.stop_all()?;
    nodes.iter().try_for_each(|node| node.save_disk())?;
    let others = || cluster.nodes().iter().filter(|other| nodes.iter().all(|node| node.id() != other.id()));
    others().for_each(|other| drop(fs::remove_file(other.data_dir().join("sightings"))));
    cluster.nodes().iter().try_for_each(Node::start)?;
    cluster.wait_ready()?;
    Router::new(cluster).save(records)?;
    let placement = cluster.current_placement()?;
    for node in nodes {
        let entry = format!("\"{}\":[", placement.node_named(node.id()).expect("it is a member").number);
        let has_saved =
            |other: &Node| fs::read_to_string(other.data_dir().join("sightings")).is_ok_and(|it| it.contains(&entry));
        wait_until("a sighting to be saved", || Ok(others().any(has_saved)))?;
    }
    Ok(())
}

fn reboot_on_the_copy(node: &Node) -> Result<()> {
    node.kill();
    node.restore_disk()?;
    node.delete_marker()
}

fn wait_for_accusation(node: &Node) -> Result<()> {
    wait_until("the accusation", || Ok(node.log().contains(ACCUSED) && node.status().is_ok()))
}

#[test]
fn an_old_disk_that_has_rebooted_is_accused_and_rebuilt_with_no_operator() -> Result<()> {
    let (cluster, records) = (start(small())?, Records::small(0..100));
    let node = cluster.node("b0");
    copy_and_go_on(&cluster, &[node], &records)?;
    reboot_on_the_copy(node)?;
    node.start()?;
    wait_for_accusation(node)?;
    cluster.wait_ready()?;

    cluster.node("a0").kill();
    Router::new(&cluster).check(&records)?;
    assert_eq!(node.log().matches(ACCUSED).count(), 1);
    Ok(())
}

/// No machine of the shard knows of the puts. The nodes that do hold no replica of it, and have restarted too.
#[test]
fn a_shard_whose_disks_are_all_old_copies_stops_and_says_so() -> Result<()> {
    for options in [small(), single()] {
        let cluster = start(Options { nodes_per_zone: 2, shards: 2, ..options })?;
        let victims = Vec::from_iter(cluster.replicas(1));
        copy_and_go_on(&cluster, &victims, &Records::small(0..100))?;
        cluster.kill_all();
        victims.iter().try_for_each(|node| reboot_on_the_copy(node))?;
        for other in cluster.nodes().iter().filter(|other| victims.iter().all(|node| node.id() != other.id())) {
            other.start()?;
            wait_until("the witness to run", || Ok(other.status().is_ok()))?;
        }
        victims.iter().try_for_each(|node| node.start())?;
        victims.iter().try_for_each(|node| wait_for_accusation(node))?;

        wait_for_status(&cluster, 6, "have lost their disks")?;
        for node in victims {
            let reply = node.connect()?.call(&["GET", &key_for_shard(1, 2)])?;
            ensure!(is_refusal(&reply), "{} answers {reply:?}", node.id());
        }
        edkv(&cluster, &["recover", "--yes", "--timeout=60s"], 0)?;
        cluster.wait_ready()?;
    }
    Ok(())
}

/// The blank disks take data for one shard, so the copies start with a loss that spares the other.
#[test]
fn old_copies_are_accused_although_blank_disks_ran_between_them_and_the_reboot() -> Result<()> {
    const SHARDS: u32 = 16;
    let cluster = start(Options { nodes_per_zone: 2, shards: SHARDS, ..small() })?;
    let in_common = |a, b| cluster.replicas(a).filter(|a| cluster.replicas(b).any(|b| a.id() == b.id())).count();
    let (written, spared) = (0..SHARDS)
        .flat_map(|a| (0..a).map(move |b| (a, b)))
        .find(|&(a, b)| in_common(a, b) == 3 && in_common(a, META_GROUP) < 2)
        .expect("two shards share their nodes, and the meta group can do without those");
    let victims = Vec::from_iter(cluster.replicas(written));
    copy_and_go_on(&cluster, &victims, &Records::small(0..100))?;
    victims.iter().for_each(|node| node.kill());
    for node in &victims {
        node.wipe_disk().and_then(|()| node.delete_marker()).and_then(|()| node.start())?;
    }
    victims.iter().try_for_each(|node| wait_until("the blank node to run", || Ok(node.status().is_ok())))?;
    wait_for_status(&cluster, 6, "no running node has a copy")?;
    edkv(&cluster, &["recover", &format!("--shards={written}"), "--empty", "--yes", "--timeout=60s"], 0)?;

    victims.iter().for_each(|node| node.kill());
    victims.iter().try_for_each(|node| node.restore_disk().and_then(|()| node.start()))?;
    victims.iter().try_for_each(|node| wait_for_accusation(node))?;
    for node in &victims {
        let reply = node.connect()?.call(&["GET", &key_for_shard(spared, SHARDS)])?;
        ensure!(is_refusal(&reply), "{} answers {reply:?}", node.id());
    }
    Ok(())
}

#[test]
fn no_kill_reboot_or_new_disk_is_accused() -> Result<()> {
    let cluster = start(small())?;
    let node = cluster.node("c0");
    let faults: [fn(&Node) -> Result<()>; 3] = [|_| Ok(()), Node::delete_marker, Node::wipe_disk];
    for fault in faults {
        Router::new(&cluster).save(&Records::small(0..100))?;
        wait_until("a sighting to be saved", || Ok(cluster.node("a0").data_dir().join("sightings").exists()))?;
        node.kill();
        fault(node)?;
        node.start()?;
        cluster.wait_ready()?;
    }
    assert!(cluster.nodes().iter().all(|node| !node.log().contains("has heard of writes")));
    Ok(())
}

#[test]
fn the_right_disk_has_lost_nothing_when_it_replaces_an_accused_copy() {
    let has_lost_data = || -> Result<bool> {
        let cluster = start(small())?;
        let victims = [cluster.node("b0"), cluster.node("c0")];
        copy_and_go_on(&cluster, &victims, &Records::small(0..100))?;
        victims.iter().for_each(|node| node.kill());
        // The other victim stays down and a0 restarts, so no leader writes to the copy.
        let (node, right) = (victims[0], cluster.dir().join("right"));
        cluster.node("a0").kill();
        cluster.node("a0").start()?;
        fs::rename(node.data_dir(), &right).and_then(|()| fs::create_dir(node.data_dir()))?;
        reboot_on_the_copy(node).and_then(|()| node.start()).and_then(|()| wait_for_accusation(node))?;
        node.kill();
        fs::remove_dir_all(node.data_dir()).and_then(|()| fs::rename(&right, node.data_dir()))?;
        node.start()?;
        wait_until("b0 to load", || Ok(node.status().is_ok_and(|it| it.meta_group.is_some())))?;
        Ok(node.status()?.replicas.iter().any(|it| it.has_lost_data))
    };
    assert!(!has_lost_data().unwrap(), "the right disk counts as an old copy");
}

/// A witness that crashes forgets what it has not saved. A busy machine may be slow at times, so once is enough.
#[test]
fn a_witness_saves_its_sightings_several_times_in_two_seconds() -> Result<()> {
    let cluster = start(small())?;
    let (mut router, file) = (Router::new(&cluster), cluster.node("c0").data_dir().join("sightings"));
    let (mut last, mut saved_at) = (None, Vec::new());
    wait_until("three saves in two seconds", || {
        router.save(&Records::small(0..1))?;
        let saved = fs::read(&file).ok();
        if std::mem::replace(&mut last, saved) != last {
            saved_at.push(Instant::now());
        }
        Ok(matches!(saved_at[..], [.., first, _, third] if third - first < Duration::from_secs(2)))
    })
}

#[test]
fn a_witness_that_cannot_save_its_sightings_says_so_until_it_can() -> Result<()> {
    const WORDS: &str = "cannot save its sightings";
    let cluster = start(small())?;
    let (mut router, witness) = (Router::new(&cluster), cluster.node("c0"));
    let obstacle = witness.data_dir().join("sightings.partial");
    // A save that is under way has a file there.
    wait_until("the obstacle", || Ok(fs::create_dir(&obstacle).is_ok()))?;
    let is_reported = || Ok(witness.status()?.problems.iter().any(|problem| problem.contains(WORDS)));
    wait_until("a report", || router.save(&Records::small(0..1)).and_then(|()| is_reported()))?;
    wait_until("a line in the log", || Ok(witness.log().contains(WORDS)))?;
    fs::remove_dir(&obstacle)?;
    wait_until("the end of the report", || Ok(!is_reported()?))
}
