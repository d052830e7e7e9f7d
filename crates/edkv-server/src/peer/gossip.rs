//! Sends each of this node's neighbours the [changes](edkv_core::rebalance::GossipUpdate) to the leaders and the
//! placement. With no changes, a neighbour only hears [which shards serve](Availability), twice a second.
//!
//! All of a node's neighbours may be down. So while the next node in the placement's order is unreachable, the first
//! reachable node after that one gets the updates as a *substitute*. The live nodes then always form a ring.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use ed_raft::NodeId;
use edkv_cluster::Placement;
use edkv_core::Frame;
use edkv_core::rebalance::{Availability, GossipCursor, neighbours};
use edkv_secure::Stream;
use tokio::io::AsyncReadExt;
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::handshake::dial;
use super::preamble::send;
use crate::clock;
use crate::state::LocalHost;

/// The pause after each update, so that a failover's many changes go into one. This bounds the traffic when a zone
/// fails and every node gossips at once.
const DEBOUNCE: Duration = Duration::from_millis(50);
/// How long a former neighbour still gets updates. It may have been removed from the cluster, and should learn that.
const GRACE_PERIOD: Duration = Duration::from_secs(1);
/// How long a node may take to answer before the next node is tried as a substitute.
const DIAL_TIMEOUT: Duration = Duration::from_secs(1);
/// How long one substitute is used before the search restarts, because an earlier node may be back.
const SUBSTITUTE_FOR: Duration = Duration::from_secs(10);

/// Keeps one task running for each neighbour, as the placement changes.
pub(crate) async fn gossip(host: LocalHost) {
    let (mut placements, mut tasks, mut running) = (host.cluster.placements(), JoinSet::new(), BTreeSet::new());
    loop {
        for neighbour in neighbours(&placements.borrow_and_update(), host.cluster.id()) {
            if running.insert(neighbour) {
                tasks.spawn(gossip_to(host, neighbour));
            }
        }
        tokio::select! {
            _ = placements.changed() => {}
            Some(Ok(former)) = tasks.join_next() => drop(running.remove(&former)),
        }
    }
}

/// Gossips to `neighbour`, reconnecting as needed. Returns its id once it is no longer a neighbour.
async fn gossip_to(host: LocalHost, neighbour: NodeId) -> NodeId {
    let sending = async {
        loop {
            if let Err(error) = connect_and_send(host, neighbour).await {
                tracing::debug!("lost the connection to neighbour {neighbour}: {error}");
            }
        }
    };
    let no_longer_neighbour = async {
        let has_left = |placement: &Arc<Placement>| !neighbours(placement, host.cluster.id()).contains(&neighbour);
        drop(host.cluster.placements().wait_for(has_left).await);
        tokio::time::sleep(GRACE_PERIOD).await;
    };
    tokio::select! { () = sending => neighbour, () = no_longer_neighbour => neighbour }
}

async fn connect_and_send(host: LocalHost, neighbour: NodeId) -> io::Result<()> {
    let connected = tokio::select! {
        connected = dial(host.cluster, neighbour, 0, || ()) => connected,
        never = gossip_to_substitute(host, neighbour) => match never {},
    };
    send_updates(host, connected).await
}

/// Gossips to a substitute, if `absent` is the next node in the placement's order. Runs until cancelled.
async fn gossip_to_substitute(host: LocalHost, absent: NodeId) -> Infallible {
    loop {
        tokio::time::sleep(DIAL_TIMEOUT).await;
        let mut ring: Vec<NodeId> = host.cluster.placement().nodes.iter().map(|other| NodeId(other.number)).collect();
        ring.retain(|&other| other != host.cluster.id());
        ring.sort_by_key(|&other| other < host.cluster.id());
        for &substitute in ring.strip_prefix(&[absent]).unwrap_or_default() {
            if let Ok(connected) = timeout(DIAL_TIMEOUT, dial(host.cluster, substitute, 0, || ())).await {
                drop(timeout(SUBSTITUTE_FOR, send_updates(host, connected)).await);
                break;
            }
        }
    }
}

async fn send_updates(host: LocalHost, (mut stream, their_version): (Stream, u64)) -> io::Result<()> {
    let (mut table, mut placements) = (host.cluster.leader_changes.subscribe(), host.cluster.placements());
    let mut gossip_cursor = GossipCursor::new(their_version);
    loop {
        table.mark_unchanged();
        placements.mark_unchanged();
        let mut packet = Vec::new();
        Frame::Served(host.cluster.availability.ages(clock::now().time)).encode(&mut packet);
        Frame::Gossip(gossip_cursor.next(&host)).encode(&mut packet);
        let placement = host.cluster.placement();
        if placement.generation() > 0 {
            Frame::ClusterVersion(placement.cluster_version).encode(&mut packet);
        }
        send(&mut stream, &packet).await?;
        tokio::time::sleep(DEBOUNCE).await;
        tokio::select! {
            changed = table.changed() => changed.map_err(io::Error::other)?,
            changed = placements.changed() => changed.map_err(io::Error::other)?,
            () = tokio::time::sleep(Availability::GOSSIP_EVERY - DEBOUNCE) => {}
            ended = stream.read_u8() => return ended.map(drop),
        }
    }
}
