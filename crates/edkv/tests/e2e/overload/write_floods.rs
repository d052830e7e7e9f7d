//! While clients write as fast as the cluster takes their writes, followers catch up and leaders can be transferred.
//!
//! Flow control scales its times by the lease, so these tests use the default lease.

use std::process::Output;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use edkv_lab::{Cluster, Flushes, LinkLimit, Options, Threads};
use edkv_wire::resp::Reply;
use edkv_wire::{ErrorReply, key_for_shard};

use crate::support::{Process, Records, Router, losing, ok, start, usual, wait_until};

const CONNECTIONS_FOR_EACH_SHARD: u32 = 2;
/// The size of the requests that a connection sends before it reads the replies.
const PIPELINE_BYTES: usize = 256 << 10;
/// The size of the values that a connection overwrites again and again.
const DATA_BYTES: usize = 4 << 20;

struct Flood<'a> {
    cluster: &'a Cluster,
    value_bytes: usize,
    acknowledged_bytes: AtomicU64,
    is_over: AtomicBool,
}

impl<'a> Flood<'a> {
    /// Floods every shard until `work` returns.
    fn during(cluster: &'a Cluster, value_bytes: usize, work: impl FnOnce(&Self) -> Result<()> + Send) -> Result<()> {
        let flood = &Self { cluster, value_bytes, acknowledged_bytes: 0.into(), is_over: false.into() };
        thread::scope(|scope| {
            for writer in 0..cluster.file().shards * CONNECTIONS_FOR_EACH_SHARD {
                scope.spawn(move || {
                    while flood.write(writer).is_err() && !flood.is_over.load(Relaxed) {
                        thread::sleep(Duration::from_millis(10));
                    }
                });
            }
            let outcome = scope.spawn(|| work(flood)).join();
            flood.is_over.store(true, Relaxed);
            outcome.unwrap()
        })
    }

    /// Writes to one shard's leader until the flood is over. Fails when the shard may have another leader.
    fn write(&self, writer: u32) -> Result<()> {
        let shards = self.cluster.file().shards;
        let (tag, value) = (key_for_shard(writer % shards, shards), "x".repeat(self.value_bytes));
        let set = |number| {
            let key = format!("{{{tag}}}{writer}:{number}");
            format!("*3\r\n$3\r\nSET\r\n${}\r\n{key}\r\n${}\r\n{value}\r\n", key.len(), value.len())
        };
        let mut connection = self.cluster.wait_for_leader(writer % shards)?.connect()?;
        let sets: Vec<_> = (0..DATA_BYTES / self.value_bytes).map(set).collect();
        let pipelines = sets.chunks(PIPELINE_BYTES.div_ceil(self.value_bytes)).map(|sets| (sets.len(), sets.concat()));
        for (count, bytes) in pipelines.collect::<Vec<_>>().iter().cycle().take_while(|_| !self.is_over.load(Relaxed)) {
            connection.send_raw(bytes.as_bytes())?;
            let replies = (0..*count).map(|_| connection.receive()).collect::<Result<Vec<_>>>()?;
            let acknowledged = replies.iter().filter(|reply| **reply == ok()).count();
            self.acknowledged_bytes.fetch_add((acknowledged * self.value_bytes) as u64, Relaxed);
            ensure!(!replies.iter().any(|reply| matches!(reply, Reply::Error(ErrorReply::Moved { .. }))));
        }
        Ok(())
    }

    fn mebibytes(&self) -> u64 {
        self.acknowledged_bytes.load(Relaxed) >> 20
    }

    /// Waits until the cluster has taken so many more mebibytes.
    fn carry(&self, mebibytes: u64) -> Result<()> {
        let goal = self.mebibytes() + mebibytes;
        wait_until("the flood to be carried", || Ok(self.mebibytes() >= goal))
    }

    /// Waits for `work`, and prints how long that took and what the flood carried meanwhile.
    fn report(&self, what: &str, work: impl FnOnce() -> Result<()>) -> Result<()> {
        let (began, before) = (Instant::now(), self.acknowledged_bytes.load(Relaxed));
        let outcome = work();
        let (seconds, bytes) = (began.elapsed().as_secs_f64(), self.acknowledged_bytes.load(Relaxed) - before);
        println!("{what}: {seconds:.1} s, at {:.1} MB/s", bytes as f64 / 1e6 / seconds);
        outcome
    }
}

fn limit_links(cluster: &Cluster, links: &[(&str, &str, u64)]) {
    for &(from, to, megabytes) in links {
        let limit = LinkLimit { bytes_per_second: Some(megabytes * 1_000_000), ..LinkLimit::default() };
        cluster.change_network(|network| network.limit(from, to, limit));
    }
}

/// Kills each node in turn, for longer than the leaders keep their logs in memory.
fn restart_each_node(value_bytes: usize) -> Result<()> {
    let (cluster, records) = (start(usual())?, Records::small(0..200));
    Router::new(&cluster).save(&records)?;
    Flood::during(&cluster, value_bytes, |flood| {
        cluster.nodes().iter().try_for_each(|node| {
            node.kill();
            flood.report("with a node down", || flood.carry(128))?;
            node.start()?;
            flood.report("until ready", || cluster.wait_ready())
        })
    })?;
    Router::new(&cluster).check(&records)
}

#[test]
#[ignore = "cargo xtask slow"]
fn a_restarted_follower_catches_up_in_a_flood_of_small_values() -> Result<()> {
    restart_each_node(250)
}

#[test]
#[ignore = "cargo xtask slow"]
fn a_restarted_follower_catches_up_in_a_flood_of_large_values() -> Result<()> {
    restart_each_node(128 << 10)
}

/// One shard, led by `a0`, whose followers' flushes take so many milliseconds. A follower is sent at most 2 MiB beyond
/// what it has flushed, so those times set the followers' speeds on any machine.
fn with_slow_followers(flushes: [u64; 2]) -> Result<Cluster> {
    let cluster = start(Options { shards: 1, leader_zones: vec!["a".to_owned()], ..usual() })?;
    for (node, millis) in ["b0", "c0"].into_iter().zip(flushes) {
        cluster.node(node).set_flushes(Flushes::Slow(Duration::from_millis(millis)))?;
    }
    Ok(cluster)
}

/// The entries that `c0` lacks, according to `a0`.
fn lag(cluster: &Cluster) -> Result<f64> {
    cluster.node("a0").metric(r#"edkv_shard_follower_lag_entries{shard="0",follower="c0"}"#)
}

#[test]
#[ignore = "cargo xtask slow"]
fn a_follower_that_is_a_little_slower_keeps_up_with_a_flood() -> Result<()> {
    let cluster = with_slow_followers([40, 55])?;
    Flood::during(&cluster, 4 << 10, |flood| {
        flood.carry(64)?;
        // The leader keeps 4 MiB in memory for a follower. Without pacing, `c0` loses that much in every 16 MiB.
        let mut close_since = flood.mebibytes();
        flood.report("keeping up", || {
            wait_until("c0 to stay close for 64 MiB", || {
                if !lag(&cluster).is_ok_and(|entries| entries < 1024.0) {
                    close_since = flood.mebibytes();
                }
                Ok(flood.mebibytes() >= close_since + 64)
            })
        })
    })
}

#[test]
#[ignore = "cargo xtask slow"]
fn a_follower_that_is_far_slower_is_left_behind_by_a_flood() -> Result<()> {
    let cluster = with_slow_followers([40, 400])?;
    Flood::during(&cluster, 4 << 10, |flood| {
        wait_until("c0 to lack 32 MiB", || Ok(lag(&cluster).is_ok_and(|entries| entries > 8192.0)))?;
        flood.report("beside a slow follower", || flood.carry(128))
    })
}

#[test]
#[ignore = "cargo xtask slow"]
fn shards_go_to_a_new_home_while_a_flood_fills_every_link() -> Result<()> {
    let cluster = start(Options { leader_zones: vec!["a".to_owned()], ..usual() })?;
    let pairs = [("a", "b"), ("a", "c"), ("b", "c")];
    pairs.into_iter().for_each(|(one, other)| limit_links(&cluster, &[(one, other, 5), (other, one, 5)]));
    let marks = Router::new(&cluster).mark_all()?;
    Flood::during(&cluster, 1 << 20, |flood| {
        ["b", "c", "a"].into_iter().try_for_each(|zone| {
            flood.carry(32)?;
            flood.report("going home", || {
                let mut home = Process(cluster.tool(&["home", zone, "--shards", "0-5"])?.spawn()?);
                ensure!(home.wait_for_exit()?.success(), "edkv home failed");
                Ok(())
            })
        })
    })?;
    Router::new(&cluster).sync_from(&marks)
}

/// Runs `edkv home` while a put that takes 16 s to cross a link is on its way. With one thread, the meta group
/// and the shard have the same worker.
fn change_home_behind_a_put() -> Result<Output> {
    let cluster = start(Options { shards: 1, threads: Threads::Each(1), ..losing() })?;
    let limit = LinkLimit { bytes_per_second: Some(256 << 10), ..LinkLimit::default() };
    for (from, to) in [("a", "b"), ("b", "a"), ("a", "c"), ("c", "a"), ("b", "c"), ("c", "b")] {
        cluster.change_network(|network| network.limit(from, to, limit));
    }
    assert_eq!(Router::new(&cluster).call(&["SET", "map", &"x".repeat(4 << 20)])?, ok());
    // The round that logs an entry also sends it.
    wait_until("the put to be on its way", || Ok(cluster.node("a0").status()?.log_bytes > 4 << 20))?;
    Ok(cluster.tool(&["home", "b", "--shards", "0", "--no-wait"])?.output()?)
}

/// On a busy machine a connection may time out, which empties its queue. So the test tries several times.
#[test]
fn an_admin_operation_is_confirmed_while_puts_are_queued_on_every_link() {
    for _ in 0..5 {
        let output = change_home_behind_a_put().unwrap();
        assert!(output.status.success(), "the operation waits behind the puts: {output:?}");
    }
}
