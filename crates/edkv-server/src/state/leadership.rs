//! Noticing that a shard has changed leaders, and telling the rest of the node.

use ed_raft::Term;
use edkv_core::rebalance::LeaderInfo;
use edkv_core::replica::Shard;

/// Who leads a shard, as its worker last told the rest of the node.
#[derive(Clone, Copy, Default)]
pub(crate) struct Leadership {
    pub(crate) leading: Option<Term>,
    pub(crate) leader_info: Option<LeaderInfo>,
    pub(crate) has_stalled: bool,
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
}
