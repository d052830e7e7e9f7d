//! Noticing that a shard has changed leaders, and telling the rest of the node.

use ed_raft::Term;
use edkv_core::rebalance::LeaderInfo;
use edkv_core::replica::Shard;

use crate::state::node::Node;

/// Who leads a shard, as its worker last told the rest of the node.
#[derive(Clone, Copy, Default)]
pub(crate) struct Leadership {
    leading: Option<Term>,
    leader_info: Option<LeaderInfo>,
    has_stalled: bool,
}

impl Leadership {
    pub(crate) fn of(shard: &Shard) -> Self {
        Self {
            leading: shard.replica().leading(),
            leader_info: LeaderInfo::of(shard),
            has_stalled: shard.replica().has_stalled(),
        }
    }

    pub(crate) fn leads_here(&self) -> bool {
        self.leading.is_some()
    }

    /// Tells the rest of the node what has changed.
    pub(crate) fn report(&self, shard: u32, before: Self, node: &Node) {
        if self.leads_here() && self.leading != before.leading {
            node.metrics.elections.inc();
            node.workers.assign_leader(shard);
        }
        if let Some(leader_info) = before.leader_info.filter(|_| before.leads_here() && !self.leads_here()) {
            tracing::info!(shard = leader_info.shard, epoch = leader_info.epoch.0, "no longer leading");
        }
        if before.leads_here() && !self.leads_here() && self.has_stalled {
            tracing::warn!(shard, "gave up the lead, as writes had stalled: check this node's disk and its links");
        }
        if let Some(leader_info) = self.leader_info.filter(|_| self.leader_info != before.leader_info) {
            node.leaders.learn(leader_info);
            if leader_info.leader == node.id() && before.leader_info.is_none_or(|old| old.epoch != leader_info.epoch) {
                tracing::info!(shard = leader_info.shard, epoch = leader_info.epoch.0, "serving");
            }
        }
    }
}
