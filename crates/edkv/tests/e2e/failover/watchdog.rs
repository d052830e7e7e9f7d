//! The watchdog sends a node's death notice only after the node has died, and is never left running. It frees the
//! clients of a frozen node.

use std::io::{ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Error, Result};
use edkv_cluster::Timing;
use edkv_lab::{Node, Options, PATIENCE};
use serde_json::json;

use crate::support::{EDKV, Process, Records, Router, address, small, start, wait_until};

/// Long enough to tell a failover that waited for the lease from one that did not, however busy the machine is.
const LEASE: Duration = Duration::from_secs(8);

fn watchdog_of(node: &Node) -> Result<u32> {
    let log = node.log();
    let (_, rest) = log.rsplit_once("started a watchdog pid=").context("it has started no watchdog")?;
    Ok(rest.lines().next().unwrap_or_default().parse()?)
}

/// A zombie has no command line.
fn is_running(pid: u32) -> bool {
    std::fs::read(format!("/proc/{pid}/cmdline")).is_ok_and(|line| !line.is_empty())
}

fn has_used_a_death_notice(node: &Node) -> Result<bool> {
    Ok(node.status()?.replicas.iter().any(|replica| replica.death_notices_used > 0))
}

#[test]
fn nobody_waits_for_the_lease_of_a_leader_that_was_killed() -> Result<()> {
    let timing = Timing { lease: LEASE, ..small().timing };
    let cluster = start(Options { timing, secure: true, ..small() })?;
    let (mut router, records, leader) = (Router::new(&cluster), Records::small(0..50), cluster.home_node(0));
    router.save(&records)?;

    let (watchdog, killed_at) = (watchdog_of(leader)?, Instant::now());
    leader.kill_sparing_watchdog();
    let successor = cluster.wait_for_leader(0)?;
    assert!(killed_at.elapsed() < LEASE * 9 / 10, "it took {:?}", killed_at.elapsed());
    assert!(has_used_a_death_notice(successor)?);
    router.check(&records)?;
    wait_until("the watchdog to end", || Ok(!is_running(watchdog)))
}

/// This is the crash that the lab's `kill` simulates, and so the one that most tests use.
#[test]
fn a_leader_that_dies_with_its_watchdog_is_waited_for() -> Result<()> {
    let timing = Timing { lease: LEASE / 2, ..small().timing };
    let cluster = start(Options { timing, ..small() })?;
    let killed_at = Instant::now();
    cluster.home_node(0).kill();
    let successor = cluster.wait_for_leader(0)?;
    assert!(killed_at.elapsed() > timing.lease / 2, "it took only {:?}", killed_at.elapsed());
    assert!(!has_used_a_death_notice(successor)?);
    Ok(())
}

#[test]
fn a_node_that_stops_in_good_order_takes_its_watchdog_with_it() -> Result<()> {
    let cluster = start(small())?;
    let watchdog = watchdog_of(cluster.node("a0"))?;
    assert!(is_running(watchdog));
    cluster.node("a0").stop()?;
    assert!(!is_running(watchdog));
    Ok(())
}

#[test]
fn a_holder_shares_the_nodes_memory_and_ends_with_the_node() -> Result<()> {
    let cluster = start(small())?;
    let proc = |path: String| std::fs::read_to_string(format!("/proc/{path}"));
    let peak = |pid| {
        Ok::<_, Error>(proc(format!("{pid}/status"))?.lines().find(|it| it.starts_with("VmPeak")).map(String::from))
    };
    for (node, is_killed) in [(cluster.node("a0"), false), (cluster.node("b0"), true)] {
        let pid = node.pid().context("it is not running")?;
        let children = proc(format!("{pid}/task/{pid}/children"))?;
        let is_holder = |child: &&str| proc(format!("{child}/comm")).is_ok_and(|name| name == "edkv-holder\n");
        let holder = children.split_whitespace().find(is_holder).context("it has no holder")?.parse()?;
        // The node has started its threads since the holder began, so a separate copy of the memory would be far
        // smaller.
        wait_until("both to have the same memory", || Ok(peak(holder)? == peak(pid)?))?;
        if is_killed {
            node.kill_sparing_watchdog()
        } else {
            node.stop()?
        }
        wait_until("the holder to end", || Ok(!is_running(holder)))?;
    }
    Ok(())
}

#[test]
fn the_end_of_its_pipe_is_not_taken_for_a_death() -> Result<()> {
    let peer = TcpListener::bind("127.0.0.1:0")?;
    let peer_notice = json!({"to": "b0", "address": peer.local_addr()?, "frames": []});
    let lease = Duration::from_millis(500);
    let notice = json!({"cluster": "lab", "from": "a0", "details": "", "lease": lease, "peers": [peer_notice]});

    let mut command = Command::new(EDKV);
    let mut watchdog = Process(command.args(["watchdog", "a0"]).stdin(Stdio::piped()).stderr(Stdio::null()).spawn()?);
    writeln!(watchdog.0.stdin.take().context("it was asked for")?, "{notice}")?;
    // Had the watchdog not been able to read a death notice, it would have exited successfully.
    assert!(!watchdog.wait_for_exit()?.success());

    peer.set_nonblocking(true)?;
    assert_eq!(peer.accept().map(drop).map_err(|error| error.kind()), Err(ErrorKind::WouldBlock));
    Ok(())
}

#[test]
fn a_freeze_is_judged_by_the_lease_that_was_set_last() -> Result<()> {
    let timing = Timing { lease: Duration::from_millis(500), ..small().timing };
    let cluster = start(Options { shards: 1, timing, ..small() })?;
    let node = cluster.home_node(0);
    crate::backups::backup_and_inspect::edkv(&cluster, &["config", "set", "timing.lease", "10s"], "", 0)?;
    wait_until("the new lease", || Ok(node.placement()?.settings.timing.lease > timing.lease))?;
    // The thread that answers this is the one that informs the watchdog.
    node.http_get("/health")?;
    let mut client = node.connect()?;
    client.call(&["PING"])?;
    node.pause_sparing_watchdog();
    std::thread::sleep(8 * timing.lease);
    node.resume();
    client.call(&["PING"]).map(drop)
}

#[test]
fn a_frozen_nodes_clients_are_reset_and_their_requests_never_run() -> Result<()> {
    let cluster = start(Options { shards: 1, ..small() })?;
    let (node, records) = (cluster.home_node(0), Records::small(0..10));
    let connect = || TcpStream::connect(address(&cluster, node.id()));
    let call = |mut stream: &TcpStream, request: &str| {
        stream.set_read_timeout(Some(PATIENCE))?;
        stream.write_all(request.as_bytes())?;
        stream.read(&mut [0; 64])
    };
    let is_reset = |outcome: std::io::Result<usize>| {
        outcome.is_err_and(|error| {
            matches!(error.kind(), ErrorKind::ConnectionReset | ErrorKind::ConnectionRefused | ErrorKind::BrokenPipe)
        })
    };
    Router::new(&cluster).save(&records)?;
    let pid = node.pid();
    for _ in 0..2 {
        let old = connect()?;
        assert!(call(&old, "PING\r\n")? > 0);
        node.pause_sparing_watchdog();
        assert!(is_reset(call(&old, "SET trip booked\r\n")), "an old connection is left waiting");
        assert!(is_reset(connect().and_then(|new| call(&new, "SET trip booked\r\n"))), "a new one is left waiting");
        assert!(connect().is_err(), "the port is still open");
        node.resume();
        wait_until("the port to open", || Ok(connect().is_ok()))?;
        cluster.wait_ready()?;
    }
    assert_eq!(node.pid(), pid);
    for other in cluster.nodes() {
        assert!(!has_used_a_death_notice(other)?, "a freeze was taken for a death");
    }
    assert_eq!(Router::new(&cluster).call(&["GET", "trip"])?, Router::new(&cluster).call(&["GET", "missing"])?);
    Router::new(&cluster).check(&records)
}
