//! A replica's view of its leader, which the worker compares between rounds to notice changes.

use ed_raft::{RoleName, Term};
use edkv_core::rebalance::LeaderInfo;
use edkv_core::replica::Shard;

/// Who leads a shard, at the time of one round.
#[derive(Clone, Copy, Default)]
pub(crate) struct Leadership {
    pub(crate) leading: Option<Term>,
    pub(crate) leader_info: Option<LeaderInfo>,
    pub(crate) has_stalled: bool,
    /// The replica's role and term, unless it follows.
    pub(crate) bid: Option<(RoleName, Term)>,
}

impl Leadership {
    pub(crate) fn of(shard: &Shard) -> Self {
        let role = shard.replica().role();
        Self {
            leading: shard.replica().leading(),
            leader_info: LeaderInfo::of(shard),
            has_stalled: shard.replica().status().has_stalled(),
            bid: (role != RoleName::Follower).then(|| (role, shard.replica().term())),
        }
    }

    pub(crate) fn leads_here(&self) -> bool {
        self.leading.is_some()
    }
}
