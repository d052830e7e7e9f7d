//! A write that its client has given up must not land after that client's next one.

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, mpsc};
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use edkv_client::{Client, Error, Options, Put};
use edkv_cluster::Window;
use edkv_lab::{Flushes, PATIENCE};
use edkv_wire::resp::Reply;

use crate::support::{address, bulk, single, start, wait_until};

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

#[test]
#[should_panic(expected = "known issue: the delayed put overwrites the later one")]
fn a_put_that_the_network_has_delayed_does_not_land_after_a_later_one() {
    let last_value = || -> Result<Reply> {
        let cluster = start(single())?;
        let (way, held) = delaying(address(&cluster, "a0"), b"booked")?;
        let options = Options { timeout: PATIENCE, dial: Arc::new(move |_: &str| way.clone()), ..Options::default() };
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            let client = Client::connect_with([address(&cluster, "a0")], options).await?;
            ensure!(matches!(client.put("trip", "booked").await, Err(Error::Unknown { .. })));
            client.put_with("trip", "paid", Put { ttl: None, durable: true }).await?;
            Ok(())
        })?;
        let ((packet, mut connection), mut reader) = (held.recv()?, cluster.node("a0").connect()?);
        connection.write_all(&[&packet[..], b"SET arrived 1\r\n"].concat())?;
        wait_until("the packet to arrive", || Ok(reader.call(&["EXISTS", "arrived"])? == Reply::Int(1)))?;
        reader.call(&["GET", "trip"])
    };
    assert_eq!(last_value().unwrap(), bulk("paid"), "known issue: the delayed put overwrites the later one");
}
