//! How a connection between nodes begins. It is text, and any TLS starts after the first line: see `opening`.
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
use edkv_secure::{PeerTls, Stream};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use super::opening::{ANY, Call, blame_tls, place_call, read_line, refusal, refuse, send, take_call};
use crate::charter::Charter;
use crate::node::Node;

/// The refusal at which a node stops for good.
const REMOVED: &str = "the caller has been removed from the cluster";
const MAX_CHARTER_BYTES: u64 = 64 << 20;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);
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
pub(super) async fn dial(node: &Node, to: NodeId, lane: usize, mut failed: impl FnMut()) -> (Stream, u64) {
    let (mut pause, mut complaint) = (REDIAL.0, String::new());
    loop {
        match timeout(HANDSHAKE_TIMEOUT, call(node, to, lane)).await.unwrap_or_else(|late| Err(late.into())) {
            Ok(welcomed) => return welcomed,
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied && error.to_string() != complaint => {
                complaint = error.to_string();
                let peer = node.placement().node(to.0).map(|peer| format!("{} ({})", peer.id, peer.peer));
                tracing::error!("cannot use the peer address of {}: {complaint}", peer.unwrap_or_default());
            }
            Err(error) => tracing::debug!("cannot reach node {to}: {error}"),
        }
        failed();
        sleep(pause).await;
        failed();
        pause = (pause * 2).min(REDIAL.1);
    }
}

/// Calls `to` at its address in the placement, and at the same time at any other that the cluster file gives it.
async fn call(node: &Node, to: NodeId, lane: usize) -> io::Result<(Stream, u64)> {
    let placement = node.placement();
    let peer = placement.node(to.0).ok_or(io::ErrorKind::NotFound)?;
    let by_placement = call_at(node, &peer.peer, &peer.id, lane);
    let Some(listed) = node.listed_peers.get(&peer.id).filter(|&listed| *listed != peer.peer) else {
        return by_placement.await;
    };
    // Either call ends the other by succeeding, so here a success is the error.
    let end_on_success = |outcome: io::Result<_>| outcome.map_or_else(Ok, Err);
    let by_file = async { end_on_success(call_at(node, listed, &peer.id, lane).await) };
    match tokio::try_join!(async { end_on_success(by_placement.await) }, by_file) {
        Ok((error, _)) => Err(error),
        Err(welcomed) => Ok(welcomed),
    }
}

async fn call_at(node: &Node, address: &str, to: &str, lane: usize) -> io::Result<(Stream, u64)> {
    let (tls, names) = (node.security.peer_tls.as_ref(), [&*node.cluster_name, &node.me.id, to]);
    let mut stream = place_call(address, tls, names, &details(node, lane)).await?;
    // If it does not like this node's certificate, this is where that shows.
    let answer = read_line(&mut stream).await.map_err(|error| blame_tls("the call", error))?;
    if answer.strip_prefix("refused: ") == Some(REMOVED) {
        node.removed.notify_one();
    }
    match answer.strip_prefix("welcome ").map(str::parse) {
        Some(Ok(version)) => Ok((stream, version)),
        _ => Err(refusal(format!("it answered {answer:?}"))),
    }
}

/// What a node says of itself when `lane` calls a peer.
pub(super) fn details(node: &Node, lane: usize) -> String {
    format!("{:x} {lane} {}", fingerprint(node), node.me.number)
}

/// Asks the node at `address` for its charter, if its placement is of version `least` or later.
pub(crate) async fn inquire(
    address: &str,
    tls: Option<&PeerTls>,
    cluster: Option<&str>,
    me: &str,
    least: u64,
) -> io::Result<Option<Charter>> {
    let ask = async {
        let stream = place_call(address, tls, [cluster.unwrap_or(ANY), me, ANY], &least.to_string()).await?;
        let mut answer = String::new();
        BufReader::new(stream.take(MAX_CHARTER_BYTES)).read_line(&mut answer).await?;
        match answer.strip_prefix("welcome ") {
            Some(charter) => Ok(serde_json::from_str(charter)?),
            None => Err(refusal(format!("it answered {:?}", answer.trim_end()))),
        }
    };
    timeout(HANDSHAKE_TIMEOUT, ask).await?
}

/// Finds out who is calling, and welcomes them or tells them why not. There is no caller left after an inquiry.
pub(crate) async fn answer(node: &Node, tcp: TcpStream) -> io::Result<Option<(Stream, Caller)>> {
    let Call { mut stream, from, is_to_any, details } = timeout(HANDSHAKE_TIMEOUT, take_call(node, tcp)).await??;
    let placement = node.placement();
    if is_to_any {
        let is_of_use = details.parse().is_ok_and(|least| placement.version >= least);
        let charter = is_of_use.then(|| Charter::new(&placement));
        send(&mut stream, format!("welcome {}\n", serde_json::to_string(&charter)?)).await?;
        return Ok(None);
    }
    match recognize(node, &placement, &from, &details) {
        Ok(caller) => {
            send(&mut stream, format!("welcome {}\n", placement.version)).await?;
            Ok(Some((stream, caller)))
        }
        Err(why) => refuse(&mut stream, why).await,
    }
}

fn recognize(node: &Node, placement: &Placement, from: &str, details: &str) -> Result<Caller, String> {
    let details = details.strip_prefix(&format!("{:x} ", fingerprint(node))).and_then(|rest| rest.split_once(' '));
    let Some((Ok(lane), Ok(number))) = details.map(|(lane, number)| (lane.parse(), number.parse())) else {
        let to = &node.me.id;
        return Err(format!("the cluster files of {from} and {to} differ in their shards, replicas or nodes"));
    };
    // A node that is newer than this one's placement may be the very one to bring the news.
    match placement.node_named(from).map_or(number >= placement.next_number(), |known| known.number == number) {
        _ if placement.has_removed(from) => Err(REMOVED.to_owned()),
        true => Ok(Caller { node: NodeId(number), lane }),
        false => Err(format!("the caller is {from:?}, number {number}, and this cluster has no such node")),
    }
}

/// Nodes that disagreed about any of this could found one shard twice, or serve it twice at once.
fn fingerprint(node: &Node) -> u64 {
    node.placement().identity.into()
}
