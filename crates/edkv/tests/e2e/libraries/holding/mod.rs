//! A plain connection, such as a Redis library's, is held in place of `TRYAGAIN`, and is not left without its replies.

mod budgets;
mod by_library;
mod forwarded_replies;
mod forwarded_syncs;
mod forwarding;
mod late_forwarding;
mod loading;
mod matrix;
pub(crate) mod order;
mod recipes;
mod transactions;

use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use edkv_cluster::Window;
use edkv_lab::{Cluster, Connection, Flushes, Options, wait_for};
use edkv_wire::resp::Reply;
use edkv_wire::{ErrorReply, key_for_shard};

use crate::monitoring::info::figures;
use crate::support::{bulk, impatient, is_refusal, losing, ok, receipt, single, start, wait_until};

/// A lone node whose disk hangs, so that shard 0's window is full. Returns a key of that shard too.
pub(crate) fn with_a_full_window() -> Result<(Cluster, String)> {
    fill_a_window(losing())
}

fn fill_a_window(options: Options) -> Result<(Cluster, String)> {
    let cluster =
        start(Options { shards: 2, replicas: 1, window: Window { entries: 20, ..options.window }, ..options })?;
    let (key, mut filler) = (key_for_shard(0, 2), impatient(cluster.node("a0"))?);
    cluster.node("a0").set_flushes(Flushes::Hung)?;
    while !is_refusal(&filler.call(&["SET", &format!("{{{key}}}filler"), "1"])?) {}
    Ok((cluster, key))
}

fn await_blocked_clients(cluster: &Cluster, count: f64) -> Result<()> {
    let mut watcher = cluster.node("a0").connect()?;
    wait_until("the count of blocked clients", || Ok(figures(&mut watcher)?["blocked_clients"] == count))
}

#[test]
fn a_pipeline_is_held_through_a_stall_while_our_own_clients_other_shards_go_on() -> Result<()> {
    let (cluster, key) = with_a_full_window()?;
    let (mut library, mut ours) = (cluster.node("a0").connect()?, cluster.node("a0").connect()?);
    library.send_raw(format!("INCR {key}\r\nINCR {key}\r\nGET {key}\r\n").as_bytes())?;
    await_blocked_clients(&cluster, 1.0)?;

    ours.send_raw(format!("ED.HOLD 0\r\nINCR {key}\r\nINCR {}\r\n", key_for_shard(1, 2)).as_bytes())?;
    let replies = [ours.receive()?, ours.receive()?, ours.receive()?];
    assert!(matches!(replies, [_, Reply::Error(ErrorReply::TryAgain(_)), Reply::Int(1)]), "{replies:?}");

    // Long enough for any refusal of a brief hold.
    thread::sleep(Duration::from_millis(600));
    cluster.node("a0").set_flushes(Flushes::Normal)?;
    assert_eq!([library.receive()?, library.receive()?, library.receive()?], [Reply::Int(1), Reply::Int(2), bulk("2")]);
    Ok(())
}

/// The later requests wait in the kernel. The shard would answer the `GET`, which would then have overtaken the `SET`.
#[test]
fn after_five_seconds_everything_that_waited_gets_clusterdown() -> Result<()> {
    let (cluster, key) = with_a_full_window()?;
    let (mut library, began) = (cluster.node("a0").connect()?, Instant::now());
    library.send(&["SET", &key, "paid"])?;
    await_blocked_clients(&cluster, 1.0)?;
    library.send(&["GET", &key])?;
    for reply in [library.receive()?, library.receive()?] {
        assert!(matches!(reply, Reply::Error(ErrorReply::ClusterDown(_))), "{reply:?}");
    }
    assert!(began.elapsed() >= Duration::from_secs(5));
    wait_until("a later read", || {
        Ok(library.call(&["ASKING"]).and_then(|_| library.call(&["GET", &key]))? == Reply::Nil)
    })
}

/// A library that times out closes its connection, and writes again on another.
#[test]
fn a_held_write_is_dropped_once_its_client_has_hung_up() -> Result<()> {
    give_up_a_held_write(losing(), Connection::hang_up)
}

/// Python's asyncio keeps the socket open until the node has closed TLS too.
#[test]
fn a_held_write_is_dropped_once_its_client_has_closed_tls() -> Result<()> {
    give_up_a_held_write(Options { secure: true, ..losing() }, |mut library| library.close_tls().map(|()| library))
}

fn give_up_a_held_write<T>(options: Options, close: impl FnOnce(Connection) -> Result<T>) -> Result<()> {
    let (cluster, key) = fill_a_window(options)?;
    let (mut library, other) = (cluster.node("a0").connect()?, key_for_shard(1, 2));
    library.send_raw(format!("SET {key} stale\r\nSET {other} stale\r\n").as_bytes())?;
    await_blocked_clients(&cluster, 1.0)?;
    thread::sleep(Duration::from_millis(300));
    let _closed = close(library)?;
    cluster.node("a0").set_flushes(Flushes::Normal)?;
    await_blocked_clients(&cluster, 0.0)?;

    let mut reader = cluster.node("a0").connect()?;
    wait_for("the window to empty", || receipt(&reader.call(&["ED.SYNC", &key, "WHOLE"])?))?;
    assert_eq!([reader.call(&["GET", &key])?, reader.call(&["GET", &other])?], [Reply::Nil, Reply::Nil]);
    Ok(())
}

/// Stops the only node, and runs `last_words` once that node has begun to close its idle connections.
fn while_stopping(cluster: &Cluster, last_words: impl FnOnce() -> Result<()>) -> Result<()> {
    let mut idle: Connection = cluster.node("a0").connect()?;
    idle.call(&["PING"])?;
    thread::scope(|scope| {
        let stopping = scope.spawn(|| cluster.node("a0").stop());
        assert!(idle.receive().is_err());
        last_words().and(stopping.join().expect("it returns its errors"))
    })
}

/// A library sends a write again if its reply is missing.
#[test]
fn a_stopping_node_answers_all_that_it_has_run() -> Result<()> {
    let cluster = start(single())?;
    let (mut slow_reader, large) = (cluster.node("a0").connect()?, "x".repeat(1 << 20));
    assert_eq!(slow_reader.call(&["SET", "large", &large])?, ok());
    slow_reader.send_raw(format!("{}INCR trips\r\n", "GET large\r\n".repeat(16)).as_bytes())?;
    wait_until("the write", || Ok(cluster.node("a0").connect()?.call(&["GET", "trips"])? == bulk("1")))?;
    while_stopping(&cluster, || {
        (0..16).try_for_each(|_| slow_reader.receive().map(drop))?;
        assert_eq!(slow_reader.receive()?, Reply::Int(1));
        Ok(())
    })
}

/// phpredis would send the rest of the transaction to another node, without its `MULTI`.
#[test]
fn a_stopping_node_lets_an_open_transaction_end() -> Result<()> {
    let cluster = start(single())?;
    let mut library = cluster.node("a0").connect()?;
    assert_eq!(library.call(&["MULTI"])?, ok());
    while_stopping(&cluster, || {
        library.call(&["SET", "seat", "mine"])?;
        assert!(is_refusal(&library.call(&["EXEC"])?));
        Ok(())
    })
}
