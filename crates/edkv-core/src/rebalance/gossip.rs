//! Gossip, which lets any node redirect a client to any shard's leader.
//!
//! Each node forwards what it learns along a few [routes](super::routes). On a new connection, it sends everything that
//! the listener may lack.

use ed_raft::Time;
use edkv_cluster::{ClusterId, Update};
use serde::{Deserialize, Serialize};

use super::detector::{self, Heartbeats};
use super::rosters::{Roster, RosterCursor};
use super::traffic::{TrafficCursor, TrafficReport};
use super::{Host, LeaderInfo};

/// What a node has learnt since its last update to one neighbour.
#[derive(Debug, Serialize, Deserialize)]
pub struct GossipUpdate {
    /// Either node may have adopted a refounded cluster since they connected.
    cluster_id: ClusterId,
    placement: Option<Update>,
    leader_infos: Vec<LeaderInfo>,
    heartbeats: Option<Heartbeats>,
    rosters: Vec<(u32, Roster)>,
    traffic: Vec<TrafficReport>,
    successor: Option<Box<crate::recovery::Successor>>,
}

/// Tracks what has been sent over one connection. Nothing is resent, so the connection must be reliable.
pub struct GossipCursor {
    placement_version: u64,
    leaders_version: u64,
    heartbeats_sent_at: Option<Time>,
    rosters: RosterCursor,
    traffic: TrafficCursor,
}

impl GossipCursor {
    /// Starts a cursor for a neighbour that has reported its `placement_version`.
    pub fn new(placement_version: u64) -> Self {
        Self {
            placement_version,
            leaders_version: 0,
            heartbeats_sent_at: None,
            rosters: RosterCursor::new(),
            traffic: TrafficCursor::new(),
        }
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
            host.detector().assess_nodes(&known, now);
            host.detector().heartbeats(&known, now, host.id(), host.capacity(), host.is_full())
        });
        host.detector().rosters.review(&known, host.now());
        host.detector().traffic.review(&known, host.id(), host.now());
        GossipUpdate {
            cluster_id: known.cluster_id,
            placement,
            leader_infos: host.leaders().since(&mut self.leaders_version),
            heartbeats,
            rosters: host.detector().rosters.since(&known, host.id(), &mut self.rosters),
            traffic: host.detector().traffic.since(&known, now, &mut self.traffic),
            successor: host.desk().successor(&known).map(Box::new),
        }
    }
}

impl GossipUpdate {
    /// Applies the update to `host`.
    pub fn apply(self, host: &impl Host) {
        if self.cluster_id != host.placement().cluster_id {
            return;
        }
        if let Some(placement) = self.placement.and_then(|update| host.placement().updated(update)) {
            host.learn(placement);
        }
        self.successor.into_iter().for_each(|heard| host.desk().hear_of(&host.placement(), &heard));
        self.leader_infos.into_iter().for_each(|leader_info| host.leaders().learn(leader_info));
        host.detector().rosters.merge(&host.placement(), host.id(), self.rosters);
        host.detector().traffic.merge(&host.placement(), host.id(), host.now().time, self.traffic);
        if let Some(heartbeats) = self.heartbeats {
            host.detector().merge(&host.placement(), host.now().time, heartbeats);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use ed_raft::NodeId;
    use edkv_cluster::{ClusterFile, Placement};

    use super::*;
    use crate::rebalance::{Availability, neighbours};

    /// Zone a is down. Every other node leads a shard, and gossips as seldom as it may.
    #[test]
    fn a_large_cluster_that_has_lost_a_zone_calls_no_serving_shard_failed() {
        const NODES: u32 = 240;
        let node = |n: u32| {
            let zone = ["a", "b", "c"][(3 * n / NODES) as usize];
            format!("[[node]]\nid='n{n}'\nzone='{zone}'\nclient='n{n}:1'\npeer='n{n}:2'\n")
        };
        let file = format!("name='t'\nshards={NODES}\nreplicas=3\n{}", (0..NODES).map(node).collect::<String>());
        let placement = Placement::initial(&file.parse::<ClusterFile>().unwrap());
        let live: Vec<u32> = placement.nodes.iter().filter(|it| it.zone != "a").map(|it| it.number).collect();
        let (views, mut now) = (Vec::from_iter((0..NODES).map(|_| Availability::default())), Time::ZERO);
        for _ in 0..60 {
            now = now + Availability::GOSSIP_EVERY;
            let mut sent = Vec::new();
            for (&from, &substitute) in live.iter().zip(live.iter().cycle().skip(1)) {
                views[from as usize].note(from, now, Duration::ZERO);
                let targets = neighbours(&placement, NodeId(from)).into_iter().chain([NodeId(substitute)]);
                sent.extend(targets.filter(|to| live.contains(&to.0)).map(|to| (to, views[from as usize].ages(now))));
            }
            sent.into_iter().for_each(|(to, ages)| views[to.0 as usize].merge(now, ages));
        }
        let is_wrong = |&&node: &&u32| {
            live.iter().any(|&shard| views[node as usize].has_failed(shard, now, NODES as usize, Duration::ZERO))
        };
        assert_eq!(live.iter().filter(is_wrong).count(), 0, "gossip is too slow without a zone");
    }
}
