//! A write that its client has given up must not land after a later one.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::Stdio;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use edkv_client::{Client, Error, Options, Put};
use edkv_cluster::Window;
use edkv_lab::{Cluster, Flushes, PATIENCE};
use edkv_wire::ErrorReply;
use edkv_wire::resp::Reply;

use crate::clients::python::python;
use crate::support::{Process, Router, address, bulk, led_by_a0, ok, single, start, wait_until};

/// The kernel lets a node read what came before a reset. The pause stands for any wait, such as that for a permit.
#[test]
fn a_write_that_has_waited_is_not_run_once_its_connection_is_reset() -> Result<()> {
    let cluster = start(single())?;
    let node = cluster.node("a0");
    let mut departed = TcpStream::connect(address(&cluster, "a0"))?;
    departed.write_all(b"CLIENT SETNAME departed\r\n")?;
    // To close a socket with a reply unread is to reset it.
    departed.peek(&mut [0])?;

    node.pause();
    let threads = format!("/proc/{}/task", node.pid().context("it runs")?);
    wait_until("every thread to stop", || {
        let states = fs::read_dir(&threads)?.map(|thread| fs::read_to_string(thread?.path().join("stat")));
        Ok(states.collect::<Result<Vec<_>, _>>()?.iter().all(|state| state.contains(") T ")))
    })?;
    departed.write_all(b"SET trip booked\r\n")?;
    drop(departed);
    thread::sleep(Duration::from_millis(100));
    node.resume();

    let mut client = node.connect()?;
    wait_until("the node to close the connection", || {
        Ok(client.call(&["CLIENT", "LIST"])?.as_str().is_some_and(|list| !list.contains("departed")))
    })?;
    assert_eq!(client.call(&["EXISTS", "trip"])?, Reply::Int(0));
    Ok(())
}

/// Durable calls have a queue of their own, in which this put waits behind more calls than may be in flight.
#[test]
fn a_dropped_durable_put_does_not_land_after_a_later_plain_put() {
    let last_value = || -> Result<Option<Vec<u8>>> {
        let window = Window { age: Duration::from_secs(600), entries: 100_000_000, bytes: 1 << 40 };
        let cluster = start(edkv_lab::Options { shards: 1, window, ..single() })?;
        let options = Options { timeout: PATIENCE, reply_timeout: PATIENCE, ..Options::default() };
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            let client = Client::connect_with([address(&cluster, "a0")], options).await?;
            let durable = Put { ttl: None, durable: true };
            client.put_with("other", "", durable).await?;
            cluster.node("a0").set_flushes(Flushes::Hung)?;
            (0..20_000).for_each(|_| drop(client.put_with("other", "", durable)));
            drop(client.put_with("trip", "booked", durable));
            client.put("trip", "paid").await?;
            cluster.node("a0").set_flushes(Flushes::Normal)?;
            Ok(client.get_durable("trip").await?.value)
        })
    };
    let is_paid = last_value().unwrap().is_some_and(|value| value == b"paid");
    assert!(is_paid, "a durable put that was dropped lands after a plain one");
}

/// A packet, and the node's end of its connection.
type Held = (Vec<u8>, TcpStream);

/// A way to `node` on which the packet that holds `word` is held back, with all that follows it on its connection.
fn delaying(node: String, word: &'static [u8]) -> Result<(String, mpsc::Receiver<Held>)> {
    delaying_with(node, word, |_| ())
}

/// Like [`delaying`], and then does `then` to the client's end.
fn delaying_with(node: String, word: &'static [u8], then: fn(&TcpStream)) -> Result<(String, mpsc::Receiver<Held>)> {
    let (listener, (hold, held)) = (TcpListener::bind("127.0.0.1:0")?, mpsc::channel());
    let address = listener.local_addr()?.to_string();
    let carry = move |mut client: TcpStream| -> io::Result<()> {
        let (mut node, hold) = (TcpStream::connect(&node)?, hold.clone());
        let (mut replies, mut back) = (node.try_clone()?, client.try_clone()?);
        thread::spawn(move || io::copy(&mut replies, &mut back));
        thread::spawn(move || {
            let mut packet = [0; 4096];
            while let Ok(length @ 1..) = client.read(&mut packet) {
                if packet[..length].windows(word.len()).any(|bytes| bytes == word) {
                    then(&client);
                    return drop(hold.send((packet[..length].to_vec(), node)));
                }
                drop(node.write_all(&packet[..length]));
            }
        });
        Ok(())
    };
    thread::spawn(move || listener.incoming().try_for_each(|client| carry(client?)));
    Ok((address, held))
}

/// Lets the packet go on to `a0`, and returns the trip once the node has done with the packet's connection.
fn trip_after(cluster: &Cluster, (packet, mut connection): Held) -> Result<Reply> {
    let mut reader = cluster.node("a0").connect()?;
    // These fail if the node has closed the connection. Otherwise it runs the packet, and then closes it.
    let listed = format!(" addr={} ", connection.local_addr()?);
    drop(connection.write_all(&packet));
    drop(connection.shutdown(Shutdown::Write));
    wait_until("the node to close the connection", || {
        Ok(reader.call(&["CLIENT", "LIST"])?.as_str().is_some_and(|list| !list.contains(&listed)))
    })?;
    Router::new(cluster).call(&["GET", "trip"])
}

#[test]
fn a_put_that_the_network_has_delayed_does_not_land_after_a_later_one() -> Result<()> {
    // Durable puts have a connection of their own, which may be older than the one that is given up.
    for is_open_already in [false, true] {
        let cluster = start(single())?;
        let (way, held) = delaying(address(&cluster, "a0"), b"booked")?;
        let options = Options { timeout: PATIENCE, dial: Arc::new(move |_: &str| way.clone()), ..Options::default() };
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            let client = Client::connect_with([address(&cluster, "a0")], options).await?;
            if is_open_already {
                client.put_with("trip", "new", Put { ttl: None, durable: true }).await?;
            }
            ensure!(matches!(client.put("trip", "booked").await, Err(Error::Unknown { .. })));
            client.put_with("trip", "paid", Put { ttl: None, durable: true }).await?;
            Ok(())
        })?;
        assert_eq!(trip_after(&cluster, held.recv()?)?, bulk("paid"));
    }
    Ok(())
}

/// What the client's end of a connection sees: silence, or an end at once, as when a proxy gives up.
const ENDINGS: [fn(&TcpStream); 2] = [|_| (), |client| drop(client.shutdown(Shutdown::Both))];

/// Only the client that gave the put up knows its ticket.
#[test]
fn a_delayed_put_does_not_land_after_a_later_one_of_another_client() -> Result<()> {
    for ending in ENDINGS {
        let cluster = start(single())?;
        let (way, held) = delaying_with(address(&cluster, "a0"), b"booked", ending)?;
        let options = Options { timeout: PATIENCE, dial: Arc::new(move |_: &str| way.clone()), ..Options::default() };
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            let client = Client::connect_with([address(&cluster, "a0")], options).await?;
            ensure!(matches!(client.put("trip", "booked").await, Err(Error::Unknown { .. })));
            Ok(())
        })?;
        Router::new(&cluster).call(&["ED.SET", "trip", "paid", "DURABLE"])?;
        assert_eq!(trip_after(&cluster, held.recv()?)?, bulk("paid"));
    }
    Ok(())
}

#[test]
fn a_put_whose_runtime_has_shut_down_does_not_land_after_a_later_one() -> Result<()> {
    let (cluster, runtime) = (start(single())?, tokio::runtime::Runtime::new()?);
    let (way, held) = delaying(address(&cluster, "a0"), b"booked")?;
    let options = Options { timeout: PATIENCE, dial: Arc::new(move |_: &str| way.clone()), ..Options::default() };
    let client = runtime.block_on(Client::connect_with([address(&cluster, "a0")], options))?;
    runtime.block_on(client.put("trip", "new"))?;
    let (put, packet) = (client.put("trip", "booked"), held.recv()?);
    drop(runtime);
    ensure!(matches!(tokio::runtime::Runtime::new()?.block_on(put), Err(Error::Unknown { .. })));
    Router::new(&cluster).call(&["SET", "trip", "paid"])?;
    assert_eq!(trip_after(&cluster, packet)?, bulk("paid"));
    Ok(())
}

#[test]
#[ignore = "cargo xtask compat"]
fn a_delayed_put_of_the_python_clients_does_not_land_after_another_clients() -> Result<()> {
    for (client, ending) in ["blocking", "asyncio"].into_iter().flat_map(|client| ENDINGS.map(|it| (client, it))) {
        let cluster = start(single())?;
        let (way, held) = delaying_with(address(&cluster, "a0"), b"booked", ending)?;
        let mut script =
            Process(python(&["tests/delayed_put.py", client, &way, "alone"]).stdout(Stdio::piped()).spawn()?);
        // The script's exit could take longer than the deadline.
        script.0.stdout.take().context("it was asked for")?.read_exact(&mut [0])?;
        Router::new(&cluster).call(&["ED.SET", "trip", "paid", "DURABLE"])?;
        assert_eq!(trip_after(&cluster, held.recv()?)?, bulk("paid"));
    }
    Ok(())
}

#[test]
fn a_node_refuses_only_the_writes_that_come_after_their_deadline() -> Result<()> {
    let cluster = start(single())?;
    let mut client = cluster.node("a0").connect()?;
    let now: u64 = client.call(&["ED.DEADLINE"])?.as_int().context("it is a time")?;
    client.call(&["ED.DEADLINE", &(now + 600_000).to_string()])?;
    assert_eq!(client.call(&["SET", "trip", "booked"])?, ok());
    client.call(&["ED.DEADLINE", &now.to_string()])?;
    for request in [&["MULTI"][..], &["DEL", "trip"]] {
        client.call(request)?;
    }
    for write in [&["EXEC"][..], &["SET", "trip", "late"]] {
        assert!(matches!(client.call(write)?, Reply::Error(ErrorReply::TryAgain(why)) if why.contains("deadline")));
    }
    assert_eq!(client.call(&["GET", "trip"])?, bulk("booked"));
    assert!(matches!(client.call(&["ED.DEADLINE", "-1"])?, Reply::Error(ErrorReply::Err(_))));
    Ok(())
}

/// The pause is longer than a write is given at first.
#[tokio::test]
async fn a_put_that_comes_late_is_sent_again_and_applied_once() -> Result<()> {
    let cluster = start(single())?;
    let options = Options { timeout: PATIENCE, reply_timeout: PATIENCE, ..Options::default() };
    let client = Client::connect_with([address(&cluster, "a0")], options).await?;
    client.command("INCR", "trips", &[]).await?;
    cluster.node("a0").pause();
    let calls: Vec<_> = (0..100).map(|_| client.command("INCR", "trips", &[])).collect();
    tokio::time::sleep(Duration::from_secs(1)).await;
    cluster.node("a0").resume();
    for (count, call) in (2..).zip(calls) {
        assert_eq!(call.await?.value, Reply::Int(count));
    }
    Ok(())
}

/// The client never reaches `a0` again, so it cannot revoke its ticket.
#[test]
fn a_delayed_put_does_not_land_after_one_that_another_leader_took_meanwhile() -> Result<()> {
    let cluster = start(edkv_lab::Options { shards: 1, ..led_by_a0() })?;
    let (a0, is_cut_off) = (address(&cluster, "a0"), Arc::new(AtomicBool::new(false)));
    let ((way, held), is_closed) = (delaying(a0.clone(), b"booked")?, is_cut_off.clone());
    let dial = move |node: &str| match (node == a0, is_closed.load(Relaxed)) {
        (false, _) => node.to_owned(),
        (true, false) => way.clone(),
        (true, true) => "127.0.0.1:1".to_owned(),
    };
    let options = Options { timeout: PATIENCE, dial: Arc::new(dial), ..Options::default() };
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let client = Client::connect_with([address(&cluster, "b0")], options).await?;
        ensure!(matches!(client.put("trip", "booked").await, Err(Error::Unknown { .. })));
        is_cut_off.store(true, Relaxed);
        cluster.change_network(|network| network.isolate(&["a0"]));
        // On a busy machine, the new leader's answer can be too late.
        while let Err(error) = client.put_with("trip", "paid", Put { ttl: None, durable: true }).await {
            ensure!(matches!(error, Error::Unknown { .. }), error);
        }
        Ok(())
    })?;
    cluster.heal();
    wait_until("a0 to lead again", || Ok(!cluster.node("a0").serving()?.is_empty()))?;
    assert_eq!(trip_after(&cluster, held.recv()?)?, bulk("paid"));
    Ok(())
}

#[test]
#[ignore = "cargo xtask compat"]
fn a_delayed_put_of_the_python_clients_does_not_land_after_a_later_one() -> Result<()> {
    for client in ["blocking", "asyncio"] {
        let cluster = start(single())?;
        let (way, held) = delaying(address(&cluster, "a0"), b"booked")?;
        let output = python(&["tests/delayed_put.py", client, &way]).output()?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        assert_eq!(trip_after(&cluster, held.recv()?)?, bulk("paid"));
    }
    Ok(())
}

#[test]
fn only_its_own_ticket_closes_a_connection() -> Result<()> {
    let cluster = start(single())?;
    let (mut holder, mut other) = (cluster.node("a0").connect()?, cluster.node("a0").connect()?);
    let reply = holder.call(&["ED.TICKET"])?;
    let ticket = reply.as_array().and_then(|pair| pair.get(1)?.as_str()).context("it is a pair")?;
    let (id, _) = ticket.split_once('-').context("it begins with the connection's id")?;
    assert_eq!(other.call(&["ED.REVOKE", &format!("{id}-0")])?, ok());
    assert_eq!(holder.call(&["SET", "trip", "booked"])?, ok());
    assert_eq!(other.call(&["ED.REVOKE", ticket])?, ok());
    drop(holder.call(&["SET", "trip", "late"]));
    assert_eq!(other.call(&["GET", "trip"])?, bulk("booked"));
    Ok(())
}
