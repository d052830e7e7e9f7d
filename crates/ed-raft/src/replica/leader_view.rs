//! What a leader knows of the other members: who lags, who needs a snapshot, and who could take over.
//!
//! Only a leader hears from every member. In any other role, each answer here is empty.

use super::Replica;
use crate::leader::Leader;
use crate::{FollowerState, Index, NodeId, Time};

/// What this replica knows of the other members, if it leads. See [`Replica::peers`].
#[derive(Clone, Copy)]
pub struct LeaderView<'a> {
    pub(super) replica: &'a Replica,
}

impl LeaderView<'_> {
    /// The members that [`hand_over`](crate::Succession::hand_over) would accept now, best first.
    pub fn successors(self, now: Time) -> Vec<NodeId> {
        self.replica.as_leader().map(|leader| leader.successors(&self.replica.core, now)).unwrap_or_default()
    }

    /// On a leader, the number of committed entries that follower `id` has not flushed.
    pub fn lag(self, id: NodeId) -> Option<u64> {
        self.replica.as_leader().ok()?.lag(&self.replica.core, id)
    }

    /// On a leader, when follower `id` last flushed more of the log, or had nothing committed left to flush.
    pub fn advanced_at(self, id: NodeId) -> Option<Time> {
        self.replica.as_leader().ok()?.advanced_at(id)
    }

    /// On a leader, whether member `id` is verified, responsive and nearly caught up, as a learner must be for
    /// promotion.
    pub fn is_fit(self, now: Time, id: NodeId) -> bool {
        let member = self.replica.membership().member(id);
        self.replica
            .as_leader()
            .is_ok_and(|leader| member.is_some_and(|member| leader.is_fit(&self.replica.core, now, member)))
    }

    /// On a leader, whether follower `id` answers and stores, however far behind it is.
    pub fn is_working(self, now: Time, id: NodeId) -> bool {
        self.replica.as_leader().is_ok_and(|leader| leader.is_working(&self.replica.core, now, id))
    }

    /// On a leader, the last index that waits for no link to a quorum. It may still wait for their disks.
    pub fn delivered(self) -> Option<Index> {
        self.replica.as_leader().ok().map(|leader| leader.delivered(&self.replica.core))
    }

    /// Whether this replica leads, and could commit with only the followers that `counts` accepts. As in any quorum, one that has
    /// not answered in this term adds nothing, and one that is unverified adds nothing to a majority.
    pub fn has_quorum(self, counts: impl Fn(&FollowerState) -> bool) -> bool {
        self.replica.as_leader().is_ok_and(|leader| leader.has_quorum(&self.replica.core, counts))
    }

    /// Whether this replica leads, and no majority will remain once the [retiring](crate::Succession::retire) members stop. The host
    /// should then stop serving, and call [`step_down`](Replica::step_down) when everything has committed.
    pub fn is_quorum_leaving(self, now: Time) -> bool {
        self.replica.as_leader().is_ok_and(|leader| leader.is_quorum_leaving(&self.replica.core, now))
    }

    /// The followers that need a snapshot and are not being sent one.
    pub fn snapshots_wanted(self, now: Time) -> Vec<NodeId> {
        self.replica.as_leader().map(|leader| leader.snapshots_wanted(&self.replica.core, now)).unwrap_or_default()
    }

    /// Whether follower `id` still needs the snapshot in transfer.
    pub fn is_awaiting_snapshot(self, id: NodeId) -> bool {
        self.replica.as_leader().is_ok_and(|leader| leader.is_awaiting_snapshot(id))
    }

    /// Whether it retains the entries that follow a snapshot, without which the snapshot's follower would need another.
    pub fn has_transfer(self) -> bool {
        self.replica.as_leader().is_ok_and(Leader::has_transfer)
    }

    /// Whether this replica leads, and the whole log has committed, and is on the disk of each member that `counts`.
    pub fn is_drained(self, counts: impl Fn(NodeId) -> bool) -> bool {
        let last = self.replica.last().index;
        self.replica.leading().is_some()
            && self.replica.log().is_all_committed()
            && self.replica.log().last_flushed() == last
            && self.replica.followers().all(|follower| follower.flushed == last || !counts(follower.id))
    }
}
