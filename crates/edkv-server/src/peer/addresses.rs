//! Keeping the placement's addresses true.
//!
//! A node's addresses are those that it was started with. While the placement has others, the node announces its own to
//! the meta group's nodes. Meanwhile peers also dial the address in their cluster file, so the meta group can find a majority
//! even when every address has changed at once.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use ed_raft::NodeId;
use edkv_cluster::{AdminOp, NodeEntry, Placement};
use edkv_core::Frame;
use edkv_core::rebalance;
use tokio::io::AsyncWriteExt;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::handshake::dial;
use super::preamble::send;
use crate::state::node::Node;

/// How long one round of announcements lasts.
const ANNOUNCE_EVERY: Duration = Duration::from_millis(500);

pub(crate) async fn announce_addresses(node: Arc<Node>) {
    let (mut placements, own) = (node.placements(), node.me.entry());
    let is_wrong = |placement: &Placement| placement.node(node.me.number).is_some_and(|me| me.entry() != own);
    while placements.wait_for(|placement| is_wrong(placement)).await.is_ok() {
        tracing::warn!(
            own.client,
            own.peer,
            "the placement has other addresses for this node, which announces its own"
        );
        while is_wrong(&node.placement()) {
            let mut calls = JoinSet::new();
            for holder in node.placement().meta_group.holders() {
                calls.spawn(timeout(ANNOUNCE_EVERY, announce_to(node.clone(), NodeId(holder), own.clone())));
            }
            sleep(ANNOUNCE_EVERY).await;
        }
    }
}

async fn announce_to(node: Arc<Node>, holder: NodeId, own: NodeEntry) -> io::Result<()> {
    if holder == node.id() {
        take_announcement(&node, holder, own);
        return Ok(());
    }
    let mut packet = Vec::new();
    Frame::Addresses(own).encode(&mut packet);
    let (mut stream, _) = dial(&node, holder, 0, || ()).await;
    send(&mut stream, packet).await?;
    stream.shutdown().await
}

/// Puts the addresses of `caller` in the placement, if this node leads the meta group. A node speaks only for itself.
pub(super) fn take_announcement(node: &Node, caller: NodeId, entry: NodeEntry) {
    if node.placement().node(caller.0).is_some_and(|known| known.id == entry.id) {
        drop(rebalance::submit_admin_op(node, &AdminOp::Announce(entry)));
    }
}
