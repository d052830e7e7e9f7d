//! Machines that are restored with their memory, or paused with their clocks.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result};
use edkv_lab::{Cluster, Node, Options, wait_for};
use edkv_wire::resp::Reply;

use crate::placement::settings::succeed;
use crate::support::{
    Records, Router, address, bulk, holds_within, impatient, is_refusal, led_by_a0, losing, ok, start, wait_until,
};

const LOST_SECONDS: u64 = 2;
const LOST_TIME: &str = "so it may have been restored from a snapshot";

/// The files of the node's freshness marker, and their bytes.
fn marker_of(node: &Node) -> Result<Vec<(PathBuf, Vec<u8>)>> {
    let paths = fs::read_dir(node.runtime_dir())?.flatten().map(|entry| entry.path());
    let paths = paths.filter(|path| path.extension().is_some_and(|it| it == "marker" || it == "twin"));
    paths.map(|path| Ok((path.clone(), fs::read(path)?))).collect()
}

/// A snapshot would also restore the kernel's time of each file. No program can, so this moves the stamp's time instead.
fn put_back(marker: &[(PathBuf, Vec<u8>)]) -> Result<()> {
    const VALUE_AT: usize = 16;
    for (path, bytes) in marker {
        let length = u32::from_le_bytes(bytes[VALUE_AT - 4..VALUE_AT].try_into()?) as usize;
        let mut header = bytes[..VALUE_AT + length].to_vec();
        let (boot, record): (String, [u64; 2]) = postcard::from_bytes(&header[VALUE_AT..])?;
        // A stamp may be up to a second later than its file.
        let written = UNIX_EPOCH.elapsed()?.as_millis() as i64 + 900;
        postcard::to_slice(&(boot, record, Some(written)), &mut header[VALUE_AT..])?;
        header.extend(crc32fast::hash(&header).to_le_bytes());
        File::options().write(true).open(path)?.write_all_at(&header, 0)?;
    }
    Ok(())
}

/// Has the boot clock of `node` stand still for a part of the time since the node was stopped.
fn lose_time(node: &Node, stopped_at: Instant) -> Result<()> {
    thread::sleep(Duration::from_secs(LOST_SECONDS).saturating_sub(stopped_at.elapsed()));
    node.set_lost_time(stopped_at.elapsed().as_secs() as i64)
}

/// No witness can accuse `b0`, since `c0` has heard nothing after the snapshot.
#[test]
fn a_restored_machine_makes_no_majority_with_a_replica_that_missed_a_synced_put() -> Result<()> {
    let (cluster, records) = (start(led_by_a0())?, Records::small(0..100));
    let [a0, b0, c0] = ["a0", "b0", "c0"].map(|id| cluster.node(id));
    cluster.change_network(|network| network.isolate(&["c0"]));
    // It saves its exchanges of clocks as it stops.
    drop(c0.stop());
    b0.kill();
    let marker = b0.save_disk().and_then(|()| marker_of(b0))?;
    b0.start()?;
    wait_until("the puts to be synced", || Ok(Router::new(&cluster).save(&records).is_ok()))?;

    [a0, b0].into_iter().for_each(Node::kill);
    lose_time(b0, Instant::now())?;
    b0.restore_disk().and_then(|()| put_back(&marker))?;
    cluster.heal();
    [b0, c0].into_iter().try_for_each(Node::start)?;
    let has_leader = || (0..cluster.options().shards).any(|shard| cluster.leader(shard).is_some());
    wait_until("b0 to notice, or a shard to serve", || Ok(b0.log().contains(LOST_TIME) || has_leader()))?;
    assert!(!holds_within(5, || Ok(has_leader())), "a shard serves without its synced puts");

    a0.start()?;
    cluster.wait_ready()?;
    assert_eq!(b0.log().matches(LOST_TIME).count(), 1);
    Router::new(&cluster).check(&records)
}

/// `c0` has rebooted since it last met `b0`, whose clock is now behind what it showed then.
#[test]
fn a_peer_that_has_rebooted_notices_a_machine_that_has_lost_time() -> Result<()> {
    let (began, cluster) = (Instant::now(), start(led_by_a0())?);
    let [b0, c0] = ["b0", "c0"].map(|id| cluster.node(id));
    wait_until("c0 to meet b0", || Ok(fs::read_to_string(c0.data_dir().join("clocks"))?.contains("\"1\":")))?;
    cluster.stop_all()?;
    c0.delete_marker()?;
    c0.start()?;
    wait_until("c0 to load", || Ok(c0.status().is_ok_and(|it| it.meta_group.is_some())))?;
    b0.set_lost_time((began.elapsed().as_secs() + LOST_SECONDS) as i64)?;
    b0.start()?;
    wait_until("b0 to notice", || Ok(b0.log().contains(LOST_TIME)))?;
    cluster.node("a0").start()?;
    cluster.wait_ready()
}

/// Pauses `a0` with its boot clock, until another leader has replaced a value. Returns what `a0` then answers to a get,
/// once `leave_sign` has been given the seconds that were lost.
pub(crate) fn get_after_a_pause(cluster: &Cluster, leave_sign: impl FnOnce(i64) -> Result<()>) -> Result<Reply> {
    let (a0, mut router) = (cluster.node("a0"), Router::new(cluster));
    router.call(&["ED.SET", "trip", "booked", "DURABLE"])?;
    let mut client = impatient(a0)?;
    assert_eq!(client.call(&["GET", "trip"])?, bulk("booked"));
    a0.pause();
    let paused_at = Instant::now();
    cluster.change_network(|network| network.isolate(&["a0"]));
    let successor = wait_for("another leader", || {
        let serves = |node: &&Node| node.serving().is_ok_and(|shards| !shards.is_empty());
        cluster.nodes()[1..].iter().find(serves).context("there is none")
    })?;
    successor.connect()?.call(&["ED.SET", "trip", "paid", "DURABLE"])?;
    let lost = paused_at.elapsed().as_secs() as i64;
    a0.set_lost_time(lost).and_then(|()| leave_sign(lost))?;
    client.send(&["GET", "trip"])?;
    a0.resume();
    client.receive()
}

#[test]
fn a_leader_that_was_paused_with_its_boot_clock_shows_nothing_stale_if_its_wall_clock_is_right() -> Result<()> {
    let reply = get_after_a_pause(&start(Options { shards: 1, ..losing() })?, |_| Ok(()))?;
    assert!(is_refusal(&reply), "the deposed leader answers {reply:?}");
    Ok(())
}

#[test]
fn no_pause_partition_or_step_of_the_wall_clock_keeps_a_bare_majority_from_serving() -> Result<()> {
    let cluster = start(led_by_a0())?;
    let [a0, b0] = ["a0", "b0"].map(|id| cluster.node(id));
    b0.pause();
    cluster.change_network(|network| network.isolate(&["b0"]));
    b0.set_clock_offset(60)?;
    thread::sleep(Duration::from_secs(2 * LOST_SECONDS));
    a0.kill();
    b0.resume();
    cluster.heal();
    assert_eq!(Router::new(&cluster).call(&["SET", "trip", "paid"])?, ok());
    assert!(cluster.nodes().iter().all(|node| !node.log().contains(LOST_TIME)));
    Ok(())
}

#[test]
fn a_clock_that_a_time_daemon_has_slewed_restarts_no_peer() -> Result<()> {
    let cluster = start(led_by_a0())?;
    let c0 = cluster.node("c0");
    c0.stop()?;
    c0.set_slew(5)?;
    c0.start()?;
    cluster.wait_ready()?;
    assert!(cluster.nodes().iter().all(|node| !node.log().contains(LOST_TIME)));
    Ok(())
}

/// The restart of `a0` brings a new comparison of clocks, and so does the wait.
#[test]
fn a_boot_clock_that_jumps_ahead_restarts_no_peer() -> Result<()> {
    let cluster = start(led_by_a0())?;
    cluster.node("c0").set_lost_time(-3600)?;
    let has_restart = || Ok(cluster.nodes().iter().any(|node| node.log().contains(LOST_TIME)));
    assert!(!holds_within(5, has_restart));
    cluster.node("a0").restart()?;
    cluster.wait_ready()?;
    assert!(!has_restart()?);
    Ok(())
}

#[test]
fn a_step_of_the_wall_clock_holds_no_put_for_the_age_of_replica_reads() -> Result<()> {
    let cluster = start(Options { has_replica_addresses: true, ..led_by_a0() })?;
    let a0 = cluster.node("a0");
    succeed(&address(&cluster, "a0"), "config set replica_max_age 60s")?;
    wait_until("the setting", || Ok(a0.placement()?.settings.replica_max_age.as_secs() == 60))?;
    let mut client = a0.connect()?;
    a0.set_clock_offset(1)?;
    let began = Instant::now();
    client.call(&["SET", "trip", "paid"])?;
    assert!(began.elapsed() < Duration::from_secs(30));
    Ok(())
}
