//! Clients get only the descriptors that the node does not need itself.

use std::net::TcpStream;
use std::process::Command;

use anyhow::{Context, Result};
use edkv_lab::{Cluster, Node, Options, Threads};
use edkv_wire::resp::Reply;
use rustix::process::{Pid, Resource, Rlimit, prlimit};

use crate::support::{Records, Router, complaint, single, small, start, wait_until};

fn with_many_threads() -> Result<Cluster> {
    Cluster::prepare(Options { threads: Threads::Each(32), ..single() })
}

fn limited_to(descriptors: usize, node: &Node) -> Result<Command> {
    let (mut limited, serve) = (Command::new("sh"), node.serve_command()?);
    limited.args(["-c", &format!(r#"ulimit -n {descriptors}; exec "$@""#), "sh"]);
    limited.arg(serve.get_program()).args(serve.get_args());
    Ok(limited)
}

fn in_use(node: &Node) -> Result<usize> {
    Ok(std::fs::read_dir(format!("/proc/{}/fd", node.pid().unwrap_or_default()))?.count())
}

#[test]
fn connections_leave_a_node_with_many_threads_descriptors_for_its_disk() -> Result<()> {
    const LIMIT: usize = 512;
    let cluster = with_many_threads()?;
    let (node, addresses) = (cluster.node("a0"), cluster.node("a0").addresses());
    node.start_stand_in(&mut limited_to(LIMIT, node)?)?;
    cluster.init(&[])?;
    let (mut router, mut clients) = (Router::new(&cluster), Vec::new());
    router.save(&Records::small(0..100))?;
    loop {
        let mut client = node.connect()?;
        if !matches!(client.call(&["PING"]), Ok(Reply::Simple(_))) {
            break;
        }
        clients.push(client);
    }
    let before = in_use(node)?;
    assert!(before + LIMIT / 4 < LIMIT, "{before} are in use, and a quarter is for unauthenticated connections");

    let open = |number: usize| TcpStream::connect([addresses.http, addresses.listen_peer][number % 2]);
    let _silent: Vec<_> = (0..LIMIT / 8).map(open).collect::<Result<_, _>>()?;
    // Connections are accepted in order, so this one follows those.
    wait_until("an answer", || Ok(node.http_get("/health")?.0 == 200))?;
    // This much needs a new segment.
    router.save(&Records::large(0))
}

/// The lower limit leaves as few descriptors as the links to dozens of peers would.
#[test]
fn connections_leave_a_node_that_is_nearly_out_of_descriptors_some_for_its_disk() -> Result<()> {
    let cluster = start(single())?;
    let (node, mut router) = (cluster.node("a0"), Router::new(&cluster));
    router.save(&Records::small(0..100))?;
    lower_limit(node, in_use(node)? as u64 + 60)?;

    let open = |number: usize| TcpStream::connect([node.addresses().http, node.addresses().listen_peer][number % 2]);
    let _silent: Vec<_> = (0..100).map(open).collect::<Result<_, _>>()?;
    wait_until("a connection to be turned away", || Ok(node.log().contains("cannot accept a connection")))?;
    router.save(&Records::large(0))
}

fn lower_limit(node: &Node, limit: u64) -> Result<Rlimit> {
    let pid = node.pid().and_then(|pid| Pid::from_raw(pid as i32)).context("it is running")?;
    Ok(prlimit(Some(pid), Resource::Nofile, Rlimit { current: Some(limit), maximum: Some(limit) })?)
}

/// Each client greets as fred does, and writes to the shards of both other nodes.
#[test]
fn forwarding_leaves_the_node_its_own_descriptors() -> Result<()> {
    let cluster = start(Options { shards: 3, threads: Threads::Each(2), ..small() })?;
    let node = cluster.node("a0");
    lower_limit(node, 512)?;
    let connect = |_| node.connect().and_then(|mut client| client.call(&["CLIENT", "ID"]).map(|_| client));
    let mut clients: Vec<_> = (0..170).map(connect).collect::<Result<_>>()?;
    clients.iter_mut().try_for_each(|client| client.send_raw(b"INFO server\r\nINCR a\r\nINCR c\r\n"))?;
    for client in &mut clients {
        (0..3).try_for_each(|_| client.receive().map(drop))?;
        let open = in_use(node)?;
        assert!(open < 512 - 40, "{open} descriptors are in use");
    }
    Ok(())
}

#[test]
fn a_node_without_descriptors_for_clients_does_not_start() -> Result<()> {
    let cluster = with_many_threads()?;
    let complaint = complaint(&mut limited_to(256, cluster.node("a0"))?)?;
    assert!(complaint.contains("256 open files is too low for 32 threads"), "{complaint}");
    Ok(())
}
