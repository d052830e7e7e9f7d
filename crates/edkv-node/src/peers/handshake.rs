//! How a connection between nodes begins. It is text, so that a proxy or a person can read it.
//!
//! ```text
//! dialler:  edkv-peer <version> <cluster> <from> <to>
//!           <fingerprint in hex> <lane>
//! listener: welcome            or            refused: <why>
//! ```

use std::io;
use std::time::Duration;

use ed_raft::NodeId;
use rustix::net::sockopt;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use super::frame::VERSION;
use crate::node::Node;

const MAX_LINE_BYTES: usize = 1024;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);
/// A connection whose data goes unacknowledged for this long is given up. TCP's own retries would back off so far that
/// it stayed silent long after the network had healed.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(2);
/// How long an idle connection may be dead before that is noticed.
const KEEPALIVE: Duration = Duration::from_secs(30);
/// The pause between attempts to dial starts at the first and doubles up to the second.
const REDIAL: (Duration, Duration) = (Duration::from_millis(10), Duration::from_millis(160));

/// The other end of a connection that was accepted.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Caller {
    pub(crate) node: NodeId,
    /// Which of its lanes is calling. Nodes that are alike pair their lanes, and then a letter needs no second thread.
    pub(crate) lane: usize,
}

/// Dials until `to` welcomes this node. `failed` is called after each attempt that it does not.
pub(super) async fn dial(node: &Node, to: NodeId, lane: usize, mut failed: impl FnMut()) -> TcpStream {
    let (mut pause, mut complaint) = (REDIAL.0, String::new());
    loop {
        match timeout(HANDSHAKE_TIMEOUT, call(node, to, lane)).await.unwrap_or_else(|late| Err(late.into())) {
            Ok(stream) => return stream,
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied && error.to_string() != complaint => {
                complaint = error.to_string();
                tracing::error!("{complaint}");
            }
            Err(error) => tracing::debug!("cannot reach node {to}: {error}"),
        }
        failed();
        sleep(pause).await;
        failed();
        pause = (pause * 2).min(REDIAL.1);
    }
}

async fn call(node: &Node, to: NodeId, lane: usize) -> io::Result<TcpStream> {
    let placement = node.placement();
    let peer = placement.node(to.0).ok_or(io::ErrorKind::NotFound)?;
    let mut stream = TcpStream::connect(&peer.peer).await?;
    tune(&stream)?;
    let (cluster, me, fingerprint) = (&node.cluster.name, &node.me.id, fingerprint(node));
    let greeting = format!("edkv-peer {VERSION} {cluster} {me} {}\n{fingerprint:x} {lane}\n", peer.id);
    stream.write_all(greeting.as_bytes()).await?;
    match read_line(&mut stream).await?.as_str() {
        "welcome" => Ok(stream),
        other => {
            let complaint = format!("the peer address of {} ({}) answered {other:?}", peer.id, peer.peer);
            Err(io::Error::new(io::ErrorKind::PermissionDenied, complaint))
        }
    }
}

/// Finds out who is calling, and welcomes them or tells them why not.
pub(crate) async fn answer(node: &Node, stream: &mut TcpStream) -> io::Result<Caller> {
    tune(stream)?;
    let verdict = timeout(HANDSHAKE_TIMEOUT, identify(node, stream)).await?;
    let reply = verdict.as_ref().map_or_else(|why| format!("refused: {why}\n"), |_| "welcome\n".to_owned());
    stream.write_all(reply.as_bytes()).await?;
    verdict
}

async fn identify(node: &Node, stream: &mut TcpStream) -> io::Result<Caller> {
    let refuse = |why: String| Err(io::Error::new(io::ErrorKind::PermissionDenied, why));
    let greeting = read_line(stream).await?;
    let ["edkv-peer", version, cluster, from, to] = greeting.split(' ').collect::<Vec<_>>()[..] else {
        return refuse("this is the port for edkv's own nodes; clients use the `client` address".to_owned());
    };
    if version != VERSION.to_string() {
        return refuse(format!("the caller speaks version {version:?} of the peer protocol, and this node {VERSION}"));
    }
    if cluster != node.cluster.name {
        return refuse(format!("the caller is of cluster {cluster:?}, and this node of {:?}", node.cluster.name));
    }
    if to != node.me.id {
        return refuse(format!("the caller wants node {to:?}, and this is {:?}", node.me.id));
    }
    let Some(number) = node.placement().node_named(from).map(|caller| caller.number) else {
        return refuse(format!("the caller is {from:?}, and this cluster has no such node"));
    };
    let details = read_line(stream).await?;
    match details.split_once(' ').map(|(theirs, lane)| (u64::from_str_radix(theirs, 16), lane.parse())) {
        Some((Ok(theirs), Ok(lane))) if theirs == fingerprint(node) => Ok(Caller { node: NodeId(number), lane }),
        _ => refuse(format!("the cluster files of {from} and {to} differ in their shards, replicas, nodes or lease")),
    }
}

/// Nodes that disagreed about any of this could found one shard twice, or serve it twice at once.
fn fingerprint(node: &Node) -> u64 {
    node.cluster.fingerprint() ^ u64::from(node.layout)
}

/// Reads a byte at a time, so as to take nothing that follows the line.
async fn read_line(stream: &mut TcpStream) -> io::Result<String> {
    let mut line = Vec::new();
    while line.len() < MAX_LINE_BYTES {
        match stream.read_u8().await? {
            b'\n' => break,
            byte => line.push(byte),
        }
    }
    Ok(String::from_utf8_lossy(&line).into_owned())
}

fn tune(stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    sockopt::set_tcp_user_timeout(stream, SILENCE_TIMEOUT.as_millis() as u32)?;
    sockopt::set_socket_keepalive(stream, true)?;
    Ok(sockopt::set_tcp_keepidle(stream, KEEPALIVE)?)
}
