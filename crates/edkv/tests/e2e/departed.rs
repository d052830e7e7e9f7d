//! A write that its client has given up must not land after that client's next one.

use std::io::Write;
use std::net::TcpStream;
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result};
use edkv_wire::resp::Reply;

use crate::support::{address, single, start, wait_until};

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
