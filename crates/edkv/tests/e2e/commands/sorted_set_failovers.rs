//! A sorted set and claims, under load, while leaders are partitioned, killed and wiped.
//!
//! Every `MULTI` makes the same change to a sorted set and to a hash, and every read compares the two. Torture checks
//! that hashes keep the promises. A sorted set that always equals a hash keeps them too. A second test does
//! the same for fields that expire, a bitmap and a HyperLogLog.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use edkv_lab::{Cluster, Connection, Options};
use edkv_wire::resp::Reply;

use crate::support::{Router, bulk, is_lost, led_by_a0, ok, receipt, start, wait_until};

const WRITERS: usize = 4;
/// Enough for a tree of several levels.
const MEMBERS: u32 = 3000;

/// Draws one change, as a command for each of two keys that must stay alike.
type Change = fn(&mut fastrand::Rng) -> [String; 2];

#[derive(Default)]
struct Progress {
    is_over: AtomicBool,
    /// For each writer, the last count that it wrote and then synced.
    synced: [AtomicU64; WRITERS],
    losses: AtomicU64,
    reads: AtomicU64,
}

/// Runs `lines` as one `MULTI`. Returns `None` if the node refused, or if the outcome is unknown.
fn exec(client: &mut Connection, lines: &[String]) -> Option<Vec<Reply>> {
    client.send_raw(format!("MULTI\r\n{}\r\nEXEC\r\n", lines.join("\r\n")).as_bytes()).ok()?;
    let replies = (0..lines.len() + 2).map(|_| client.receive().ok()).collect::<Option<Vec<_>>>()?;
    Some(replies.last()?.as_array()?.to_vec())
}

/// Repeats `step` on a connection to the leader. A step that returns false needs a new connection.
fn repeat(cluster: &Cluster, progress: &Progress, mut step: impl FnMut(&mut Connection) -> Result<bool>) -> Result<()> {
    let mut client = None;
    while !progress.is_over.load(SeqCst) {
        let Some(connection) = &mut client else {
            client = cluster.wait_for_leader(0)?.connect().ok();
            continue;
        };
        if !step(connection).inspect_err(|_| progress.is_over.store(true, SeqCst))? {
            client = None;
        }
    }
    Ok(())
}

fn random_change(random: &mut fastrand::Rng) -> [String; 2] {
    let (name, score) = (random.u32(..MEMBERS), random.i32(-500..500));
    match random.u8(..5) {
        0 => [format!("ZREM {{c}}set {name}"), format!("HDEL {{c}}hash {name}")],
        1 => [format!("ZINCRBY {{c}}set {score} {name}"), format!("HINCRBY {{c}}hash {name} {score}")],
        _ => [format!("ZADD {{c}}set {score} {name}"), format!("HSET {{c}}hash {name} {score}")],
    }
}

/// Each step makes random changes, raises the writer's own member to a new count, and syncs.
fn write(cluster: &Cluster, progress: &Progress, writer: usize, change: Change) -> Result<()> {
    let (mut random, mut count, mut router) = (fastrand::Rng::with_seed(writer as u64), 0, Router::new(cluster));
    repeat(cluster, progress, |client| {
        count += 1;
        let mut lines: Vec<_> = (0..20).flat_map(|_| change(&mut random)).collect();
        lines.push(format!("HSET {{c}}hash writer:{writer} {count}"));
        lines.push(format!("ED.ZADD {{c}}set {count} writer:{writer}"));
        let Some(replies) = exec(client, &lines) else { return Ok(false) };
        let synced = router.call(&["ED.SYNC", "{c}", &receipt(replies.last().context("no replies")?)?])?;
        if is_lost(&synced) {
            progress.losses.fetch_add(1, SeqCst);
        } else {
            receipt(&synced)?;
            progress.synced[writer].store(count, SeqCst);
        }
        Ok(true)
    })
}

fn scores(reply: &Reply) -> Result<Vec<(i64, &str)>> {
    let pairs = reply.as_array().context("no array")?.chunks(2);
    pairs.map(|pair| pair[1].as_str()?.parse().ok().zip(pair[0].as_str())).collect::<Option<_>>().context("no scores")
}

fn read(cluster: &Cluster, progress: &Progress) -> Result<()> {
    repeat(cluster, progress, |client| {
        let synced = progress.synced.each_ref().map(|count| count.load(SeqCst));
        let lines = ["ZRANGE {c}set 0 -1 WITHSCORES".to_owned(), "HGETALL {c}hash".to_owned()];
        let Some(replies) = exec(client, &lines) else { return Ok(false) };
        let (set, mut hash) = (scores(&replies[0])?, scores(&replies[1])?);
        hash.sort_unstable();
        ensure!(set == hash, "the set differs from the hash at {:?}", set.iter().zip(&hash).find(|(a, b)| a != b));
        for (writer, synced) in synced.into_iter().enumerate() {
            let count = set.iter().find(|(_, name)| *name == format!("writer:{writer}")).map_or(0, |&(count, _)| count);
            ensure!(count as u64 >= synced, "writer {writer} synced {synced}, but a later read has {count}");
        }
        progress.reads.fetch_add(1, SeqCst);
        Ok(true)
    })
}

/// Tries to claim one driver after another. Returns the drivers that `rider` won.
fn claim(cluster: &Cluster, progress: &Progress, rider: &str) -> Result<Vec<String>> {
    let (mut router, mut won) = (Router::new(cluster), Vec::new());
    for driver in (0..).map(|number| format!("driver:{number}")).take_while(|_| !progress.is_over.load(SeqCst)) {
        router.call(&["SET", &driver, "free", "NX"])?;
        let reply = router.call(&["ED.SET", &driver, rider, "IFEQ", "free", "DURABLE"])?;
        won.extend(reply.as_array().is_some_and(|pair| pair[0] == ok()).then_some(driver));
    }
    Ok(won)
}

/// Waits until every writer has synced again, and the set has been read again.
fn wait_for_service(progress: &Progress) -> Result<()> {
    for counter in progress.synced.iter().chain([&progress.reads]) {
        let before = counter.load(SeqCst);
        wait_until("the clients to go on", || Ok(counter.load(SeqCst) > before + 20 || progress.is_over.load(SeqCst)))?;
    }
    Ok(())
}

/// Each fault strikes a0 while it leads. Afterwards a0 leads again, so that its own copy of the set is read.
fn inject_faults(cluster: &Cluster, progress: &Progress) -> Result<()> {
    let a0 = cluster.node("a0");
    for fault in ["partition", "kill", "wipe", "partition"] {
        wait_for_service(progress)?;
        if fault == "partition" {
            cluster.change_network(|network| network.isolate(&["a0"]));
            wait_until("a0 to step down", || Ok(a0.serving()?.is_empty()))?;
        } else {
            a0.kill();
        }
        wait_for_service(progress)?;
        match fault {
            "partition" => cluster.heal(),
            "kill" => a0.start()?,
            _ => a0.wipe_disk().and_then(|()| a0.start())?,
        }
        cluster.wait_ready()?;
    }
    wait_for_service(progress)
}

#[test]
fn a_sorted_set_equals_a_hash_and_a_driver_is_claimed_once_through_every_failover() -> Result<()> {
    let (cluster, progress) = (&start(Options { shards: 1, ..led_by_a0() })?, &Progress::default());
    let claims = thread::scope(|scope| {
        let writers = (0..WRITERS).map(|writer| scope.spawn(move || write(cluster, progress, writer, random_change)));
        let clients: Vec<_> = writers.chain([scope.spawn(|| read(cluster, progress))]).collect();
        let riders = ["ann", "bob", "eve"].map(|rider| (rider, scope.spawn(move || claim(cluster, progress, rider))));
        let injected = inject_faults(cluster, progress);
        progress.is_over.store(true, SeqCst);
        clients.into_iter().try_for_each(|client| client.join().expect("it does not panic"))?;
        injected.map(|()| riders.map(|(rider, won)| (rider, won.join().expect("it does not panic"))))
    })?;
    assert!(progress.losses.load(SeqCst) > 0, "no write was lost, so none was undone");

    let (mut router, mut matched) = (Router::new(cluster), 0);
    for (rider, won) in claims {
        for driver in won? {
            assert_eq!(router.call(&["GET", &driver])?, bulk(rider), "{rider} won {driver}");
            matched += 1;
        }
    }
    assert!(matched > 0);
    cluster.check_none_exited()
}

fn change_of_other_types(random: &mut fastrand::Rng) -> [String; 2] {
    let (name, life_ms) = (random.u32(..MEMBERS), random.u32(1..500));
    match random.u32(..1000) {
        0 => ["DEL {c}sketch".into(), "DEL {c}seen".into()],
        1..200 => [format!("PFADD {{c}}sketch {name}"), format!("SADD {{c}}seen {name}")],
        200..300 => [format!("BITFIELD {{c}}bits SET u1 {name} 1"), format!("SADD {{c}}ones {name}")],
        300..400 => [format!("BITFIELD {{c}}bits SET u1 {name} 0"), format!("SREM {{c}}ones {name}")],
        _ => [
            format!("HSETEX {{c}}hash PX {life_ms} FIELDS 1 {name} 7"),
            format!("ED.ZADD {{c}}set PX {life_ms} 7 {name}"),
        ],
    }
}

/// A script makes the bitmap and the sketch anew from their sets, and compares them with those that were kept.
fn rebuild(cluster: &Cluster, progress: &Progress) -> Result<()> {
    const SCRIPT: &str = "redis.call('del', '{c}bits2', '{c}sketch2') \
        for _, bit in ipairs(redis.call('sort', '{c}ones')) do redis.call('setbit', '{c}bits2', bit, 1) end \
        redis.call('bitop', 'xor', '{c}bits2', '{c}bits2', '{c}bits') \
        redis.call('pfadd', '{c}sketch2', unpack(redis.call('smembers', '{c}seen'))) \
        local excess = redis.call('pfcount', '{c}sketch') - redis.call('pfcount', '{c}sketch2') \
        return {redis.call('bitcount', '{c}bits2'), excess}";
    let mut checks = 0;
    repeat(cluster, progress, |client| {
        let Some(replies) = exec(client, &[format!("EVAL \"{SCRIPT}\" 1 {{c}}")]) else { return Ok(false) };
        ensure!(replies[0] == Reply::Array(vec![Reply::Int(0); 2]), "the copies differ by {:?}", replies[0]);
        checks += 1;
        // The script is heavy, and would otherwise hold the shard for half of the time.
        thread::sleep(Duration::from_millis(100));
        Ok(true)
    })?;
    ensure!(checks > 0, "the script never ran");
    Ok(())
}

#[test]
#[ignore = "cargo xtask slow"]
fn fields_expire_like_members_and_bitmaps_and_sketches_equal_sets_through_every_failover() -> Result<()> {
    let (cluster, progress) = (&start(Options { shards: 1, ..led_by_a0() })?, &Progress::default());
    thread::scope(|scope| {
        let writers =
            (0..WRITERS).map(|writer| scope.spawn(move || write(cluster, progress, writer, change_of_other_types)));
        let readers = [read, rebuild].map(|check| scope.spawn(move || check(cluster, progress)));
        let clients: Vec<_> = writers.chain(readers).collect();
        let injected = inject_faults(cluster, progress);
        progress.is_over.store(true, SeqCst);
        clients.into_iter().try_for_each(|client| client.join().expect("it does not panic")).and(injected)
    })?;
    assert!(progress.losses.load(SeqCst) > 0, "no write was lost, so none was undone");
    cluster.check_none_exited()
}
