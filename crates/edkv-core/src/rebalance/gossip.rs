//! Gossip, which lets any node redirect a client to any shard's leader.
//!
//! Each node forwards what it learns to four neighbours. On a new connection, it sends everything that the neighbour
//! may lack.

use std::collections::BTreeSet;

use ed_raft::{NodeId, Time};
use edkv_cluster::{Placement, Update};
use serde::{Deserialize, Serialize};

use super::detector::{self, Heartbeats};
use super::{Host, LeaderInfo};

/// What a node has learnt since its last update to one neighbour.
#[derive(Debug, Serialize, Deserialize)]
pub struct GossipUpdate {
    placement: Option<Update>,
    leader_infos: Vec<LeaderInfo>,
    heartbeats: Option<Heartbeats>,
}

/// Tracks what has been sent over one connection. Nothing is resent, so the connection must be reliable.
pub struct GossipCursor {
    placement_version: u64,
    leaders_version: u64,
    heartbeats_sent_at: Option<Time>,
}

/// The nodes that `me` gossips to. The node at position `i` sends to positions `3i + 1` to `3i + 3`, so an update
/// crosses 1,000 nodes in seven hops and reaches each node from three distant positions. It also sends to `i + 1`,
/// which keeps small clusters connected.
pub fn neighbours(placement: &Placement, me: NodeId) -> BTreeSet<NodeId> {
    let nodes = &placement.nodes;
    let i = nodes.partition_point(|node| node.number < me.0);
    let numbers = [i + 1, 3 * i + 1, 3 * i + 2, 3 * i + 3].map(|place| nodes[place % nodes.len()].number);
    numbers.into_iter().map(NodeId).filter(|&id| id != me).collect()
}

impl GossipCursor {
    /// Starts a cursor for a neighbour that has reported its `placement_version`.
    pub fn new(placement_version: u64) -> Self {
        Self { placement_version, leaders_version: 0, heartbeats_sent_at: None }
    }

    /// Returns what `host` knows and has not yet sent, and advances the cursor.
    pub fn next(&mut self, host: &impl Host) -> GossipUpdate {
        let known = host.placement();
        let placement = known.since(self.placement_version);
        self.placement_version = self.placement_version.max(known.version);
        let now = host.now().time;
        let is_due = self.heartbeats_sent_at.is_none_or(|sent_at| now - sent_at >= detector::interval(&known.settings));
        let heartbeats = is_due.then(|| {
            self.heartbeats_sent_at = Some(now);
            // Keep the detector current: repair may move the meta group to this node, which then needs each node's
            // silence.
            host.detector().assess(&known, now);
            host.detector().heartbeats(&known, now, host.id(), host.capacity())
        });
        GossipUpdate { placement, leader_infos: host.leaders().since(&mut self.leaders_version), heartbeats }
    }
}

impl GossipUpdate {
    /// Applies the update to `host`.
    pub fn apply(self, host: &impl Host) {
        if let Some(placement) = self.placement.and_then(|update| host.placement().updated(update)) {
            host.learn(placement);
        }
        self.leader_infos.into_iter().for_each(|leader_info| host.leaders().learn(leader_info));
        if let Some(heartbeats) = self.heartbeats {
            host.detector().merge(&host.placement(), host.now().time, heartbeats);
        }
    }
}
