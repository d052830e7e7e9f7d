//! Links between nodes that change the bytes which they carry.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::{fs, thread};

use anyhow::Result;
use edkv_cluster::NodeEntry;
use edkv_core::Frame;
use edkv_lab::Cluster;
use edkv_wire::Versions;

use crate::placement::settings::{at_addresses_of, restart_with};
use crate::support::{Records, Router, holds_within, small, start, wait_until};

/// Starts `c0` so that it reaches the others only through proxies, which change the digit after each `field` in what it
/// is sent. Returns a count of the changes.
fn start_behind_damage(cluster: &Cluster, field: &'static str) -> Result<Arc<AtomicUsize>> {
    cluster.change_network(|network| network.isolate(&["c0"]));
    let c0 = cluster.node("c0");
    let (changes, mut entries) = (Arc::<AtomicUsize>::default(), vec![at_addresses_of(c0, c0)]);
    for node in &cluster.nodes()[..2] {
        let (proxy, target, changes) =
            (TcpListener::bind("127.0.0.1:0")?, node.addresses().listen_peer, changes.clone());
        entries.push(NodeEntry { peer: proxy.local_addr()?.to_string(), ..node.entry() });
        thread::spawn(move || -> io::Result<()> {
            loop {
                let (mut near, mut far, changes) = (proxy.accept()?.0, TcpStream::connect(target)?, changes.clone());
                let (mut from, mut to) = (near.try_clone()?, far.try_clone()?);
                thread::spawn(move || (io::copy(&mut from, &mut to), to.shutdown(Shutdown::Both)));
                thread::spawn(move || {
                    let mut bytes = vec![0; 1 << 16];
                    while let Ok(count @ 1..) = far.read(&mut bytes) {
                        changes.fetch_add(change_number(&mut bytes[..count], field).is_some().into(), Relaxed);
                        near.write_all(&bytes[..count])?;
                    }
                    near.shutdown(Shutdown::Both)
                });
            }
        });
    }
    restart_with(cluster, c0, &entries).map(|()| changes)
}

/// Flips a bit in the last digit of the number after `field`.
fn change_number(bytes: &mut [u8], field: &str) -> Option<()> {
    let start = bytes.windows(field.len()).position(|it| it == field.as_bytes())? + field.len();
    bytes[start..].iter_mut().take_while(|it| it.is_ascii_digit()).last().map(|digit| *digit ^= 1)
}

#[test]
fn a_damaged_testimony_accuses_nobody() -> Result<()> {
    let cluster = start(small())?;
    Router::new(&cluster).save(&Records::small(0..100))?;
    let c0 = cluster.node("c0");
    let sightings = || fs::read_to_string(cluster.node("a0").data_dir().join("sightings"));
    wait_until("a sighting of c0", || Ok(sightings()?.contains("\"2\":[")))?;
    c0.stop()?;
    let (changes, is_accused) =
        (start_behind_damage(&cluster, "\"run\":")?, || c0.log().contains("has heard of writes"));
    wait_until("many damaged handshakes", || Ok(changes.load(Relaxed) > 100 || is_accused()))?;
    assert!(!is_accused());
    Ok(())
}

#[test]
fn an_empty_node_takes_no_damaged_placement() -> Result<()> {
    let cluster = start(small())?;
    let c0 = cluster.node("c0");
    c0.stop().and_then(|()| c0.wipe_disk())?;
    let (changes, has_joined) =
        (start_behind_damage(&cluster, "\"entries\":")?, || c0.data_dir().join("identity").exists());
    wait_until("several damaged placements", || Ok(changes.load(Relaxed) > 8 || has_joined()))?;
    assert!(!has_joined());
    Ok(())
}

#[test]
fn a_frame_with_a_damaged_length_ends_its_connection() -> Result<()> {
    let cluster = start(small())?;
    let (mut stream, mut ping) = (TcpStream::connect(cluster.node("a0").addresses().listen_peer)?, Vec::new());
    write!(
        stream,
        "edkv-peer {} lab b0 a0\n{} 0 1 r3\n",
        Versions::of_build(),
        cluster.current_placement()?.cluster_id
    )?;
    Frame::Ping.encode(&mut ping);
    let mut damaged = ping.clone();
    damaged[2] ^= 0x10;
    stream.write_all(&damaged)?;
    assert!(holds_within(60, || Ok(stream.write_all(&ping).is_err())), "every later frame is swallowed");
    Ok(())
}

/// A build from before 0.1.0 answers in this way.
#[test]
fn a_welcome_without_a_checksum_gets_no_frame() -> Result<()> {
    let cluster = start(small())?;
    let b0 = cluster.node("b0");
    b0.kill();
    let listener = edkv_lab::wait_for("the port to be free", || Ok(TcpListener::bind(b0.addresses().listen_peer)?))?;
    let mut call = edkv_lab::wait_for("a member to call", || {
        let (mut call, mut opening) = (io::BufReader::new(listener.accept()?.0), String::new());
        (0..2).try_for_each(|_| io::BufRead::read_line(&mut call, &mut opening).map(drop))?;
        anyhow::ensure!(opening.contains(" b0\n"), "it is a query");
        Ok(call)
    })?;
    call.get_mut().write_all(b"welcome 0 []\n")?;
    assert_eq!(call.read(&mut [0])?, 0);
    Ok(())
}
