//! Planned work loses no put and cuts no epoch, even when the leader's speculative tail takes many leases to commit.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use edkv_cluster::Window;
use edkv_lab::{Cluster, Flushes, LinkLimit, Node, Options};

use crate::support::{Router, led_by_a0, ok, start, wait_until};

const KEY: &str = "trip";
/// Sixty of these nearly fill the window.
const VALUE_BYTES: usize = 256 << 10;

/// One shard, whose window is limited only by bytes.
fn one_shard(replicas: usize) -> Result<Cluster> {
    let window = Window { age: Duration::from_secs(600), ..Window::default() };
    start(Options { shards: 1, replicas, window, ..led_by_a0() })
}

/// A follower is sent at most 2 MiB beyond what it has flushed, so a full window then takes over two leases to commit.
fn slow_all_disks(cluster: &Cluster) -> Result<()> {
    cluster.nodes().iter().try_for_each(|node| node.set_flushes(Flushes::Slow(Duration::from_millis(400))))
}

fn put_many(cluster: &Cluster, count: usize, bytes: usize) -> Result<()> {
    let (mut router, value) = (Router::new(cluster), "x".repeat(bytes));
    (0..count).try_for_each(|_| router.call(&["SET", KEY, &value]).map(|reply| assert_eq!(reply, ok())))
}

/// Fails if `work` loses a put or cuts an epoch.
fn assert_lossless(cluster: &Cluster, work: impl FnOnce() -> Result<()>) -> Result<()> {
    let marks = Router::new(cluster).mark_all()?;
    work()?;
    Router::new(cluster).sync_from(&marks)
}

#[test]
fn stopping_a_leader_with_a_full_window_and_slow_disks_loses_nothing() -> Result<()> {
    [3, 5].into_iter().try_for_each(|replicas| {
        let cluster = one_shard(replicas)?;
        assert_lossless(&cluster, || {
            slow_all_disks(&cluster)?;
            put_many(&cluster, 60, VALUE_BYTES)?;
            cluster.node("a0").stop()
        })
    })
}

/// The leader stays down, so the tail on the leader's own disk cannot help.
#[test]
fn stopping_every_node_with_a_full_window_and_slow_disks_loses_nothing() -> Result<()> {
    [3, 5].into_iter().try_for_each(|replicas| {
        let cluster = one_shard(replicas)?;
        assert_lossless(&cluster, || {
            slow_all_disks(&cluster)?;
            put_many(&cluster, 60, VALUE_BYTES)?;
            cluster.stop_all()?;
            cluster.nodes().iter().try_for_each(|node| node.set_flushes(Flushes::Normal))?;
            cluster.nodes()[1..].iter().try_for_each(Node::start)
        })
    })
}

/// For longer than a stop would wait without progress, the only progress is the bytes of one entry.
#[test]
fn a_stop_waits_for_one_huge_entry_to_cross_a_slow_link() -> Result<()> {
    let cluster = one_shard(3)?;
    assert_lossless(&cluster, || {
        let limit = LinkLimit { bytes_per_second: Some(128 << 10), ..LinkLimit::default() };
        cluster.change_network(|network| ["b", "c"].into_iter().for_each(|zone| network.limit("a", zone, limit)));
        put_many(&cluster, 1, 5 << 19)?;
        cluster.node("a0").stop()
    })
}

#[test]
fn going_home_with_a_full_window_and_slow_disks_loses_nothing() -> Result<()> {
    let cluster = one_shard(3)?;
    let home = cluster.node("a0");
    home.stop()?;
    assert_lossless(&cluster, || {
        slow_all_disks(&cluster)?;
        home.set_flushes(Flushes::Slow(Duration::from_millis(300)))?;
        home.start()?;
        let (is_over, puts) = (AtomicBool::new(false), AtomicUsize::new(0));
        thread::scope(|scope| {
            let load = scope.spawn(|| {
                while !is_over.load(Relaxed) && puts.fetch_add(1, Relaxed) < 200 {
                    put_many(&cluster, 1, VALUE_BYTES)?;
                }
                anyhow::Ok(())
            });
            let waited = wait_until("the lead to go home", || Ok(home.serving()? == [0]));
            is_over.store(true, Relaxed);
            load.join().unwrap().and(waited)
        })
    })
}
