//! `max_memory` bounds a node whose keys are full already, whatever else happens. Each test compares the kernel's own peak
//! with `max_memory`, and allows nothing on top.

use std::io::Write;
use std::net::TcpStream;
use std::process::{Command, Output};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use edkv_lab::{Cluster, Flushes, Node, Options, PATIENCE, Threads};
use edkv_wire::resp::{Reply, encode_request};
use edkv_wire::status::ReplicaStatus;
use edkv_wire::{ErrorReply, MAX_VALUE_BYTES, key_for_shard};

use crate::support::{EDKV, Router, address, bulk, holds_within, led_by_a0, ok, single, start, wait_until};

const MIB: usize = 1 << 20;
const MAX_MEMORY: u64 = 256 << 20;
/// Just over a power of two, where an allocator rounds up most.
const AWKWARD_BYTES: usize = 128 << 10;

fn limited(shards: u32, options: Options) -> Options {
    Options { max_memory: Some(MAX_MEMORY), shards, threads: Threads::Each(8), ..options }
}

fn assert_bounded(cluster: &Cluster) -> Result<()> {
    for node in cluster.nodes().iter().filter(|node| node.pid().is_some()) {
        let peak = node.peak_memory()?;
        ensure!(peak <= MAX_MEMORY, "{} has held {} MiB", node.id(), peak >> 20);
    }
    Ok(())
}

fn edkv(cluster: &Cluster, line: &str) -> Result<Output> {
    let mut command = Command::new(EDKV);
    Ok(command.args(line.split(' ')).args(["--addr", &address(cluster, "a0")]).current_dir(cluster.dir()).output()?)
}

/// Whether there was memory for a write.
fn is_taken(reply: Reply) -> Result<bool> {
    match reply {
        Reply::Error(error) if error.to_string().starts_with("OOM") => Ok(false),
        Reply::Error(error) if !matches!(error, ErrorReply::Unknown(_)) => bail!(error),
        _ => Ok(true),
    }
}

/// Writes values of this size over all shards until one is refused, and returns their keys.
fn fill(cluster: &Cluster, value_bytes: usize) -> Result<Vec<String>> {
    let (mut router, value, shards) = (Router::new(cluster), "x".repeat(value_bytes), cluster.file().shards);
    let (tags, mut keys) = ((0..shards).map(|shard| key_for_shard(shard, shards)).collect::<Vec<_>>(), Vec::new());
    let marks = router.mark_all()?;
    loop {
        let key = format!("{{{}}}{value_bytes}:{}", tags[keys.len() % tags.len()], keys.len());
        if !is_taken(router.call(&["SET", &key, &value])?)? {
            return router.sync_from(&marks).map(|()| keys);
        }
        keys.push(key);
        ensure!(keys.len() * value_bytes < MAX_MEMORY as usize, "no write is ever refused");
    }
}

fn overwrite(cluster: &Cluster, keys: &[String], value: &str) -> Result<()> {
    let mut router = Router::new(cluster);
    let marks = router.mark_all()?;
    for key in keys {
        assert_eq!(router.call(&["SET", key, value])?, ok());
    }
    router.sync_from(&marks)
}

/// Runs `main` while so many clients of `a0` overwrite `keys` as fast as they are let. Those may get any answer, or none.
fn under_writes(
    cluster: &Cluster,
    clients: usize,
    keys: &[String],
    bytes: usize,
    main: impl FnOnce() -> Result<()>,
) -> Result<()> {
    let (is_over, value) = (AtomicBool::new(false), "w".repeat(bytes));
    let write = |first: usize| {
        let mut keys = keys.iter().cycle().skip(first).take_while(|_| !is_over.load(Relaxed));
        while let Some(mut connection) = keys.next().and_then(|_| cluster.node("a0").connect().ok()) {
            _ = keys.try_for_each(|key| connection.call(&["SET", key, &value]).map(drop));
        }
    };
    thread::scope(|scope| {
        (0..clients).for_each(|client| drop(scope.spawn(move || write(client * keys.len() / clients))));
        let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(main));
        is_over.store(true, Relaxed);
        outcome.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}

fn wait_for_flushes(node: &Node, count: u64) -> Result<()> {
    let before = node.status()?.flushes.count;
    wait_until("some flushes", || Ok(node.status()?.flushes.count > before + count))
}

fn request(words: &[&str]) -> Vec<u8> {
    let mut bytes = Vec::new();
    encode_request(&mut bytes, words);
    bytes
}

#[test]
#[ignore = "cargo xtask slow"]
fn crowds_of_greedy_connections() -> Result<()> {
    let cluster = start(limited(64, single()))?;
    let (node, large) = (cluster.node("a0"), "x".repeat(MAX_VALUE_BYTES));
    assert_eq!(Router::new(&cluster).call(&["SET", "large", &large])?, ok());
    let (keys, set) = (fill(&cluster, AWKWARD_BYTES)?, request(&["SET", "k", &large]));
    let crowds = [(25, &set[..MAX_VALUE_BYTES]), (100, &set[..300_000]), (40, &request(&["GET", "large"]).repeat(4))];
    for (count, bytes) in crowds {
        let send = |_| {
            let mut stream = TcpStream::connect(node.addresses().client)?;
            stream.set_write_timeout(Some(PATIENCE))?;
            _ = stream.write_all(bytes);
            Ok(stream)
        };
        let _open = thread::scope(|scope| {
            let senders = [(); 8].map(|()| scope.spawn(|| (0..count).map(send).collect::<Result<Vec<_>>>()));
            senders.map(|sender| sender.join().unwrap()).into_iter().collect::<Result<Vec<_>>>()
        })?;
        assert_eq!(Router::new(&cluster).call(&["STRLEN", &keys[0]])?, Reply::Int(AWKWARD_BYTES as i64));
    }
    assert_bounded(&cluster)
}

#[test]
#[ignore = "cargo xtask slow"]
fn the_largest_values_and_a_slow_follower() -> Result<()> {
    let cluster = start(limited(16, led_by_a0()))?;
    let keys = fill(&cluster, MAX_VALUE_BYTES)?;
    cluster.node("c0").set_flushes(Flushes::Slow(Duration::from_millis(200)))?;
    under_writes(&cluster, 12, &keys, MAX_VALUE_BYTES, || wait_for_flushes(cluster.node("c0"), 20))?;
    assert_bounded(&cluster)
}

/// Gives a thousand members of `key` new scores, and returns whether there was memory for that.
fn move_members(router: &mut Router, key: &str, batch: usize) -> Result<bool> {
    let pairs = (0..1000).flat_map(|member| [fastrand::u32(..).to_string(), format!("driver:{batch}:{member}")]);
    let words: Vec<_> = ["ED.ZADD", key, "PX", "3600000"].map(str::to_owned).into_iter().chain(pairs).collect();
    is_taken(router.call(&words.iter().map(String::as_str).collect::<Vec<_>>())?)
}

/// A snapshot keeps the old version of every member that moves while the snapshot is read.
#[test]
#[ignore = "cargo xtask slow"]
fn one_sorted_set_that_moves_during_checkpoints_and_a_snapshot() -> Result<()> {
    let cluster = start(limited(1, led_by_a0()))?;
    let (node, mut router, mut batches) = (cluster.node("c0"), Router::new(&cluster), 0);
    fastrand::seed(edkv_seeds::seed!());
    while move_members(&mut router, "{c}city", batches)? {
        batches += 1;
        assert_bounded(&cluster)?;
    }
    assert!(!is_taken(router.call(&["COPY", "{c}city", "{c}copy"])?)?, "a copy counts in full");
    node.kill();
    node.wipe_disk()?;
    node.start()?;
    for batch in (0..batches).cycle().take(4 * batches) {
        assert!(move_members(&mut router, "{c}city", batch)?, "a move needs no more memory");
    }
    cluster.wait_ready()?;
    assert_bounded(&cluster)
}

/// `c0` misses an overwrite of every key, so it needs a snapshot of every shard.
fn catch_up_by_snapshots(shards: u32, bytes: usize) -> Result<()> {
    let cluster = start(limited(shards, led_by_a0()))?;
    let (node, keys) = (cluster.node("c0"), fill(&cluster, bytes)?);
    cluster.wait_ready()?;
    node.kill();
    overwrite(&cluster, &keys, &"y".repeat(bytes))?;
    let missed = cluster.node("a0").status()?.replicas;
    node.start()?;
    let has_installed = |(now, then): (&ReplicaStatus, &ReplicaStatus)| now.commit_index >= then.commit_index;
    let has_all =
        || Ok(node.status()?.replicas.iter().zip(&missed).filter(|&pair| has_installed(pair)).count() == missed.len());
    under_writes(&cluster, 1, &keys, bytes, || wait_until("every snapshot", has_all))?;
    cluster.wait_ready()?;
    assert_bounded(&cluster)
}

#[test]
#[ignore = "cargo xtask slow"]
fn a_snapshot_of_the_only_shard() -> Result<()> {
    catch_up_by_snapshots(1, AWKWARD_BYTES)
}

#[test]
#[ignore = "cargo xtask slow"]
fn a_snapshot_of_the_largest_values() -> Result<()> {
    catch_up_by_snapshots(1, MAX_VALUE_BYTES)
}

#[test]
#[ignore = "cargo xtask slow"]
fn snapshots_of_a_few_shards_at_once() -> Result<()> {
    catch_up_by_snapshots(6, AWKWARD_BYTES)
}

#[test]
#[ignore = "cargo xtask slow"]
fn snapshots_of_many_shards_at_once() -> Result<()> {
    catch_up_by_snapshots(64, AWKWARD_BYTES)
}

#[test]
#[ignore = "cargo xtask slow"]
fn durable_keys_go_on_in_the_reserve_and_a_rebuilt_follower_fits_them() -> Result<()> {
    let cluster = start(limited(6, led_by_a0()))?;
    ensure!(edkv(&cluster, "config set durable_keys fare:* --timeout=60s")?.status.success());
    let (mut router, value, mut fares) = (Router::new(&cluster), "x".repeat(50_000), 0);
    fill(&cluster, AWKWARD_BYTES)?;
    wait_until("half of the reserve to be used", || {
        while cluster.node("a0").status()?.memory_bytes < MAX_MEMORY / 16 * 9 + MAX_MEMORY / 64 {
            if !is_taken(router.call(&["SET", &format!("fare:{fares}"), &value])?)? {
                return Ok(false);
            }
            fares += 1;
        }
        Ok(true)
    })?;
    for line in [&["SET", "ping", &value][..], &["MSET", "fare:{t}", "1", "ping:{t}", &value]] {
        let refusal = router.call(line)?;
        assert!(matches!(refusal, Reply::Error(_)), "{} has used the reserve", line[0]);
    }
    wait_until("the prefixes", || Ok(String::from_utf8(edkv(&cluster, "status")?.stdout)?.contains(" fare:* ")))?;

    let node = cluster.node("c0");
    node.kill();
    node.wipe_disk()?;
    node.start()?;
    cluster.wait_ready()?;
    assert_bounded(&cluster)
}

#[test]
#[ignore = "cargo xtask slow"]
fn checkpoints_and_backups_under_writes() -> Result<()> {
    let cluster = start(limited(2, led_by_a0()))?;
    let keys = fill(&cluster, AWKWARD_BYTES)?;
    under_writes(&cluster, 8, &keys, AWKWARD_BYTES, || {
        // A backup may be dropped for want of memory.
        (0..3).try_for_each(|number| edkv(&cluster, &format!("backup copy{number}")).map(drop))?;
        (0..3).try_for_each(|_| overwrite(&cluster, &keys, &"y".repeat(AWKWARD_BYTES)))
    })?;
    assert_bounded(&cluster)
}

/// Each shard's log holds old versions of its values, and ends with the newest.
fn restart_after_overwrites(bytes: usize) -> Result<()> {
    let cluster = start(limited(64, single()))?;
    let (node, keys, value) = (cluster.node("a0"), fill(&cluster, bytes)?, "y".repeat(bytes));
    (0..2).try_for_each(|_| overwrite(&cluster, &keys, &value))?;
    assert_bounded(&cluster)?;
    node.kill();
    node.start()?;
    node.wait_ready()?;
    assert!(Router::new(&cluster).call(&["GET", &keys[0]])? == bulk(&value));
    assert_bounded(&cluster)
}

#[test]
#[ignore = "cargo xtask slow"]
fn a_start_with_the_largest_values() -> Result<()> {
    restart_after_overwrites(MAX_VALUE_BYTES)
}

#[test]
#[ignore = "cargo xtask slow"]
fn a_start_with_several_values_in_each_shard() -> Result<()> {
    restart_after_overwrites(AWKWARD_BYTES)
}

#[test]
#[ignore = "cargo xtask slow"]
fn one_huge_hash_that_is_deleted_and_replaced_at_once() -> Result<()> {
    let cluster = start(limited(1, single()))?;
    let (mut router, value) = (Router::new(&cluster), "x".repeat(120));
    for batch in 0.. {
        let fields: Vec<_> = (0..1000).map(|field| format!("{batch}:{field}")).collect();
        let pairs = fields.iter().flat_map(|field| [field.as_str(), &value]);
        if !is_taken(router.call(&["HSET", "hash"].into_iter().chain(pairs).collect::<Vec<_>>())?)? {
            break;
        }
    }
    assert!(matches!(router.call(&["HGETALL", "hash"])?, Reply::Error(_)));
    assert_eq!(router.call(&["DEL", "hash"])?, Reply::Int(1));
    fill(&cluster, MIB)?;
    assert_bounded(&cluster)
}

/// The values that are left keep every page of the allocator's from the system.
#[test]
#[ignore = "cargo xtask slow"]
fn scattered_deletes_and_then_larger_values() -> Result<()> {
    let cluster = start(limited(6, single()))?;
    let mut router = Router::new(&cluster);
    for bytes in [4 << 10, 40 << 10, 300 << 10] {
        for (_, key) in fill(&cluster, bytes)?.iter().enumerate().filter(|(number, _)| number % 8 > 0) {
            assert_eq!(router.call(&["DEL", key])?, Reply::Int(1));
        }
    }
    fill(&cluster, MIB)?;
    assert_bounded(&cluster)
}

/// Fills the node with small keys, and deletes seven of every eight.
fn leave_scattered_keys(router: &mut Router) -> Result<()> {
    let (value, keys) = ("x".repeat(300), |batch: usize| (0..1000).map(move |key| format!("{{{batch}}}{key}")));
    let mut call = |name: &str, words: Vec<String>| {
        is_taken(router.call(&[name].into_iter().chain(words.iter().map(String::as_str)).collect::<Vec<_>>())?)
    };
    let mut batches = 0;
    while call("MSET", keys(batches).flat_map(|key| [key, value.clone()]).collect())? {
        batches += 1;
    }
    let doomed = |batch| keys(batch).enumerate().filter(|(number, _)| number % 8 > 0).map(|(_, key)| key).collect();
    (0..batches).try_for_each(|batch| call("DEL", doomed(batch)).map(drop))
}

#[test]
fn what_scattered_deletes_have_freed_can_hold_larger_values() {
    let cluster = start(limited(6, single())).unwrap();
    let (mut router, value) = (Router::new(&cluster), "x".repeat(MIB));
    leave_scattered_keys(&mut router).unwrap();
    // The keys' share is 144 MiB, and the deletes have freed 126 of those.
    for number in 0..110 {
        let fits = holds_within(5, || is_taken(router.call(&["SET", &number.to_string(), &value])?));
        assert!(fits, "fragmentation takes the keys' share, after {number} MiB");
    }
}

/// Fills the node with one collection, deletes seven of every eight elements, and then stores larger values.
fn reuse_scattered_elements([add, remove]: [&str; 2], element: fn(String) -> [String; 2]) -> Result<()> {
    let cluster = start(limited(1, single()))?;
    let (mut router, value) = (Router::new(&cluster), "x".repeat(MIB));
    let names = |batch: usize| (0..1000).map(move |number| format!("{batch}:{number:0>200}"));
    let mut call = |name: &str, words: Vec<String>| {
        is_taken(router.call(&[name, "k"].into_iter().chain(words.iter().map(String::as_str)).collect::<Vec<_>>())?)
    };
    let mut batches = 0;
    while call(add, names(batches).flat_map(element).collect())? {
        batches += 1;
    }
    for batch in 0..batches {
        call(remove, names(batch).enumerate().filter(|(number, _)| number % 8 > 0).map(|(_, name)| name).collect())?;
    }
    (0..110).try_for_each(|key| wait_until("room", || is_taken(router.call(&["SET", &key.to_string(), &value])?)))?;
    assert_bounded(&cluster)
}

#[test]
#[ignore = "cargo xtask slow"]
fn what_scattered_fields_have_freed_can_hold_larger_values() -> Result<()> {
    reuse_scattered_elements(["HSET", "HDEL"], |name| [name, "x".repeat(100)])
}

#[test]
#[ignore = "cargo xtask slow"]
fn what_scattered_members_have_freed_can_hold_larger_values() -> Result<()> {
    fastrand::seed(edkv_seeds::seed!());
    reuse_scattered_elements(["ZADD", "ZREM"], |name| [fastrand::u32(..).to_string(), name])
}

/// Most of a small set's memory is its name and its header.
#[test]
#[ignore = "cargo xtask slow"]
fn what_scattered_sorted_sets_have_freed_can_hold_larger_values() -> Result<()> {
    let cluster = start(limited(1, single()))?;
    let (mut router, value) = (Router::new(&cluster), "x".repeat(MIB));
    let mut sets = 0;
    let name = |number: usize| format!("{{k}}{number:0>1000}");
    while is_taken(router.call(&["ZADD", &name(sets), "1", "m"])?)? {
        sets += 1;
    }
    for first in (0..sets).step_by(8) {
        let words: Vec<_> = ["DEL".to_owned()].into_iter().chain((first + 1..first + 8).map(name)).collect();
        is_taken(router.call(&words.iter().map(String::as_str).collect::<Vec<_>>())?)?;
    }
    (0..110).try_for_each(|key| wait_until("room", || is_taken(router.call(&["SET", &key.to_string(), &value])?)))?;
    assert_bounded(&cluster)
}

/// Leaves a hash of about 15 MiB scattered over 120, and a copy that shares its fields.
fn leave_a_scattered_copy(router: &mut Router, batches: usize, value_bytes: usize) -> Result<()> {
    let names = |batch: usize| (0..1000).map(move |number| format!("{batch}:{number:0>200}"));
    let mut call = |name: &str, words: Vec<String>| {
        let words: Vec<_> = [name, "{k}"].into_iter().chain(words.iter().map(String::as_str)).collect();
        ensure!(is_taken(router.call(&words)?)?, "{name} was refused");
        Ok(())
    };
    (0..batches)
        .try_for_each(|batch| call("HSET", names(batch).flat_map(|name| [name, "x".repeat(value_bytes)]).collect()))?;
    let doomed = |batch| names(batch).enumerate().filter(|(number, _)| number % 8 > 0).map(|(_, name)| name).collect();
    (0..batches).try_for_each(|batch| call("HDEL", doomed(batch)))?;
    call("COPY", vec!["{k}copy".to_owned()])
}

#[test]
#[ignore = "cargo xtask slow"]
fn what_scattered_fields_have_freed_can_hold_larger_values_after_a_copy() {
    assert_room_beside_a_scattered_copy(300, 100);
}

/// Small fields are moved together as their neighbours are deleted. These have an allocation each, and are not.
#[test]
#[ignore = "cargo xtask slow"]
#[should_panic(expected = "known issue: fragmentation takes the keys' share")]
fn what_scattered_large_fields_have_freed_can_hold_larger_values_after_a_copy() {
    assert_room_beside_a_scattered_copy(95, 1060);
}

fn assert_room_beside_a_scattered_copy(batches: usize, value_bytes: usize) {
    let cluster = start(limited(1, single())).unwrap();
    let (mut router, value) = (Router::new(&cluster), "x".repeat(MIB));
    leave_a_scattered_copy(&mut router, batches, value_bytes).unwrap();
    for number in 0..95 {
        let fits = holds_within(5, || is_taken(router.call(&["SET", &number.to_string(), &value])?));
        assert!(fits, "known issue: fragmentation takes the keys' share, after {number} MiB");
    }
}

#[test]
#[ignore = "cargo xtask slow"]
fn large_values_that_have_been_deleted_strand_no_memory() -> Result<()> {
    let feed = edkv_cluster::Feed { keep: 64 << 10 };
    let cluster = start(Options { max_memory: Some(64 << 20), feed, ..limited(64, single()) })?;
    let (mut router, value) = (Router::new(&cluster), "x".repeat(4_000_000));
    for number in 0..640 {
        let key = key_for_shard(number % 64, 64);
        is_taken(router.call(&["SET", &key, &value[..if number % 3 == 0 { 4_000_000 } else { 1_000_000 }]])?)?;
        router.call(&["DEL", &key])?;
    }
    wait_until("the memory to be released", || {
        let (memory, anonymous) = (cluster.node("a0").status()?.memory, cluster.node("a0").anonymous_memory()?);
        let stranded = anonymous.saturating_sub(memory.heap_bytes);
        ensure!(stranded < 10 << 20, "{stranded} bytes are resident beyond the heap");
        Ok(memory.max_key_bytes == 36 << 20)
    })
}

#[test]
#[ignore = "cargo xtask slow"]
fn a_follower_of_two_leaders_that_filled_up_while_it_was_down() -> Result<()> {
    let cluster = start(limited(6, Options { nodes_per_zone: 2, ..led_by_a0() }))?;
    let node = cluster.node("b0");
    ensure!(edkv(&cluster, "node drain b1")?.status.success());
    wait_until("b0 to hold every shard", || Ok(node.status()?.replicas.len() == 6))?;
    node.kill();
    // Each leader has room for its own half.
    let (mut router, value) = (Router::new(&cluster), "x".repeat(MIB));
    let keys: Vec<_> = (0..198).map(|number| format!("{{{}}}{number}", key_for_shard(number % 6, 6))).collect();
    keys.iter().try_for_each(|key| wait_until("room", || Ok(router.call(&["SET", key, &value])? == ok())))?;
    node.start()?;
    let is_waiting = |problem: &String| problem.contains("raise max_memory");
    wait_until("b0 to hold what fits, and to say so", || {
        let status = node.status()?;
        Ok(status.memory_bytes > 110 << 20 && status.replicas.iter().flat_map(|it| &it.problem).any(is_waiting))
    })?;
    for key in &keys[90..] {
        assert_eq!(router.call(&["DEL", key])?, Reply::Int(1));
    }
    node.wait_ready()?;
    assert_bounded(&cluster)
}

#[test]
#[ignore = "cargo xtask slow"]
fn a_restore_is_refused_unless_it_fits() -> Result<()> {
    let source = start(limited(6, single()))?;
    let keys = fill(&source, AWKWARD_BYTES)?;
    ensure!(edkv(&source, "backup full")?.status.success());
    let from = format!("--from={}", source.dir().join("full").display());

    let smaller =
        Cluster::start_uninitialized(Options { max_memory: Some(MAX_MEMORY / 4 * 3), ..limited(6, single()) })?;
    let refusal = smaller.init_command().arg(&from).output()?;
    assert!(!refusal.status.success() && String::from_utf8_lossy(&refusal.stderr).contains("raise max_memory"));
    assert!(smaller.node("a0").peak_memory()? <= MAX_MEMORY / 4 * 3);

    let cluster = Cluster::start_uninitialized(limited(1, single()))?;
    cluster.init(&[&from])?;
    let mut router = Router::new(&cluster);
    for key in &keys {
        assert_eq!(router.call(&["STRLEN", key])?, Reply::Int(AWKWARD_BYTES as i64));
    }
    assert_bounded(&cluster)
}
