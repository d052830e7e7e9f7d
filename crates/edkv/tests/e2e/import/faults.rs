//! Imports during which edkv, the source or the import itself fails.

use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering};
use std::{io, thread};

use anyhow::{Context, Result};
use edkv_lab::{Cluster, Options, wait_for, wait_until};
use edkv_wire::resp::Reply;
use edkv_wire::slot;

use super::redis::{REDIS, Redis, Server, VALKEY};
use super::{Import, as_import, key_count, standby};
use crate::support::{Router, bulk, losing, ok, single, small, start};

fn keys_on(cluster: &Cluster, node: &str, pattern: &str) -> Result<usize> {
    Ok(cluster.node(node).connect()?.call(&["KEYS", pattern, "LOCAL"])?.as_array().context("KEYS was refused")?.len())
}

/// Starts an import, none of whose keys `a0` can replicate. The import changes no key until its note is durable, so its next
/// connection to the source is held until `a0` has been cut off.
fn start_with_a0_cut_off(cluster: &Cluster, redis: &Redis) -> Result<Import> {
    let source = redis.servers[0].address;
    let gate = TcpListener::bind((source.ip(), 0))?;
    gate.set_nonblocking(true)?;
    let import = Import::spawn(&mut Import::command(cluster, &gate.local_addr()?.to_string(), &[])?)?;
    let held = loop {
        let (connection, _) = wait_for("a connection of the import", || Ok(gate.accept()?))?;
        let notes = wait_for("the note", || {
            cluster
                .node("a0")
                .connect()?
                .call(&["ED.NOTE", ""])?
                .as_array()
                .map(<[_]>::to_vec)
                .context("it is not durable")
        })?;
        if notes[0] != bulk("") {
            break connection;
        }
        forward(connection, source)?;
    };
    assert_eq!(keys_on(cluster, "a0", "*")?, 0);
    cluster.change_network(|network| network.isolate(&["a0"]));
    forward(held, source)?;
    gate.set_nonblocking(false)?;
    thread::spawn(move || gate.incoming().try_for_each(|connection| forward(connection?, source)));
    Ok(import)
}

fn forward(client: TcpStream, to: SocketAddr) -> io::Result<()> {
    let server = TcpStream::connect(to)?;
    for (mut from, mut to) in [(client.try_clone()?, server.try_clone()?), (server, client)] {
        to.set_nodelay(true)?;
        thread::spawn(move || io::copy(&mut from, &mut to).and_then(|_| to.shutdown(Shutdown::Write)));
    }
    Ok(())
}

/// Every write succeeds and reads back, so only a sync can tell the import that nothing has been replicated.
#[test]
#[ignore = "cargo xtask compat"]
fn writes_that_a_failover_loses_are_done_again() -> Result<()> {
    let cluster = standby(losing())?;
    let redis = Redis::single(&cluster, REDIS, &[])?;
    (0..500).try_for_each(|n| redis.call(&["SET", &n.to_string(), "x"]).map(drop))?;
    let import = start_with_a0_cut_off(&cluster, &redis)?;
    wait_until("a0 to hold every key", || Ok(keys_on(&cluster, "a0", "*")? == 500))?;
    cluster.node("a0").kill();
    let ended = import.expect(0)?;
    ended.says("Redoing shards 0-5");
    ended.says("Pass 2: wrote 500 keys");
    redis.check_copied(&cluster, &[])
}

#[test]
#[ignore = "cargo xtask compat"]
fn a_killed_import_leaves_no_partial_key_and_the_next_run_finishes() -> Result<()> {
    let cluster = standby(Options { shards: 1, ..losing() })?;
    let redis = Redis::single(&cluster, REDIS, &[])?;
    redis.grow("HSET", "hash", 2000)?;
    redis.call(&["EXPIRE", "hash", "9000"])?;
    let import = start_with_a0_cut_off(&cluster, &redis)?;
    // The expiry is the last write before the sync, which cannot succeed.
    let mut a0 = cluster.node("a0").connect()?;
    wait_until("a temporary key with an expiry", || {
        let keys = a0.call(&["KEYS", "*edkv-import-in-progress:*", "LOCAL"])?;
        let key = keys.as_array().and_then(<[_]>::first).and_then(Reply::as_str).context("there is none")?;
        Ok(a0.call(&["TTL", key])?.as_int::<u64>().is_some())
    })?;
    drop(import);
    assert_eq!(a0.call(&["EXISTS", "hash"])?, Reply::Int(0));
    cluster.heal();

    Import::start(&cluster, &redis, &[])?.expect(0)?.says("1 keys are verified and durable.\n");
    assert_eq!(key_count(&cluster)?, 1);
    redis.check_copied(&cluster, &[])
}

/// Fills edkv with keys that begin with `prefix`, and returns whether an import of 5 MB then succeeds.
fn fits_after_filling(prefix: &str, flags: &[&str]) -> Result<bool> {
    let cluster = standby(Options { shards: 1, max_memory: Some(128 << 20), ..single() })?;
    let (redis, value) = (Redis::single(&cluster, REDIS, &[])?, "x".repeat(100_000));
    (0..50).try_for_each(|n| redis.call(&["SET", &n.to_string(), &value]).map(drop))?;
    let mut router = as_import(&cluster)?;
    for n in 0.. {
        if router.call(&["SET", &format!("{prefix}{n}"), &value])? != ok() {
            break;
        }
    }
    let is_done = Import::start(&cluster, &redis, flags)?.process.wait_for_exit()?.success();
    Ok(is_done && key_count(&cluster)? == 50)
}

#[test]
#[ignore = "cargo xtask compat"]
fn abandoned_temporary_keys_leave_the_next_import_room() -> Result<()> {
    assert!(fits_after_filling("{1}edkv-import-in-progress:", &[])?);
    Ok(())
}

#[test]
#[ignore = "cargo xtask compat"]
fn an_import_waits_for_the_room_that_its_deletes_free() -> Result<()> {
    const DISK_BYTES: u64 = 64 << 30;
    let cluster = standby(Options { shards: 1, ..single() })?;
    let (redis, node, mut router) = (Redis::single(&cluster, REDIS, &[])?, cluster.node("a0"), as_import(&cluster)?);
    redis.call(&["SET", "new", &"x".repeat(100_000)])?;
    router.call(&["SET", "gone", "old"])?;
    node.take_free_space(DISK_BYTES)?;
    wait_until("the disk to be full", || Ok(node.status()?.disk.is_full))?;
    let import = Import::start(&cluster, &redis, &["--delete"])?;
    wait_until("the delete", || Ok(router.call(&["EXISTS", "gone"])? == Reply::Int(0)))?;
    // On a busy machine this wait may miss a bug, but cannot fail wrongly.
    std::thread::sleep(std::time::Duration::from_secs(1));
    node.set_disk_size(DISK_BYTES, 0)?;
    import.expect(0)?;
    redis.check_copied(&cluster, &[])
}

#[test]
#[ignore = "cargo xtask compat"]
fn keys_that_an_import_is_to_delete_leave_it_room() {
    let fits = fits_after_filling("gone:", &["--replace", "--delete"]).unwrap();
    assert!(fits, "the import copies before it deletes");
}

#[test]
#[ignore = "cargo xtask compat"]
fn an_import_beside_other_writers_outlasts_a_failure_of_each_node() -> Result<()> {
    let cluster = start(small())?;
    let redis = Redis::cluster(&cluster, VALKEY, &[])?;
    redis.populate(3000)?;
    redis.grow("ZADD", "large zset", 100_000)?;
    let (mut import, is_over) =
        (Import::start(&cluster, &redis, &["--keys-per-second", "3000", "--only-missing"])?, AtomicBool::new(false));
    let confirmed = thread::scope(|scope| {
        let writer = scope.spawn(|| {
            let (mut router, mut confirmed) = (Router::new(&cluster), Vec::new());
            for key in (0..).map(|n| format!("other:{n}")).take_while(|_| !is_over.load(Ordering::Relaxed)) {
                confirmed.extend(router.call(&["ED.SET", &key, &key, "DURABLE"])?.as_array().map(|_| key.clone()));
            }
            anyhow::Ok(confirmed)
        });
        let fail_each = || {
            wait_until("the import to begin", || Ok(keys_on(&cluster, "a0", "hash:*")? > 0))?;
            assert!(import.is_running()?);
            for node in cluster.nodes() {
                node.kill();
                node.start()?;
                cluster.wait_ready()?;
            }
            import.expect(0)
        };
        let ended = scope.spawn(fail_each).join();
        is_over.store(true, Ordering::Relaxed);
        ended.expect("the import succeeds")?.says("Redoing");
        writer.join().expect("the writer does not panic")
    })?;
    cluster.node("a0").kill();
    redis.check_copied(&cluster, &[])?;
    let mut router = Router::new(&cluster);
    for key in confirmed {
        assert_eq!(router.call(&["GET", &key])?, bulk(&key));
    }
    assert_eq!(keys_on(&cluster, "b0", "*edkv-import*")? + keys_on(&cluster, "c0", "*edkv-import*")?, 0);
    Ok(())
}

#[test]
#[ignore = "cargo xtask compat"]
fn a_key_that_keeps_changing_is_never_reported_as_verified() -> Result<()> {
    let cluster = standby(single())?;
    let redis = Redis::single(&cluster, REDIS, &[])?;
    redis.populate(100)?;
    // Under the limit a pass takes a second, in which the loop below changes the key many times.
    redis.call(&["INCR", "counter"])?;
    let mut import = Import::start(&cluster, &redis, &["--replace", "--keys-per-second", "300"])?;
    for n in 0.. {
        if !import.is_running()? {
            break;
        }
        redis.call(&["INCR", "counter"])?;
        // Keys that expire during the import are no reason to fail.
        redis.call(&["SET", &format!("brief:{}", n % 10), "x", "PX", "50"])?;
    }
    import.expect(1)?.names(&[("0\t\"counter\"", "not verified")]);
    Ok(())
}

/// The slot moves from the master that is scanned last to the master that is scanned first, so no scan finds the key.
#[test]
#[ignore = "cargo xtask compat"]
fn a_slot_that_moves_in_the_source_fails_the_import() -> Result<()> {
    let cluster = standby(single())?;
    let redis = Redis::cluster(&cluster, REDIS, &[])?;
    redis.populate(100)?;
    let [first, .., last] = &redis.servers[..] else { unreachable!() };
    let key = (0..).map(|n| format!("moving:{n}")).find(|key| redis.owner(key.as_bytes()).address == last.address);
    let key = key.context("there is one")?;
    let (number, ip, port) = (slot(key.as_bytes()).to_string(), first.address.ip(), first.address.port());
    let [to, from] = [first.text(&["CLUSTER", "MYID"])?, last.text(&["CLUSTER", "MYID"])?];
    redis.call(&["SET", &key, "x"])?;

    let import = Import::start(&cluster, &redis, &["--keys-per-second", "20"])?;
    wait_until("the import to begin", || Ok(key_count(&cluster)? > 0))?;
    first.call(&["CLUSTER", "SETSLOT", &number, "IMPORTING", &from])?;
    last.call(&["CLUSTER", "SETSLOT", &number, "MIGRATING", &to])?;
    Import::start(&cluster, &redis, &[])?.expect(1)?.says("its slots are being moved");
    let moved = last.call(&["CLUSTER", "GETKEYSINSLOT", &number, "1000"])?;
    for key in moved.as_array().unwrap_or_default().iter().filter_map(Reply::as_str) {
        last.call(&["MIGRATE", &ip.to_string(), &port.to_string(), key, "0", "60000"])?;
    }
    redis.servers.iter().try_for_each(|server| server.call(&["CLUSTER", "SETSLOT", &number, "NODE", &to]).map(drop))?;
    import.expect(1)?.says("its slots");

    Import::start(&cluster, &redis, &[])?.expect(0)?.says("301 keys are verified");
    assert_eq!(Router::new(&cluster).call(&["GET", &key])?, bulk("x"));
    Ok(())
}

#[test]
#[ignore = "cargo xtask compat"]
fn a_source_that_restarts_empty_fails_the_import_and_deletes_nothing() -> Result<()> {
    let cluster = standby(single())?;
    let mut redis = Redis::single(&cluster, REDIS, &[])?;
    redis.populate(100)?;
    Import::start(&cluster, &redis, &[])?.expect(0)?;
    redis.servers[0].call(&["CONFIG", "RESETSTAT"])?;
    let import = Import::start(&cluster, &redis, &["--delete", "--keys-per-second", "20"])?;
    wait_until("a scan", || Ok(redis.servers[0].text(&["INFO", "commandstats"])?.contains("cmdstat_scan")))?;
    redis.servers.clear();
    let _empty = Server::start(&cluster, REDIS, 0, &[])?;
    import.expect(1)?.says("run the same command again");
    assert_eq!(key_count(&cluster)?, 300);
    Ok(())
}

/// Starts an import that reads 100 keys a second, and returns once the source has been sent `command`.
fn start_slowly(cluster: &Cluster, redis: &Redis, flags: &[&str], command: &str) -> Result<Import> {
    redis.servers[0].call(&["CONFIG", "RESETSTAT"])?;
    let import = Import::start(cluster, redis, &[flags, &["--keys-per-second", "100"]].concat())?;
    let line = format!("cmdstat_{command}:");
    wait_until(command, || Ok(redis.servers[0].text(&["INFO", "commandstats"])?.contains(&line)))?;
    Ok(import)
}

/// `EXISTS` is sent only in the search for keys to delete.
#[test]
#[ignore = "cargo xtask compat"]
fn a_source_that_is_flushed_fails_the_import_and_deletes_nothing() -> Result<()> {
    let cluster = standby(single())?;
    let redis = Redis::single(&cluster, REDIS, &[])?;
    for (during, flush) in [("exists", &["FLUSHALL"][..]), ("scan", &["FLUSHDB"]), ("scan", &["SWAPDB", "0", "1"])] {
        redis.populate(100)?;
        Import::start(&cluster, &redis, &["--replace"])?.expect(0)?;
        let import = start_slowly(&cluster, &redis, &["--delete", "--db", "0"], during)?;
        redis.servers[0].call(flush)?;
        import.expect(1)?.says("been flushed");
        assert_eq!(key_count(&cluster)?, 300);
    }
    Ok(())
}

/// The write comes after the last reading of every key.
#[test]
#[ignore = "cargo xtask compat"]
fn a_writer_that_was_not_stopped_fails_the_import() -> Result<()> {
    let cluster = standby(single())?;
    let redis = Redis::single(&cluster, VALKEY, &[])?;
    redis.populate(100)?;
    redis.call(&["SET", "expires meanwhile", "x", "PX", "1500"])?;
    // Neither an expiry nor a save is a write.
    let import = start_slowly(&cluster, &redis, &["--delete"], "scan")?;
    redis.servers[0].call(&["SAVE"])?;
    import.expect(0)?;

    // The import cannot tell which keys were written, so it fails even if it copies only some.
    for flags in [&["--replace", "--delete"][..], &["--match", "*:*"], &["--replace", "--db", "0"]] {
        let import = start_slowly(&cluster, &redis, flags, "exists")?;
        redis.call(&["INCR", "late"])?;
        import.expect(1)?.says("was written to during the import");
    }
    Ok(())
}

/// The write comes after the last reading of every key, and leaves the count of unsaved writes as it was.
#[test]
#[ignore = "cargo xtask compat"]
fn a_write_is_noticed_though_a_save_or_a_reset_of_the_statistics_follows() -> Result<()> {
    let cluster = standby(single())?;
    let redis = Redis::single(&cluster, REDIS, &[])?;
    let server = &redis.servers[0];
    redis.populate(100)?;
    for (resets, words) in [(false, "was written to during the import"), (true, "statistics have been reset")] {
        server.call(&["SAVE"])?;
        let import = start_slowly(&cluster, &redis, &["--replace"], "exists")?;
        import.while_paused(|| {
            server.call(&["EVAL", "redis.call('APPEND', 'string:1', 'x')", "0"])?;
            server.call(&["SAVE"])?;
            if resets { server.call(&["CONFIG", "RESETSTAT"]).map(drop) } else { Ok(()) }
        })?;
        import.expect(1)?.says(words);
    }
    Ok(())
}

#[test]
#[ignore = "cargo xtask compat"]
fn a_source_that_was_a_replica_for_a_while_fails_the_import_and_deletes_nothing() -> Result<()> {
    let cluster = standby(single())?;
    let redis = Redis::single(&cluster, REDIS, &[])?;
    let (source, empty) = (&redis.servers[0], Server::start(&cluster, REDIS, 1, &["--repl-diskless-sync-delay", "0"])?);
    redis.populate(100)?;
    Import::start(&cluster, &redis, &[])?.expect(0)?;
    let import = start_slowly(&cluster, &redis, &["--delete"], "scan")?;
    import.while_paused(|| {
        source.call(&["REPLICAOF", &empty.address.ip().to_string(), &empty.address.port().to_string()])?;
        wait_until("the source to resynchronise", || Ok(source.text(&["INFO"])?.contains("master_link_status:up")))?;
        source.call(&["REPLICAOF", "NO", "ONE"]).map(drop)
    })?;
    // A command that was under way may have met the source while it loaded, which fails the import in other words.
    import.expect(1)?;
    assert_eq!(key_count(&cluster)?, 300);
    Ok(())
}

#[test]
#[ignore = "cargo xtask compat"]
fn an_address_that_leads_to_another_server_fails_the_import_and_deletes_nothing() -> Result<()> {
    let cluster = standby(single())?;
    let redis = Redis::cluster(&cluster, REDIS, &[])?;
    redis.populate(100)?;
    Import::start(&cluster, &redis, &[])?.expect(0)?;
    let unrelated = Server::start(&cluster, REDIS, 9, &[])?;
    for wrong in [unrelated.address, redis.servers[1].address] {
        redis.servers[0].call(&["CONFIG", "SET", "cluster-announce-port", &wrong.port().to_string()])?;
        Import::start(&cluster, &redis, &["--delete"])?.expect(1)?.says("leads to another server");
        assert_eq!(key_count(&cluster)?, 300);
    }
    Ok(())
}

#[test]
#[ignore = "cargo xtask compat"]
fn a_seed_that_has_not_heard_of_a_master_fails_the_import() -> Result<()> {
    let cluster = standby(single())?;
    let redis = Redis::cluster(&cluster, REDIS, &[])?;
    let (new, id) = add_master(&cluster, &redis)?;
    let (seed, old) = (&redis.servers[0], redis.owner(b"a"));
    // For a minute, the seed hears nothing of that master.
    seed.call(&["CLUSTER", "FORGET", &id])?;
    let number = slot(b"a").to_string();
    new.call(&["CLUSTER", "SETSLOT", &number, "IMPORTING", &old.text(&["CLUSTER", "MYID"])?])?;
    [&new, old].iter().try_for_each(|server| server.call(&["CLUSTER", "SETSLOT", &number, "NODE", &id]).map(drop))?;
    new.call(&["SET", "a", "x"])?;
    Import::start(&cluster, &redis, &[])?.expect(1)?.says("slots");
    Ok(())
}

/// As in a failover that the old master has not heard of. Only the other masters show that anything has changed.
#[test]
#[ignore = "cargo xtask compat"]
fn a_slot_that_is_taken_from_a_master_without_its_knowledge_fails_the_import() -> Result<()> {
    let cluster = standby(single())?;
    let redis = Redis::cluster(&cluster, REDIS, &[])?;
    redis.populate(100)?;
    let (new, id) = add_master(&cluster, &redis)?;
    let (other, old, number) = (&redis.servers[0], redis.owner(b"a"), slot(b"a").to_string());
    let import = start_slowly(&cluster, &redis, &[], "scan")?;
    import.while_paused(|| {
        old.call(&["CLUSTER", "FORGET", &id])?;
        new.call(&["CLUSTER", "SETSLOT", &number, "IMPORTING", &old.text(&["CLUSTER", "MYID"])?])?;
        [&new, other].iter().try_for_each(|it| it.call(&["CLUSTER", "SETSLOT", &number, "NODE", &id]).map(drop))?;
        new.call(&["SET", "a", "x"]).map(drop)
    })?;
    import.expect(1)?.says("slots");
    Ok(())
}

/// Adds a master with no slots. Also returns its id.
fn add_master(cluster: &Cluster, redis: &Redis) -> Result<(Server, String)> {
    let new = redis.add_node(cluster, REDIS, &[])?;
    new.text(&["CLUSTER", "MYID"]).map(|id| (new, id))
}

#[test]
#[ignore = "cargo xtask compat"]
fn a_replica_is_refused_since_it_may_be_behind() -> Result<()> {
    let cluster = standby(single())?;
    let redis = Redis::single(&cluster, REDIS, &[])?;
    redis.populate(100)?;
    let import = start_slowly(&cluster, &redis, &[], "scan")?;
    redis.servers[0].call(&["REPLICAOF", &redis.servers[0].address.ip().to_string(), "9099"])?;
    import.expect(1)?.says("it is a replica");

    let mut router = as_import(&cluster)?;
    router.call(&["SET", "string:1", "newer"])?;
    Import::start(&cluster, &redis, &["--replace"])?.expect(1)?.says("it is a replica");
    assert_eq!(router.call(&["GET", "string:1"])?, bulk("newer"));
    Ok(())
}

#[test]
#[ignore = "cargo xtask compat"]
fn full_memory_stops_the_import_until_there_is_room() -> Result<()> {
    let cluster = standby(Options { max_memory: Some(128 << 20), ..single() })?;
    let redis = Redis::single(&cluster, REDIS, &[])?;
    (0..1500).try_for_each(|n| redis.call(&["SET", &n.to_string(), &"x".repeat(100_000)]).map(drop))?;
    Import::start(&cluster, &redis, &["--rate", "1GB"])?.expect(1)?.says("OOM");
    assert!(cluster.tool(&["config", "set", "max_memory", "1GiB"])?.output()?.status.success());
    wait_until("the new limit", || Ok(cluster.node("a0").status()?.max_memory_bytes > 128 << 20))?;
    Import::start(&cluster, &redis, &["--rate", "1GB"])?.expect(0)?.says("1500 keys are verified");
    Ok(())
}

#[test]
#[ignore = "cargo xtask compat"]
fn an_import_that_does_not_fit_even_after_its_deletes_fails_and_keeps_what_the_source_has() -> Result<()> {
    let cluster = standby(Options { max_memory: Some(128 << 20), ..single() })?;
    let redis = Redis::single(&cluster, REDIS, &[])?;
    (0..1500).try_for_each(|n| redis.call(&["SET", &n.to_string(), &"x".repeat(100_000)]).map(drop))?;
    let mut router = as_import(&cluster)?;
    ["7", "gone"].iter().try_for_each(|key| router.call(&["SET", key, "old"]).map(drop))?;
    Import::start(&cluster, &redis, &["--delete", "--rate", "1GB"])?.expect(1)?.says("OOM");
    assert_eq!([router.call(&["EXISTS", "7"])?, router.call(&["EXISTS", "gone"])?], [Reply::Int(1), Reply::Int(0)]);
    Ok(())
}

/// The new values have expired by edkv's clock, and not yet by the source's, so `--delete` keeps their keys.
#[test]
#[ignore = "cargo xtask compat"]
fn a_value_that_expires_while_it_is_copied_still_replaces_the_old_value() -> Result<()> {
    let cluster = standby(single())?;
    cluster.node("a0").set_clock_offset(1)?;
    let redis = Redis::single(&cluster, REDIS, &[])?;
    redis.populate(2)?;
    Import::start(&cluster, &redis, &[])?.expect(0)?;

    let (mut router, keys) = (Router::new(&cluster), ["string:1", "hash:1", "zset:1"]);
    keys.iter().try_for_each(|key| redis.call(&["PEXPIRE", key, "990"]).map(drop))?;
    Import::start(&cluster, &redis, &["--replace", "--delete"])?.expect(0)?;
    for key in keys {
        assert_eq!(router.call(&["EXISTS", key])?, Reply::Int(0), "{key}");
    }
    Ok(())
}

/// While Redis loads its data, `INFO` lists only the databases that it has reached.
#[test]
#[ignore = "cargo xtask compat"]
fn a_source_that_is_still_loading_is_refused() -> Result<()> {
    let cluster = standby(single())?;
    let redis = Redis::single(&cluster, REDIS, &["--rdbcompression", "no"])?;
    (0..1000).try_for_each(|n| redis.call(&["SET", &n.to_string(), &"x".repeat(1024)]).map(drop))?;
    for command in [&["SELECT", "3"][..], &["SET", "elsewhere", "3"], &["SAVE"]] {
        redis.servers[0].call(command)?;
    }
    drop(redis);
    let slow = ["--key-load-delay", "100000", "--loading-process-events-interval-bytes", "1024"];
    let redis = Redis::single(&cluster, REDIS, &slow)?;
    let server = &redis.servers[0];
    // An import that did not refuse would miss database 3, if the loading ended before its first scan.
    Import::start(&cluster, &redis, &[])?.expect(1)?.says("it is still loading its data");

    server.call(&["CONFIG", "SET", "key-load-delay", "0"])?;
    wait_until("Redis to load its data", || Ok(server.text(&["INFO"])?.contains("\nloading:0")))?;
    Import::start(&cluster, &redis, &[])?.expect(1)?.names(&[("3\t\"elsewhere\"", "only one database")]);
    redis.check_copied(&cluster, &[])
}

#[test]
#[ignore = "cargo xtask compat"]
fn a_redis_that_refuses_exists_fails_the_import() -> Result<()> {
    a_refusal_of_exists_fails_the_import(REDIS)
}

/// Valkey words its refusals differently.
#[test]
#[ignore = "cargo xtask compat"]
fn a_valkey_that_refuses_exists_fails_the_import() -> Result<()> {
    a_refusal_of_exists_fails_the_import(VALKEY)
}

fn a_refusal_of_exists_fails_the_import(program: &str) -> Result<()> {
    let cluster = standby(single())?;
    let (redis, mut router) = (Redis::single(&cluster, program, &[])?, as_import(&cluster)?);
    redis.call(&["SET", "ours:kept", "x"])?;
    for key in ["ours:stale", "theirs"] {
        router.call(&["SET", key, "x"])?;
    }
    redis.call(&["ACL", "SETUSER", "default", "-exists"])?;
    Import::start(&cluster, &redis, &["--delete"])?.expect(1)?.says("'exists'");
    assert_eq!(key_count(&cluster)?, 3);

    // A key that the user may not read is still none of the import's concern.
    redis.call(&["ACL", "SETUSER", "default", "+exists", "resetkeys", "~ours:*"])?;
    Import::start(&cluster, &redis, &["--delete"])?.expect(0)?.says("Deleted 1 keys");
    assert_eq!((router.call(&["EXISTS", "ours:stale"])?, key_count(&cluster)?), (Reply::Int(0), 2));
    Ok(())
}
