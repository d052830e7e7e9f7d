//! How a connection between nodes begins. It is text, so that a proxy or a person can read it.
//!
//! ```text
//! dialler:  edkv-peer <version> <cluster> <from> <to>
//!           <fingerprint in hex> <lane> <the dialler's number>
//! listener: welcome <version of its placement>            or            refused: <why>
//! ```
//!
//! A node that is starting may instead ask for the [charter](crate::charter). It writes `*` for what it does not know.
//!
//! ```text
//! dialler:  edkv-peer <version> <cluster> <from> *
//!           <the least version of the placement that is of use>
//! listener: welcome <the charter, or null>                or            refused: <why>
//! ```

use std::io;
use std::time::Duration;

use ed_raft::NodeId;
use edkv_cluster::Placement;
use rustix::net::sockopt;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use super::frame::VERSION;
use crate::charter::Charter;
use crate::node::Node;

const ANY: &str = "*";
/// The refusal at which a node stops for good.
const REMOVED: &str = "the caller has been removed from the cluster";
const MAX_CHARTER_BYTES: u64 = 64 << 20;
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

/// Dials until `to` welcomes this node. `failed` is called after each attempt that it does not. Returns the
/// connection, and the version of the placement that `to` has.
pub(super) async fn dial(node: &Node, to: NodeId, lane: usize, mut failed: impl FnMut()) -> (TcpStream, u64) {
    let (mut pause, mut complaint) = (REDIAL.0, String::new());
    loop {
        match timeout(HANDSHAKE_TIMEOUT, call(node, to, lane)).await.unwrap_or_else(|late| Err(late.into())) {
            Ok(welcomed) => return welcomed,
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

async fn call(node: &Node, to: NodeId, lane: usize) -> io::Result<(TcpStream, u64)> {
    let placement = node.placement();
    let peer = placement.node(to.0).ok_or(io::ErrorKind::NotFound)?;
    let details = format!("{:x} {lane} {}", fingerprint(node), node.me.number);
    let mut stream = greet(&peer.peer, [&node.cluster.name, &node.me.id, &peer.id], &details).await?;
    let answer = read_line(&mut stream).await?;
    if answer.strip_prefix("refused: ") == Some(REMOVED) {
        node.removed.notify_one();
    }
    match answer.strip_prefix("welcome ").map(str::parse) {
        Some(Ok(version)) => Ok((stream, version)),
        _ => refuse(format!("the peer address of {} ({}) answered {answer:?}", peer.id, peer.peer)),
    }
}

/// Asks the node at `address` for its charter, if its placement is of version `least` or later.
pub(crate) async fn inquire(address: &str, cluster: Option<&str>, me: &str, least: u64) -> io::Result<Option<Charter>> {
    let ask = async {
        let stream = greet(address, [cluster.unwrap_or(ANY), me, ANY], &least.to_string()).await?;
        let mut answer = String::new();
        BufReader::new(stream.take(MAX_CHARTER_BYTES)).read_line(&mut answer).await?;
        match answer.strip_prefix("welcome ") {
            Some(charter) => Ok(serde_json::from_str(charter)?),
            None => refuse(format!("it answered {:?}", answer.trim_end())),
        }
    };
    timeout(HANDSHAKE_TIMEOUT, ask).await?
}

async fn greet(address: &str, [cluster, from, to]: [&str; 3], details: &str) -> io::Result<TcpStream> {
    let mut stream = TcpStream::connect(address).await?;
    tune(&stream)?;
    stream.write_all(format!("edkv-peer {VERSION} {cluster} {from} {to}\n{details}\n").as_bytes()).await?;
    Ok(stream)
}

/// Finds out who is calling, and welcomes them or tells them why not. There is no caller left after an inquiry.
pub(crate) async fn answer(node: &Node, stream: &mut TcpStream) -> io::Result<Option<Caller>> {
    tune(stream)?;
    let verdict = timeout(HANDSHAKE_TIMEOUT, identify(node, stream)).await?;
    let reply = match &verdict {
        Ok((_, news)) => format!("welcome {news}\n"),
        Err(why) => format!("refused: {why}\n"),
    };
    stream.write_all(reply.as_bytes()).await?;
    verdict.map(|(caller, _)| caller)
}

/// The caller, and what to welcome it with.
async fn identify(node: &Node, stream: &mut TcpStream) -> io::Result<(Option<Caller>, String)> {
    let greeting = read_line(stream).await?;
    let ["edkv-peer", version, cluster, from, to] = greeting.split(' ').collect::<Vec<_>>()[..] else {
        return refuse("this is the port for edkv's own nodes; clients use the `client` address".to_owned());
    };
    if version != VERSION.to_string() {
        return refuse(format!("the caller speaks version {version:?} of the peer protocol, and this node {VERSION}"));
    }
    if cluster != node.cluster.name && [cluster, to] != [ANY, ANY] {
        return refuse(format!("the caller is of cluster {cluster:?}, and this node of {:?}", node.cluster.name));
    }
    if to != node.me.id && to != ANY {
        return refuse(format!("the caller wants node {to:?}, and this is {:?}", node.me.id));
    }
    let (details, placement) = (read_line(stream).await?, node.placement());
    if to == ANY {
        let is_of_use = details.parse().is_ok_and(|least| placement.version >= least);
        let charter = is_of_use.then(|| Charter::new(&node.cluster, &placement));
        return Ok((None, serde_json::to_string(&charter)?));
    }
    Ok((Some(recognize(node, &placement, from, &details)?), placement.version.to_string()))
}

fn recognize(node: &Node, placement: &Placement, from: &str, details: &str) -> io::Result<Caller> {
    let details = details.strip_prefix(&format!("{:x} ", fingerprint(node))).and_then(|rest| rest.split_once(' '));
    let Some((Ok(lane), Ok(number))) = details.map(|(lane, number)| (lane.parse(), number.parse())) else {
        let to = &node.me.id;
        return refuse(format!(
            "the cluster files of {from} and {to} differ in their shards, replicas, nodes or lease"
        ));
    };
    // A node that is newer than this one's placement may be the very one to bring the news.
    let is_known = placement.node(number).is_some_and(|known| known.id == from);
    match is_known || number >= placement.next_number() {
        _ if placement.has_removed(from) => refuse(REMOVED.to_owned()),
        true => Ok(Caller { node: NodeId(number), lane }),
        false => refuse(format!("the caller is {from:?}, and this cluster has no such node")),
    }
}

fn refuse<T>(why: String) -> io::Result<T> {
    Err(io::Error::new(io::ErrorKind::PermissionDenied, why))
}

/// Nodes that disagreed about any of this could found one shard twice, or serve it twice at once.
fn fingerprint(node: &Node) -> u64 {
    node.cluster.fingerprint() ^ u64::from(node.placement().identity)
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
