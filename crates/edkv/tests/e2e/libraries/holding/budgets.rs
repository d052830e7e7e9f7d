//! Each request has one budget, which counts from its arrival at the socket, and ends before its library's timeout.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use edkv_lab::{Cluster, Connection, Flushes, Options};
use edkv_wire::resp::Reply;
use edkv_wire::{ErrorReply, key_for_shard};

use super::order::{connect_as, redirection};
use super::{await_blocked_clients, with_a_full_window};
use crate::support::{Router, address, bulk, impatient, is_refusal, losing, ok, receipt, small, start, wait_until};

/// go-redis sends a whole pipeline again if its first command gets `CLUSTERDOWN`, and an unknown library may.
const REPEAT_AFTER_CLUSTERDOWN: [&str; 2] = ["go-redis(,go1.24)", "carrier-pigeon"];

fn is_final_refusal(reply: &Reply) -> bool {
    matches!(reply, Reply::Error(ErrorReply::Err(words)) if words.starts_with("CLUSTERDOWN"))
}

/// A connection to `a0` that gives up a reply after `seconds`, as the library `name` does. A tenth of a second
/// stands for the network.
fn connect_with_timeout(cluster: &Cluster, name: &str, seconds: u64) -> Result<Connection> {
    let mut library =
        Connection::open(cluster.node("a0").addresses().client, Duration::from_millis(seconds * 1000 - 100))?;
    library.call(&["CLIENT", "SETINFO", "LIB-NAME", name]).map(|_| library)
}

/// Makes every key a durable key for the user `billing`, as which `library` logs in.
fn make_durable(library: &mut Connection) -> Result<()> {
    let rules = ["ACL", "SETUSER", "billing", "on", ">secret", "~*", "+@all", "durable"];
    assert_eq!([library.call(&rules)?, library.call(&["AUTH", "billing", "secret"])?], [ok(), ok()]);
    Ok(())
}

/// A library that timed out would send the whole pipeline again, with the write that the healthy shard has applied.
#[test]
fn a_pipeline_with_a_stuck_shard_is_answered_before_its_library_times_out() -> Result<()> {
    let (cluster, stuck) = with_a_full_window()?;
    let is_in_time = |name: &str, seconds| {
        let mut library = connect_with_timeout(&cluster, name, seconds)?;
        let began = Instant::now();
        library.send_raw(format!("INCR {{{}}}{name}\r\nINCR {stuck}\r\n", key_for_shard(1, 2)).as_bytes())?;
        assert_eq!(library.receive()?, Reply::Int(1), "{name}");
        // The socket's own timeout can end several percent late.
        let is_expected = if REPEAT_AFTER_CLUSTERDOWN.contains(&name) { is_final_refusal } else { is_refusal };
        let is_refused = library.receive().is_ok_and(|reply| is_expected(&reply));
        anyhow::Ok(is_refused && began.elapsed() < Duration::from_secs(seconds))
    };
    let late = thread::scope(|scope| {
        let libraries = [("valkey-py", 5), ("go-redis(,go1.24)", 3), ("jedis", 2), ("carrier-pigeon", 2)];
        let calls = libraries.map(|(name, seconds)| (name, scope.spawn(move || is_in_time(name, seconds))));
        Vec::from_iter(calls.into_iter().filter_map(|(name, call)| (!call.join().unwrap().unwrap()).then_some(name)))
    });
    assert!(late.is_empty(), "{late:?} timed out");
    Ok(())
}

#[test]
fn a_pipeline_that_begins_on_a_stuck_shard_gets_no_error_after_which_its_library_repeats_the_rest() -> Result<()> {
    let (cluster, stuck) = with_a_full_window()?;
    for name in REPEAT_AFTER_CLUSTERDOWN {
        let mut library = connect_as(&cluster, "a0", name)?;
        library.send_raw(format!("INCR {stuck}\r\nINCR {{{}}}{name}\r\n", key_for_shard(1, 2)).as_bytes())?;
        let replies = [library.receive()?, library.receive()?];
        assert!(is_final_refusal(&replies[0]) && replies[1] == Reply::Int(1), "{name}: {replies:?}");
    }
    Ok(())
}

#[test]
fn a_durable_write_of_jedis_is_unknown_before_the_library_would_send_it_again() -> Result<()> {
    let cluster = start(Options { shards: 1, ..losing() })?;
    let mut library = connect_with_timeout(&cluster, "jedis", 2)?;
    ["b0", "c0"].into_iter().try_for_each(|id| cluster.node(id).set_flushes(Flushes::Hung))?;
    let reply = library.call(&["ED.SET", "fare", "200", "DURABLE"])?;
    assert!(matches!(reply, Reply::Error(ErrorReply::Unknown(_))), "{reply:?}");
    Ok(())
}

#[test]
fn a_change_of_users_is_answered_before_its_library_would_send_it_again() -> Result<()> {
    let cluster = start(Options { shards: 1, ..losing() })?;
    let mut library = connect_with_timeout(&cluster, "go-redis", 3)?;
    ["b0", "c0"].into_iter().try_for_each(|id| cluster.node(id).set_flushes(Flushes::Hung))?;
    let reply = library.call(&["ACL", "SETUSER", "billing", "on"])?;
    assert!(matches!(reply, Reply::Error(ErrorReply::Unknown(_))), "{reply:?}");
    Ok(())
}

#[test]
fn a_pop_that_has_been_held_for_half_of_its_budget_fails_with_its_job_in_place() -> Result<()> {
    let cluster = start(Options { shards: 1, ..losing() })?;
    let mut library = connect_as(&cluster, "a0", "redis-py")?;
    make_durable(&mut library)?;
    assert_eq!(library.call(&["RPUSH", "jobs", "first"])?, Reply::Int(1));
    ["b0", "c0"].into_iter().try_for_each(|id| cluster.node(id).set_flushes(Flushes::Hung))?;
    let mut filler = impatient(cluster.node("a0"))?;
    while !is_refusal(&filler.call(&["SET", "filler", "1"])?) {}

    library.send(&["LPOP", "jobs"])?;
    await_blocked_clients(&cluster, 1.0)?;
    thread::sleep(Duration::from_millis(2200));
    ["b0", "c0"].into_iter().try_for_each(|id| cluster.node(id).set_flushes(Flushes::Normal))?;
    let reply = library.receive()?;
    // On a slow machine the hold ends first.
    assert!(matches!(reply, Reply::Error(ErrorReply::Err(_))) || is_refusal(&reply), "{reply:?}");
    assert_eq!(Router::new(&cluster).call(&["LLEN", "jobs"])?, Reply::Int(1));
    Ok(())
}

/// redis-py's timeout runs from its request, even if that blocks. It then pops again without a word.
#[test]
fn a_blocking_pop_of_redis_py_that_takes_a_job_late_is_answered_before_the_library_times_out() {
    let time_to_reply = || {
        let cluster = start(Options { shards: 1, ..losing() })?;
        let (mut library, mut producer) = (connect_as(&cluster, "a0", "redis-py")?, cluster.node("a0").connect()?);
        make_durable(&mut library)?;
        ["b0", "c0"].into_iter().try_for_each(|id| cluster.node(id).set_flushes(Flushes::Hung))?;
        let began = Instant::now();
        library.send(&["BLPOP", "jobs", "4"])?;
        thread::sleep(Duration::from_millis(1500));
        producer.call(&["RPUSH", "jobs", "first"])?;
        library.receive().map(|_| began.elapsed())
    };
    assert!(time_to_reply().unwrap() < Duration::from_secs(5), "redis-py has timed out");
}

#[test]
fn a_blocking_pop_of_redis_py_leaves_a_job_that_comes_late_for_its_retry() -> Result<()> {
    let cluster = start(Options { shards: 1, ..losing() })?;
    let (mut library, mut producer) = (connect_as(&cluster, "a0", "redis-py")?, cluster.node("a0").connect()?);
    make_durable(&mut library)?;
    library.send(&["BLPOP", "jobs", "0"])?;
    await_blocked_clients(&cluster, 1.0)?;
    thread::sleep(Duration::from_millis(2100));
    producer.call(&["RPUSH", "jobs", "first"])?;
    assert_eq!(redirection(library.receive()?), format!("ASK {}", address(&cluster, "a0")));
    assert_eq!(producer.call(&["LLEN", "jobs"])?, Reply::Int(1));
    assert_eq!(library.call(&["ASKING"])?, ok());
    assert_eq!(library.call(&["BLPOP", "jobs", "0"])?, Reply::Array(vec![bulk("jobs"), bulk("first")]));
    Ok(())
}

/// The lease outlasts the pause, so the node would serve both writes at once.
#[test]
fn a_write_that_has_waited_in_the_socket_runs_only_if_its_client_is_still_there() -> Result<()> {
    for secure in [false, true] {
        let cluster = start(Options { shards: 1, secure, ..losing() })?;
        let (mut gone, mut patient) = (connect_as(&cluster, "a0", "ioredis")?, connect_as(&cluster, "a0", "ioredis")?);
        cluster.node("a0").pause();
        gone.send(&["SET", "trip", "stale"])?;
        patient.send(&["SET", "fare", "200"])?;
        thread::sleep(Duration::from_millis(400));
        // A client that shares its connection among callers sends more, until just before it gives up.
        gone.send(&["PING"])?;
        let _open = if secure { gone.close_tls().map(|()| Some(gone))? } else { gone.hang_up().map(|()| None)? };
        cluster.node("a0").resume();
        assert_eq!(patient.receive()?, ok());
        thread::sleep(Duration::from_millis(100));
        assert_eq!([patient.call(&["GET", "trip"])?, patient.call(&["GET", "fare"])?], [Reply::Nil, bulk("200")]);
    }
    Ok(())
}

#[test]
fn a_sync_without_a_majority_times_out_for_every_library() -> Result<()> {
    let cluster = start(Options { shards: 1, timing: small().timing, ..losing() })?;
    let mark = receipt(&Router::new(&cluster).call(&["ED.MARK", "trip", "SHARD"])?)?;
    ["b0", "c0"].into_iter().for_each(|id| cluster.node(id).kill());
    wait_until("a0 to lose the lead", || Ok(cluster.node("a0").shards()?[0].leader.is_none()))?;
    for name in ["ioredis", "fred", "redis-py", "jedis"] {
        let reply = connect_as(&cluster, "a0", name)?.call(&["ED.SYNC", "trip", &mark, "TIMEOUT", "300"])?;
        assert!(matches!(reply, Reply::Error(ErrorReply::Timeout(_))), "{name}: {reply:?}");
    }
    Ok(())
}
