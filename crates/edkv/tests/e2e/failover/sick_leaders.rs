//! A leader that cannot make progress loses leadership while its fault lasts. A leader stays if no other replica could
//! do better.

use std::thread;
use std::time::Duration;

use anyhow::Result;
use edkv_cluster::Timing;
use edkv_lab::{Cluster, Flushes, LinkLimit, Options, Threads};
use edkv_wire::status::Role;
use edkv_wire::{Receipt, key_for_shard};

use crate::support::{Router, is_lost, led_by_a0, receipt, start, wait_until};

const KEY: &str = "trip";
const LEASE: Duration = Duration::from_secs(1);
/// Well past the eight leases after which a stalled leader resigns.
const LONG_ENOUGH: Duration = Duration::from_secs(12);

fn cluster_of(replicas: usize) -> Result<Cluster> {
    let timing = Timing { lease: LEASE, ..led_by_a0().timing };
    start(Options { shards: 1, replicas, timing, ..led_by_a0() })
}

fn limit_links(cluster: &Cluster, senders: &[&str], limit: LinkLimit) {
    for (from, to) in senders.iter().flat_map(|from| cluster.nodes().iter().map(move |to| (from, to))) {
        cluster.change_network(|network| network.limit(from, to.id(), limit));
    }
}

fn put(cluster: &Cluster, bytes: usize) -> Result<String> {
    receipt(&Router::new(cluster).call(&["ED.SET", KEY, &"x".repeat(bytes)])?)
}

fn epoch(cluster: &Cluster) -> Result<u64> {
    Ok(receipt(&Router::new(cluster).call(&["ED.MARK", KEY, "WHOLE"])?)?.parse::<Receipt>()?.epoch)
}

/// Makes a put on `a0` under `fault`. Another node must take over, keep leadership, and give it back once `a0` is
/// healthy. Returns whether the put was lost.
fn is_replaced(replicas: usize, fault: impl FnOnce(&Cluster) -> Result<()>) -> Result<bool> {
    let cluster = cluster_of(replicas)?;
    let home = cluster.node("a0");
    fault(&cluster)?;
    let stalled = put(&cluster, 256 << 10)?;
    wait_until("another node to lead", || Ok(cluster.leader(0).is_some_and(|leader| leader.id() != "a0")))?;

    let mut router = Router::new(&cluster);
    let durable = receipt(&router.call(&["ED.SET", KEY, &"x".repeat(3000), "DURABLE"])?)?;
    thread::sleep(LEASE * 6);
    assert_eq!(epoch(&cluster)?, durable.parse::<Receipt>()?.epoch, "the lead has moved again");

    home.set_flushes(Flushes::Normal)?;
    cluster.heal();
    wait_until("the lead to go home", || Ok(home.serving()? == [0]))?;
    receipt(&router.call(&["ED.SYNC", KEY, &durable])?)?;
    Ok(is_lost(&router.call(&["ED.SYNC", KEY, &stalled])?))
}

#[test]
#[ignore = "cargo xtask slow"]
fn a_leader_whose_disk_hangs_is_replaced_with_nothing_lost() -> Result<()> {
    assert!(!is_replaced(3, |cluster| cluster.node("a0").set_flushes(Flushes::Hung))?);
    Ok(())
}

#[test]
fn a_leader_whose_links_pass_only_small_packets_is_replaced() -> Result<()> {
    let limit = LinkLimit { largest_write: Some(1400), ..LinkLimit::default() };
    let fault = |cluster: &Cluster| {
        limit_links(cluster, &["a0"], limit);
        Ok(())
    };
    assert!(is_replaced(5, fault)?);
    Ok(())
}

/// The shards' questions together make a large packet, while the node's heartbeats pass and keep every lease.
#[test]
fn a_leader_of_many_shards_whose_links_pass_only_small_packets_is_replaced() -> Result<()> {
    let (shards, timing) = (96, Timing { lease: LEASE / 2, ..led_by_a0().timing });
    let cluster = start(Options { shards, timing, threads: Threads::Each(1), ..led_by_a0() })?;
    let home = cluster.node("a0");
    wait_until("a0 to lead every shard", || Ok(home.serving()?.len() == shards as usize))?;
    limit_links(&cluster, &["a0"], LinkLimit { largest_write: Some(1400), ..LinkLimit::default() });
    let (mut writer, value) = (home.connect()?, "x".repeat(3000));
    (0..shards).try_for_each(|shard| writer.send(&["SET", &key_for_shard(shard, shards), &value]))?;
    wait_until("the others to lead every shard", || {
        Ok(cluster.node("b0").serving()?.len() + cluster.node("c0").serving()?.len() == shards as usize)
    })
}

/// The put takes 52 leases to cross, and the relay's TCP window stays closed for over ten seconds at a time.
#[test]
#[ignore = "cargo xtask slow"]
fn a_leader_whose_links_are_very_narrow_is_replaced_with_nothing_lost() -> Result<()> {
    let limit = LinkLimit { bytes_per_second: Some(5000), ..LinkLimit::default() };
    let fault = |cluster: &Cluster| {
        limit_links(cluster, &["a0"], limit);
        Ok(())
    };
    assert!(!is_replaced(3, fault)?);
    Ok(())
}

/// Makes a put of `bytes` under `fault`, which must cause no election.
fn keeps_the_lead(bytes: usize, fault: impl FnOnce(&Cluster) -> Result<()>) -> Result<()> {
    let cluster = cluster_of(3)?;
    let before = epoch(&cluster)?;
    fault(&cluster)?;
    put(&cluster, bytes)?;
    thread::sleep(LONG_ENOUGH);
    assert!(cluster.node("a0").status()?.replicas.iter().any(|it| it.window_entries > 0), "the put is not waiting");
    assert_eq!(epoch(&cluster)?, before);
    Ok(())
}

#[test]
fn a_leader_keeps_the_lead_when_every_disk_crawls() -> Result<()> {
    let slow = Flushes::Slow(LONG_ENOUGH * 10);
    keeps_the_lead(10, |cluster| cluster.nodes().iter().try_for_each(|node| node.set_flushes(slow)))
}

#[test]
fn a_leader_keeps_the_lead_for_the_first_twelve_leases_of_a_huge_entry_on_links_that_are_all_slow() -> Result<()> {
    keeps_the_lead(3 << 20, |cluster| {
        let limit = LinkLimit { bytes_per_second: Some(64 << 10), ..LinkLimit::default() };
        limit_links(cluster, &["a0", "b0", "c0"], limit);
        Ok(())
    })
}

/// The test above watches for 12 leases, and this entry needs 48. Once it has crossed, the leader may let another try.
#[test]
#[ignore = "cargo xtask slow"]
fn a_leader_keeps_the_lead_until_one_huge_entry_has_crossed_links_that_are_all_slow() -> Result<()> {
    let cluster = cluster_of(3)?;
    let before = epoch(&cluster)?;
    limit_links(&cluster, &["a0", "b0", "c0"], LinkLimit { bytes_per_second: Some(64 << 10), ..LinkLimit::default() });
    let huge = put(&cluster, 3 << 20)?;
    let Receipt { epoch: of_put, index, .. } = huge.parse()?;
    assert_eq!(of_put, before);
    // One status has both facts, so no race with the crossing can part them.
    let mut has_resigned_early = false;
    wait_until("the entry to cross", || {
        let status = cluster.node("a0").status()?;
        let replica = status.replicas.iter().find(|it| it.shard == 0).expect("a0 holds the shard");
        let has_crossed = replica.commit_index >= index;
        has_resigned_early |= !has_crossed && replica.role != Role::Leader;
        Ok(has_crossed || has_resigned_early)
    })?;
    assert!(!has_resigned_early, "the leader resigns");
    // This fails if the epoch has ended cut, whether or not the put survived.
    receipt(&Router::new(&cluster).call(&["ED.SYNC", KEY, &huge])?).map(drop)
}

#[test]
fn a_leader_is_replaced_once_one_huge_entry_has_crawled_over_its_own_links() -> Result<()> {
    let cluster = cluster_of(3)?;
    let before = epoch(&cluster)?;
    limit_links(&cluster, &["a0"], LinkLimit { bytes_per_second: Some(64 << 10), ..LinkLimit::default() });
    // This put would take 48 leases to cross the link.
    let huge = put(&cluster, 3 << 20)?;
    wait_until("another replica leads", || Ok(epoch(&cluster).is_ok_and(|epoch| epoch > before)))?;
    receipt(&Router::new(&cluster).call(&["ED.SYNC", KEY, &huge])?).map(drop)
}

#[test]
fn a_leader_is_replaced_while_its_window_drains_over_links_that_are_only_fairly_narrow() -> Result<()> {
    // The limit is for each connection. A second worker could send the entry again, and the link would be twice as wide.
    let timing = Timing { lease: LEASE, ..led_by_a0().timing };
    let cluster = start(Options { shards: 1, timing, threads: Threads::Each(1), ..led_by_a0() })?;
    let before = epoch(&cluster)?;
    // That is 1.5 MiB in five leases, so these would take 40 leases to cross.
    limit_links(&cluster, &["a0"], LinkLimit { bytes_per_second: Some(300 << 10), ..LinkLimit::default() });
    put_at_once(&cluster, KEY, 3)?;
    wait_until("another replica leads", || Ok(epoch(&cluster).is_ok_and(|epoch| epoch > before)))
}

/// The second shard's probe must not seem quick for following the padding of the first shard's.
#[test]
fn shards_that_stall_in_turn_keep_their_leader_on_links_that_are_all_slow() -> Result<()> {
    let timing = Timing { lease: LEASE, ..led_by_a0().timing };
    let cluster = start(Options { shards: 2, timing, threads: Threads::Each(1), ..led_by_a0() })?;
    let before = cluster.node("a0").shards()?;
    let limit = LinkLimit { bytes_per_second: Some(300 << 10), ..LinkLimit::default() };
    limit_links(&cluster, &["a0", "b0", "c0"], limit);
    for shard in 0..2 {
        put_at_once(&cluster, &key_for_shard(shard, 2), 2)?;
        thread::sleep(LEASE * 3 / 4);
    }
    thread::sleep(LEASE * 14);
    assert_eq!(cluster.node("a0").shards()?, before);
    Ok(())
}

/// Has `a0` take one transaction of so many `values` of 4 MiB.
fn put_at_once(cluster: &Cluster, key: &str, values: usize) -> Result<()> {
    let (mut connection, value) = (cluster.node("a0").connect()?, "x".repeat(4 << 20));
    connection.call(&["MULTI"])?;
    (0..values).try_for_each(|number| connection.call(&["SET", &format!("{{{key}}}{number}"), &value]).map(drop))?;
    assert_eq!(connection.call(&["EXEC"])?.as_array().map(<[_]>::len), Some(values));
    Ok(())
}

/// Responses arrive too late to grant a lease, but soon enough to prevent a step-down.
#[test]
fn a_leader_whose_round_trips_take_just_over_a_lease_is_replaced() -> Result<()> {
    let cluster = cluster_of(3)?;
    let before = receipt(&Router::new(&cluster).call(&["ED.SET", KEY, "1"])?)?;
    let delay =
        |round_trip| ["b", "c"].map(|zone| cluster.change_network(|it| it.set_round_trip("a", zone, round_trip)));
    delay(LEASE);
    wait_until("another node to lead", || Ok(cluster.leader(0).is_some_and(|leader| leader.id() != "a0")))?;
    delay(Duration::ZERO);
    wait_until("the lead to go home", || Ok(cluster.node("a0").serving()? == [0]))?;
    receipt(&Router::new(&cluster).call(&["ED.SYNC", KEY, &before])?).map(drop)
}
