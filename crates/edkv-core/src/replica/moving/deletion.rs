//! When a replica that the shard has left may be deleted.
//!
//! A target may be out of date, so a target alone never deletes a replica. Deletion needs a [`GcAck`], in which the
//! leader confirms that a membership without the replica has *committed*, and that every voter has flushed that
//! membership. Until then a restart could leave a voter that lists the removed replica, and needs its vote and its log.

use ed_raft::{FollowerState, HistoryId, Index, NodeId, Position, Replica, Time};
use serde::{Deserialize, Serialize};

/// The leader's confirmation that the receiver is not in the membership committed at `commit`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GcAck {
    history: HistoryId,
    commit: Index,
}

impl GcAck {
    /// Whether `replica`, which its target excludes, may now be deleted.
    ///
    /// The ack may be stale. To become a voter again, the replica would have had to learn of a later commit: its admission.
    pub(in crate::replica) fn frees(self, replica: &Replica) -> bool {
        replica.committed_meta().history().is_none_or(|own| own == self.history)
            && replica.committed_meta().last().index <= self.commit
            && replica.leading().is_none()
    }
}

/// Both sides of the request for a [`GcAck`].
#[derive(Default)]
pub(in crate::replica) struct Deletion {
    /// When an unwanted replica may send its next request.
    next_request: Time,
    /// On a leader, the change that every voter must flush before the last request can be granted.
    awaited: Option<Position>,
}

impl Deletion {
    /// Whether an unwanted `replica` may be deleted without asking.
    pub(in crate::replica) fn needs_no_ack(replica: &Replica) -> bool {
        replica.last().index == Index(0) || (mutant::on("delete-on-the-placements-word") && replica.leading().is_none())
    }

    /// Whether an unwanted `replica` should ask now. It asks once a lease.
    pub(in crate::replica) fn should_ask(&mut self, replica: &Replica, now: Time) -> bool {
        let is_due = now >= self.next_request;
        if is_due {
            self.next_request = now + replica.config().lease;
        }
        is_due
    }

    /// The answer of `replica`, if it leads, to a request from `asker`. Refusals are not sent.
    pub(in crate::replica) fn answer(&mut self, replica: &Replica, now: Time, asker: NodeId) -> Option<GcAck> {
        let (receipt, membership) = (replica.serving(now).ok()?, replica.membership());
        let change = replica.last_change().filter(|_| membership.member(asker).is_none())?.entry;
        self.awaited = Some(change);
        let is_on_leader =
            replica.log().last_flushed() >= change.index || mutant::on("delete-before-the-leader-flushes");
        let is_on_all = is_on_leader && !replica.followers().any(|follower| self.waits_for(replica, &follower));
        is_on_all.then_some(GcAck { history: receipt.history, commit: receipt.index })
    }

    /// Whether a removed replica cannot be deleted until `follower` has flushed more of the log.
    pub(in crate::replica) fn waits_for(&self, replica: &Replica, follower: &FollowerState) -> bool {
        replica.membership().is_voter(follower.id)
            && self.awaited.is_some_and(|change| change.term == replica.term() && follower.flushed < change.index)
    }
}
