//! Updates the placement when a node starts with new addresses.
//!
//! While the placement lists other addresses for this node, the node announces its own to the meta group's replicas.
//! Meanwhile peers also dial the address in their cluster file, so the meta group can reach a majority even if every
//! address has changed at once.
//!
//! Two machines may run with one id. The one that the placement lists keeps the id for as long as it answers. Even then
//! the id goes only to the node's own disk on its own machine, or where an operator has sent it: by `edkv node add`, or in the
//! cluster file of the meta group's leader. So no empty machine takes a node's place, and no copy, however exact.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use ed_raft::NodeId;
use edkv_cluster::{AdminOp, Node, NodeEntry, Placement};
use edkv_core::Frame;
use edkv_core::rebalance;
use tokio::io::AsyncWriteExt;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::handshake::dial;
use super::lines::send;
use super::placement_query::{MemberQueries, PlacementQuery};
use crate::state::LocalHost;

/// How long one round of announcements lasts.
const ANNOUNCE_EVERY: Duration = Duration::from_millis(500);

pub(crate) async fn announce_addresses(host: LocalHost) {
    let (mut placements, own) = (host.cluster.placements(), host.cluster.me.entry());
    let is_wrong = |placement: &Placement| host.cluster.has_other_addresses_in(placement);
    while placements.wait_for(|placement| is_wrong(placement)).await.is_ok() {
        host.cluster.hear_witnesses().await;
        tracing::warn!(
            own.client,
            own.peer,
            "the placement has other addresses for this node, which announces its own; if this lasts, check that no other \
             machine runs with this node's id, and if this one replaces it, run `edkv node add` with these addresses"
        );
        let announcing = async {
            while is_wrong(&host.cluster.placement()) {
                let mut announcements = JoinSet::new();
                for holder in host.cluster.placement().meta_group.holders() {
                    announcements.spawn(timeout(ANNOUNCE_EVERY, announce_to(host, NodeId(holder), own.clone())));
                }
                sleep(ANNOUNCE_EVERY).await;
            }
        };
        tokio::select! {
            () = announcing => {}
            never = ask_for_placements(host) => match never {},
        }
    }
}

/// Gossip goes to the node's old address, so the node has to ask whether the meta group has moved.
async fn ask_for_placements(host: LocalHost) -> Infallible {
    let queries = MemberQueries::default();
    loop {
        sleep(ANNOUNCE_EVERY).await;
        queries.ask_members(host.cluster).await;
    }
}

async fn announce_to(host: LocalHost, holder: NodeId, own: NodeEntry) -> io::Result<()> {
    let has_own_data = rebalance::has_own_data(&host);
    if holder == host.cluster.id() {
        take_announcement(host, holder, own, has_own_data);
        return Ok(());
    }
    let mut packet = Vec::new();
    Frame::Addresses { entry: own, has_own_data }.encode(&mut packet);
    let (mut stream, _) = dial(host.cluster, holder, 0, || ()).await;
    send(&mut stream, packet).await?;
    stream.shutdown().await
}

/// Submits the addresses of `caller` to the meta group, if this node leads it. A node may announce only its own.
pub(super) fn take_announcement(host: LocalHost, caller: NodeId, entry: NodeEntry, has_own_data: bool) {
    let placement = host.cluster.placement();
    let Some(listed) = placement.node(caller.0).filter(|known| known.id == entry.id).cloned() else { return };
    let may_move = has_own_data || host.cluster.listed_peers.get(&entry.id) == Some(&entry.peer);
    // The query's timeout and `ANNOUNCE_EVERY` bound these tasks.
    tokio::spawn(async move {
        if listed.peer == entry.peer || (may_move && !is_running(host, &placement, &listed).await) {
            drop(rebalance::submit_admin_op(&host, &AdminOp::Announce(entry), None));
        }
    });
}

/// Whether a machine that was started as `listed` answers. One that has only renamed its address answers too, but with
/// the new name.
async fn is_running(host: LocalHost, placement: &Placement, listed: &Node) -> bool {
    let (cluster, id, tls) = (Some(&*placement.name), Some(placement.cluster_id), host.cluster.peer_tls.as_ref());
    let answers =
        PlacementQuery { node: &host.cluster.me.id, cluster, id, tls }.ask_some([&listed.peer], 1).await.answers;
    answers.iter().any(|answer| answer.node == listed.id && answer.peer == listed.peer)
}
