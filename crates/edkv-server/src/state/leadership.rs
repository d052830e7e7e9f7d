//! Noticing that a shard has changed leaders, and telling the rest of the node.

use ed_raft::Term;
use edkv_core::rebalance::Reign;
use edkv_core::replica::Shard;

use crate::state::node::Node;

/// Who leads a shard, as its worker last told the rest of the node.
#[derive(Clone, Copy, Default)]
pub(crate) struct Leadership {
    leading: Option<Term>,
    reign: Option<Reign>,
    has_stalled: bool,
}

impl Leadership {
    pub(crate) fn of(shard: &Shard) -> Self {
        Self { leading: shard.replica().leading(), reign: Reign::of(shard), has_stalled: shard.replica().has_stalled() }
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
        if let Some(reign) = before.reign.filter(|_| before.leads_here() && !self.leads_here()) {
            tracing::info!(shard = reign.shard, epoch = reign.epoch.0, "no longer leading");
        }
        if before.leads_here() && !self.leads_here() && self.has_stalled {
            tracing::warn!(shard, "gave up the lead, as writes had stalled: check this node's disk and its links");
        }
        if let Some(reign) = self.reign.filter(|_| self.reign != before.reign) {
            node.leaders.learn(reign);
            if reign.leader == node.id() && before.reign.is_none_or(|old| old.epoch != reign.epoch) {
                tracing::info!(shard = reign.shard, epoch = reign.epoch.0, "serving");
            }
        }
    }
}
