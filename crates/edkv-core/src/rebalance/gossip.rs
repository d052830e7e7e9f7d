//! Who tells whom what, so that any node can point a client to any shard.
//!
//! Each node tells four neighbours whatever it learns, and when it connects, all that they may lack.

use std::collections::BTreeSet;

use ed_raft::{NodeId, Time};
use edkv_cluster::{Placement, Update};
use serde::{Deserialize, Serialize};

use super::detector::{self, Heartbeats};
use super::{Host, LeaderInfo};

/// What one node has learnt since it last spoke to another.
#[derive(Debug, Serialize, Deserialize)]
pub struct GossipUpdate {
    placement: Option<Update>,
    leader_infos: Vec<LeaderInfo>,
    heartbeats: Option<Heartbeats>,
}

/// How much a neighbour has been told over one connection. Nothing is repeated, so a connection must lose nothing.
pub struct GossipCursor {
    placement_version: u64,
    leaders_version: u64,
    heartbeats_sent_at: Option<Time>,
}

/// The node in place `i` tells those in places `3i + 1` to `3i + 3`, so news crosses 1,000 nodes in seven steps, and
/// comes to each from three far-apart places. It also tells the next in line, which keeps small clusters connected.
pub fn neighbours(placement: &Placement, me: NodeId) -> BTreeSet<NodeId> {
    let nodes = &placement.nodes;
    let i = nodes.partition_point(|node| node.number < me.0);
    let numbers = [i + 1, 3 * i + 1, 3 * i + 2, 3 * i + 3].map(|place| nodes[place % nodes.len()].number);
    numbers.into_iter().map(NodeId).filter(|&id| id != me).collect()
}

impl GossipCursor {
    /// For a neighbour that has just said which version of the placement it has.
    pub fn new(placement_version: u64) -> Self {
        Self { placement_version, leaders_version: 0, heartbeats_sent_at: None }
    }

    /// What `host` knows and has not yet told.
    pub fn next(&mut self, host: &impl Host) -> GossipUpdate {
        let known = host.placement();
        let placement = known.since(self.placement_version);
        self.placement_version = self.placement_version.max(known.version);
        let now = host.now().time;
        let is_due = self.heartbeats_sent_at.is_none_or(|sent_at| now - sent_at >= detector::interval(&known.settings));
        let heartbeats = is_due.then(|| {
            self.heartbeats_sent_at = Some(now);
            // Repair may move the meta group to this node, which must then know how long each other has been silent.
            host.detector().assess(&known, now);
            host.detector().heartbeats(&known, now, host.id(), host.capacity())
        });
        GossipUpdate { placement, leader_infos: host.leaders().since(&mut self.leaders_version), heartbeats }
    }
}

impl GossipUpdate {
    /// Has `host` take it in.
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
