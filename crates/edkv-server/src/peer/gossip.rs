//! Carrying [updates](edkv_core::rebalance::GossipUpdate) to a node's neighbours. When nothing changes, they are told only
//! [which shards serve](Availability), twice a second.
//!
//! All of a node's neighbours may be down, and so may all who tell it. So while the next node in line is out of reach,
//! the first one after it that answers is told in its place. Whichever nodes are down, the rest then form a ring.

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

/// The pause after each frame, in which a failover's many changes gather into the next. The loss of a zone sets every
/// node talking at once, just when the network can least afford it, and this is what bounds that.
const DEBOUNCE: Duration = Duration::from_millis(50);
/// How long a node that is no longer a neighbour is still told. It may have been removed, and should hear of that.
const GRACE_PERIOD: Duration = Duration::from_secs(1);
/// How long a node in line may take to answer before it is passed over.
const DIAL_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a stand-in is told before the line is tried again. A node that stands before it may have come back.
const SUBSTITUTE_FOR: Duration = Duration::from_secs(10);

/// Keeps a task running for each neighbour, as nodes come and go.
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

/// Returns `neighbour` once it is no longer one.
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
    let welcomed = tokio::select! {
        welcomed = dial(host.cluster, neighbour, 0, || ()) => welcomed,
        never = gossip_to_substitute(host, neighbour) => match never {},
    };
    send_updates(host, welcomed).await
}

/// Tells a stand-in, for as long as `absent` is the next node in line.
async fn gossip_to_substitute(host: LocalHost, absent: NodeId) -> Infallible {
    loop {
        tokio::time::sleep(DIAL_TIMEOUT).await;
        let mut line: Vec<NodeId> = host.cluster.placement().nodes.iter().map(|other| NodeId(other.number)).collect();
        line.retain(|&other| other != host.cluster.id());
        line.sort_by_key(|&other| other < host.cluster.id());
        for &substitute in line.strip_prefix(&[absent]).unwrap_or_default() {
            if let Ok(welcomed) = timeout(DIAL_TIMEOUT, dial(host.cluster, substitute, 0, || ())).await {
                drop(timeout(SUBSTITUTE_FOR, send_updates(host, welcomed)).await);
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
