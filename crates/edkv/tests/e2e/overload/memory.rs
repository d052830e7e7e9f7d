//! `max_memory` bounds the process. Each test reads the peak from `/proc`.

use std::io::Write;
use std::net::TcpStream;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use edkv_cluster::{AdminOp, Window};
use edkv_lab::{Cluster, Connection, Flushes, Options, PATIENCE, wait_for};
use edkv_wire::resp::{Reply, encode_request};
use edkv_wire::{ErrorReply, MAX_VALUE_BYTES, key_for_shard};

use crate::support::{EDKV, Records, Router, address, bulk, holds_within, led_by_a0, ok, single, start, wait_until};

const MIB: usize = 1 << 20;
/// With this `max_memory`, the keys may take 36 MiB and the process 104.
const LIMIT: Option<u64> = Some(64 << 20);
const MOST_MIB: u64 = 104;

fn assert_peaks_within_bound(cluster: &Cluster, during: &str) -> Result<()> {
    for node in cluster.nodes() {
        let mib = node.peak_memory()? >> 20;
        ensure!(mib <= MOST_MIB, "{} has held {mib} MiB, with {during}", node.id());
    }
    Ok(())
}

fn is_oom(reply: &Reply) -> bool {
    matches!(reply, Reply::Error(error) if error.to_string().starts_with("OOM"))
}

fn requests(count: usize, command: &[&str]) -> Vec<u8> {
    let mut bytes = Vec::new();
    encode_request(&mut bytes, command);
    bytes.repeat(count)
}

/// Opens `count` connections, sends `bytes` on each unless the node closes it first, and reads nothing.
fn send_on_many(cluster: &Cluster, count: usize, bytes: &[u8]) -> Result<Vec<TcpStream>> {
    let send = |_| {
        let mut stream = TcpStream::connect(cluster.node("a0").addresses().client)?;
        stream.set_write_timeout(Some(PATIENCE))?;
        let _ = stream.write_all(bytes);
        Ok(stream)
    };
    (0..count).map(send).collect()
}

/// Writes values of 1 MiB over all shards, each made durable, until one is refused. Returns their keys.
fn fill(cluster: &Cluster, prefix: &str) -> Result<Vec<String>> {
    let (mut router, value, shards) = (Router::new(cluster), "x".repeat(MIB), cluster.file().shards);
    let mut keys = Vec::new();
    loop {
        let key = format!("{{{}}}{prefix}{}", key_for_shard(keys.len() as u32 % shards, shards), keys.len());
        match router.call(&["ED.SET", &key, &value, "DURABLE"])? {
            Reply::Array(_) | Reply::Error(ErrorReply::Unknown(_)) => keys.push(key),
            reply if is_oom(&reply) => return Ok(keys),
            reply => anyhow::bail!("{reply:?}"),
        }
        ensure!(keys.len() < 200, "no write is ever refused");
    }
}

#[test]
fn greedy_connections_are_dropped_and_a_modest_one_is_served() -> Result<()> {
    let cluster = start(Options { max_memory: LIMIT, ..single() })?;
    let (node, large) = (cluster.node("a0"), "x".repeat(MAX_VALUE_BYTES));
    let mut modest = node.connect()?;
    assert_eq!(modest.call(&["SET", "large", &large])?, ok());
    // Many more would be too much work for one command, and so hold no memory.
    let watched: Vec<_> = (0..35).map(|number| format!("{{w}}{number:050000}")).collect();
    let watch: Vec<_> = ["WATCH"].into_iter().chain(watched.iter().map(String::as_str)).collect();
    assert_eq!([modest.call(&watch)?, modest.call(&["UNWATCH"])?], [ok(), ok()]);
    // With each attack, how many of its 60 connections must be dropped. The clients' share holds at most 9 large values.
    // A `GET` whose reply does not fit may get an error instead.
    let attacks = [
        ("unread replies", 1, requests(10, &["GET", "large"])),
        ("replies behind a wait", 50, requests(10, &["ED.GET", "large", "DURABLE"])),
        ("half-sent requests", 50, requests(1, &["SET", "k", &large])[..MAX_VALUE_BYTES].to_vec()),
        ("open transactions", 50, [requests(1, &["MULTI"]), requests(1, &["SET", "k", &large])].concat()),
        ("watches", 30, requests(1, &watch)),
        ("names", 50, requests(1, &["CLIENT", "SETNAME", &large])),
    ];
    let dropped = || node.metric("edkv_clients_dropped_total");
    for (attack, least_dropped, bytes) in attacks {
        let before = dropped()?;
        let _greedy = send_on_many(&cluster, 60, &bytes)?;
        for _ in 0..100 {
            assert_eq!(modest.call(&["SET", "small", attack])?, ok());
            assert_eq!(modest.call(&["GET", "small"])?, bulk(attack));
        }
        // The node serves the modest client first, so much of the attack may still be in the kernel.
        wait_until(&format!("drops for {attack}"), || Ok(dropped()? - before >= f64::from(least_dropped)))?;
        wait_until("room for a large reply", || Ok(node.connect()?.call(&["GET", "large"])? == bulk(&large)))?;
        assert_peaks_within_bound(&cluster, attack)?;
    }
    Ok(())
}

#[test]
fn a_reply_that_does_not_fit_is_refused_and_idle_connections_keep_no_buffers() -> Result<()> {
    let cluster = start(Options { max_memory: LIMIT, ..single() })?;
    let (node, value) = (cluster.node("a0"), "x".repeat(200_000));
    let mut client = node.connect()?;
    assert_eq!(client.call(&["SET", "k", &value])?, ok());
    let mget: Vec<_> = ["MGET"].into_iter().chain(["k"; 1000]).collect();
    assert!(matches!(client.call(&mget)?, Reply::Error(_)));

    let mut idle = Vec::new();
    for _ in 0..400 {
        idle.push(node.connect()?);
        assert!(idle.last_mut().unwrap().call(&["PING", &value])? == bulk(&value));
    }
    for connection in idle.iter_mut().chain([&mut client]) {
        assert_eq!(connection.call(&["STRLEN", "k"])?, Reply::Int(200_000));
    }
    assert!(node.metric("edkv_client_memory_bytes")? < (45 * MIB) as f64);
    assert_peaks_within_bound(&cluster, "idle connections")
}

#[test]
fn a_leader_refuses_growth_for_its_followers_and_the_limit_can_be_raised() -> Result<()> {
    let cluster = start(Options { max_memory: LIMIT, nodes_per_zone: 2, ..led_by_a0() })?;
    // Zone b is left with one node, which holds the shards of both leaders.
    let a0 = address(&cluster, "a0");
    let edkv = |line: &str| {
        let output = Command::new(EDKV).args(line.split(' ')).args(["--addr", &a0]).output()?;
        ensure!(output.status.success(), "edkv {line}: {output:?}");
        Ok(())
    };
    edkv("node drain b1")?;
    wait_until("b0 to hold every shard", || Ok(cluster.node("b0").status()?.replicas.len() == 6))?;

    let keys = fill(&cluster, "first")?;
    assert!((32..56).contains(&keys.len()), "{} MiB were taken", keys.len());
    let mut router = Router::new(&cluster);
    assert_eq!(router.call(&["SET", &keys[0], &"y".repeat(MIB)])?, ok());
    assert_eq!(router.call(&["STRLEN", &keys[0]])?, Reply::Int(MIB as i64));
    assert_eq!(router.call(&["PEXPIRE", &keys[1], "3600000"])?, Reply::Int(1));
    assert_peaks_within_bound(&cluster, "a follower of two leaders")?;

    edkv("config set max_memory 128MiB")?;
    wait_until("the new limit", || Ok(router.call(&["SET", "more", &"x".repeat(MIB)])? == ok()))
}

/// Sends the commands that `command` builds for the numbers from 0 up, until `is_over`.
fn repeat(mut connection: Connection, is_over: &AtomicBool, command: impl Fn(usize) -> Vec<String>) -> Result<()> {
    (0..)
        .take_while(|_| !is_over.load(Ordering::Relaxed))
        .try_for_each(|turn| connection.call(&command(turn)).map(drop))
}

#[test]
fn windows_and_old_versions_stay_bounded_while_every_disk_is_slow() -> Result<()> {
    let cluster = start(Options { max_memory: LIMIT, shards: 32, ..led_by_a0() })?;
    let (node, fields) = (cluster.node("a0"), (0..200).map(|field| field.to_string()).collect::<Vec<_>>());
    let mut router = Router::new(&cluster);
    fields.iter().try_for_each(|field| router.call(&["HSET", "hash", field, "0"]).map(drop))?;
    let keys = fill(&cluster, "k")?;
    cluster.nodes().iter().try_for_each(|node| node.set_flushes(Flushes::Slow(Duration::from_millis(150))))?;

    let (is_over, value, flushes) = (AtomicBool::new(false), "y".repeat(MIB), node.status()?.flushes.count);
    let commands: [&(dyn Fn(usize) -> Vec<String> + Sync); 3] = [
        &|turn| vec!["SET".into(), keys[turn % keys.len()].clone(), value.clone()],
        // These two commands are short, but each creates a new version of a large value.
        &|turn| vec!["EXPIRE".into(), keys[turn % keys.len()].clone(), (10_000 + turn).to_string()],
        &|turn| vec!["HSET".into(), "hash".into(), fields[turn % fields.len()].clone(), "1".into()],
    ];
    std::thread::scope(|scope| {
        let is_over = &is_over;
        let clients = commands.map(|command| scope.spawn(move || repeat(node.connect()?, is_over, command)));
        let waited = wait_until("twenty flushes", || Ok(node.status()?.flushes.count > flushes + 20));
        is_over.store(true, Ordering::Relaxed);
        clients.into_iter().try_for_each(|client| client.join().unwrap()).and(waited)
    })?;
    assert!(node.status()?.replicas.iter().any(|replica| replica.backpressure > 0));
    assert_peaks_within_bound(&cluster, "slow disks")
}

#[test]
fn a_backup_that_is_not_read_is_dropped_before_it_keeps_too_much_alive() -> Result<()> {
    check_unread_snapshots(0, |backup| backup.call(&["ED.BACKUP", "BEGIN", "0"]))
}

#[test]
fn a_feeds_snapshot_that_nobody_reads_is_dropped() -> Result<()> {
    check_unread_snapshots(64 << 10, |consumer| {
        let stream = edkv_lab::wait_for("the feed to be on", || crate::clients::feed_reader::stream_of(consumer, "k"))?;
        consumer.call(&["ED.FOLLOW", "PREFIX", "none", "SNAPSHOT", &stream])
    })
}

/// Again and again, has a new connection `begin` a snapshot, and overwrites every key. The feed has `keep` bytes.
fn check_unread_snapshots(keep: u64, begin: fn(&mut edkv_lab::Connection) -> Result<Reply>) -> Result<()> {
    let cluster = start(Options { max_memory: LIMIT, shards: 1, feed: edkv_cluster::Feed { keep }, ..single() })?;
    let (keys, mut router, mut backups) = (fill(&cluster, "k")?, Router::new(&cluster), Vec::new());
    for version in ["1", "2", "3", "4", "5"] {
        backups.push(cluster.node("a0").connect()?);
        begin(backups.last_mut().unwrap())?;
        for key in &keys {
            assert_eq!(router.call(&["SET", key, &version.repeat(MIB)])?, ok());
        }
    }
    assert!(backups[0].call(&["PING"]).map_or(true, |reply| is_oom(&reply)));
    assert_peaks_within_bound(&cluster, "backups that nobody reads")
}

#[test]
fn a_start_holds_neither_the_log_nor_its_entries_in_memory() -> Result<()> {
    let cluster = start(Options { max_memory: Some(192 << 20), shards: 1, ..single() })?;
    let (node, mut router) = (cluster.node("a0"), Router::new(&cluster));
    let records = |numbers| Records { numbers, version: 0, value_bytes: MIB };
    router.save(&records(0..96))?;
    // Overwrite every key, and continue until the log is as large as the data. The log is reclaimed at twice that size.
    let mut written = 0;
    while written < 96 || node.status()?.log_bytes < 96 << 20 {
        router.save(&records(written % 96..written % 96 + 8))?;
        written += 8;
    }
    node.kill();
    node.start()?;
    node.wait_ready()?;
    let mib = node.peak_memory()? >> 20;
    assert!(mib <= 192, "{mib} MiB to load 96");
    router.check(&records(0..96))
}

#[test]
fn the_waits_of_a_connection_end_with_it() -> Result<()> {
    let cluster = start(Options { max_memory: LIMIT, shards: 1, window: Window::default(), ..single() })?;
    let node = cluster.node("a0");
    node.set_flushes(Flushes::Hung)?;
    assert_eq!(node.connect()?.call(&["SET", "k", "v"])?, ok());
    let memory = || node.status().map(|status| status.memory);
    // Closing a socket that has an unread reply resets the connection.
    let bytes = [requests(1, &["PING"]), requests(16_000, &["ED.SYNC", "k", "WHOLE", "TIMEOUT", "3600000"])].concat();
    let before = memory()?.heap_bytes;
    for _ in 0..20 {
        let stream = send_on_many(&cluster, 1, &bytes)?;
        wait_until("the syncs to wait", || Ok(memory()?.client_bytes > 6 << 20))?;
        drop(stream);
        wait_until("the connection to end", || Ok(memory()?.client_bytes < 1 << 20))?;
    }
    let grown = memory()?.heap_bytes.saturating_sub(before);
    assert!(grown < 8 << 20, "{grown} bytes are left of connections that have ended");
    node.set_flushes(Flushes::Normal)
}

/// The part of the heap that is charged to no connection.
fn uncharged_bytes(cluster: &Cluster) -> Result<u64> {
    let memory = wait_for("a status", || cluster.node("a0").status())?.memory;
    Ok(memory.heap_bytes.saturating_sub(memory.client_bytes))
}

/// Makes 16,000 syncs of `key` wait together, reads their replies, and hangs up.
fn sync_in_a_crowd(cluster: &Cluster, key: &str) -> Result<()> {
    let (node, crowd) = (cluster.node("a0"), 16_000);
    let is_waiting = || node.status().is_ok_and(|status| status.memory.client_bytes > 6 << 20);
    wait_until("the last crowd to go", || Ok(node.status()?.memory.client_bytes < 1 << 20))?;
    let mut client = node.connect()?;
    node.set_flushes(Flushes::Hung)?;
    ensure!(client.call(&["SET", key, "v"])? == ok(), "the put was refused");
    client.send_raw(&requests(crowd, &["ED.SYNC", key, "WHOLE", "TIMEOUT", "3600000"]))?;
    wait_until("the syncs to wait", || Ok(is_waiting()))?;
    node.set_flushes(Flushes::Normal)?;
    (0..crowd).try_for_each(|_| client.receive().map(drop))
}

#[test]
fn syncs_that_have_been_answered_keep_no_memory() {
    let cluster = start(Options { max_memory: LIMIT, shards: 16, window: Window::default(), ..single() }).unwrap();
    let before = uncharged_bytes(&cluster).unwrap();
    (0..16).for_each(|shard| sync_in_a_crowd(&cluster, &key_for_shard(shard, 16)).unwrap());
    let grown = || Ok(uncharged_bytes(&cluster)?.saturating_sub(before));
    let is_freed = holds_within(5, || grown().map(|bytes| bytes < 8 << 20));
    assert!(is_freed, "finished syncs keep memory: {:?} bytes", grown());
}

/// Thousands of such clients would otherwise take a node past `max_memory`.
#[test]
#[ignore = "cargo xtask slow"]
fn a_tls_client_that_does_not_read_is_charged_for_all_that_it_holds() {
    const CLIENTS: u64 = 200;
    let cluster = start(Options { max_memory: Some(1 << 30), secure: true, ..single() }).unwrap();
    assert_eq!(Router::new(&cluster).call(&["SET", "k", &"x".repeat(8000)]).unwrap(), ok());
    let before = uncharged_bytes(&cluster).unwrap();
    let mut clients: Vec<_> = (0..CLIENTS).map(|_| cluster.node("a0").connect().unwrap()).collect();
    clients.iter_mut().for_each(|client| client.send_raw(&requests(125, &["GET", "k"])).unwrap());
    let each = || Ok(uncharged_bytes(&cluster)?.saturating_sub(before) / CLIENTS);
    let is_uncharged = holds_within(60, || each().map(|bytes| bytes > 64 << 10));
    assert!(!is_uncharged, "unread TLS replies are not charged: {:?} bytes each", each());
}

#[test]
fn the_status_names_a_node_whose_keys_are_far_beyond_max_memory() {
    let cluster = start(single()).unwrap();
    let mut router = Router::new(&cluster);
    router.save(&Records { numbers: 0..1024, ..Records::large(0) }).unwrap();
    cluster.admin(&AdminOp::Set { name: "max_memory".into(), value: "32MiB".into() }).unwrap();
    wait_until("the node to be full", || Ok(is_oom(&router.call(&["APPEND", "more", "x"])?))).unwrap();
    let is_named = || Ok(String::from_utf8(cluster.tool(&["status"])?.output()?.stdout)?.contains("max_memory"));
    assert!(holds_within(5, is_named), "the status says nothing of a full node");
    assert!(!cluster.tool(&["status"]).unwrap().output().unwrap().status.success());
}

#[test]
fn connections_that_keep_memory_make_way_even_if_they_look_busy() -> Result<()> {
    let cluster = start(Options { max_memory: LIMIT, ..single() })?;
    let (node, value) = (cluster.node("a0"), "x".repeat(2 * MIB));
    let mut idle = node.connect()?;
    assert_eq!(idle.call(&["SET", "k", &value])?, ok());
    std::thread::sleep(Duration::from_secs(1));
    let mut greedy = send_on_many(&cluster, 100, &requests(1, &["CLIENT", "SETNAME", &value[..MIB / 2]]))?;
    wait_until("the share to be used up", || Ok(node.metric("edkv_clients_dropped_total")? > 0.0))?;
    for _ in 0..100 {
        greedy.retain_mut(|stream| stream.write_all(b"PING\r\n").is_ok());
        std::thread::sleep(Duration::from_millis(5));
    }
    let reply = idle.call(&["GET", "k"])?;
    assert!(!is_oom(&reply) && reply == bulk(&value), "the connection that held nothing was refused");
    Ok(())
}

#[test]
fn a_start_does_not_hold_a_snapshot_beside_the_keys_that_it_replaced() -> Result<()> {
    let cluster = start(Options { max_memory: Some(384 << 20), shards: 1, ..led_by_a0() })?;
    let (node, mut router) = (cluster.node("c0"), Router::new(&cluster));
    let records = |version| Records { numbers: 0..96, version, value_bytes: MIB };
    router.save(&records(0))?;
    cluster.wait_ready()?;
    node.kill();
    router.save(&records(1))?;
    node.start()?;
    cluster.wait_ready()?;
    // To take the snapshot needed room for both copies. The start does not get that.
    let lowering = ["config", "set", "max_memory", "192MiB", "--addr", &address(&cluster, "a0")];
    ensure!(Command::new(EDKV).args(lowering).output()?.status.success());
    wait_until("the new limit", || Ok(node.status()?.max_memory_bytes == 192 << 20))?;
    node.kill();
    node.start()?;
    cluster.wait_ready()?;
    let mib = node.peak_memory()? >> 20;
    assert!(mib <= 192, "{mib} MiB to load 96");
    cluster.node("a0").kill();
    cluster.node("b0").kill();
    cluster.node("b0").start()?;
    router.check(&records(1))
}

#[test]
fn a_node_gets_huge_pages_only_where_it_asks_whatever_the_host_is_set_to() -> Result<()> {
    let cluster = start(crate::support::single())?;
    let maps = std::fs::read_to_string(format!("/proc/{}/smaps", cluster.node("a0").pid().context("it runs")?))?;
    let (mut is_anonymous, mut is_eligible, mut seen) = (false, false, 0);
    for line in maps.lines() {
        match line.split_whitespace().collect::<Vec<_>>()[..] {
            ["THPeligible:", answer] => (is_eligible, seen) = (answer == "1", seen + 1),
            ["VmFlags:", ref flags @ ..] => assert!(!(is_anonymous && is_eligible) || flags.contains(&"hg"), "{line}"),
            [_addresses, _access, _offset, _device, inode, ..] => is_anonymous = inode == "0",
            _ => {}
        }
    }
    assert!(seen > 0);
    Ok(())
}
