//! Fences, which stop a shard's old history before a [recovery](crate::recovery) replaces it.
//!
//! A replica that knows no leader can be **fenced** for one new history. The replica then takes part in no other
//! history, even after a restart, until it joins the new history or the fence is lifted. Each fence has a
//! **generation**: a term later than any that the replica has seen. A later generation replaces an earlier one, like a
//! ballot in Paxos.

use ed_raft::{HistoryId, Term};
use edkv_store::Work;
use serde::{Deserialize, Serialize};

use super::output::LogEntry;
use super::records::Record;
use super::{Now, Shard, Urgency};

/// The replica's latest fence, as stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Fence {
    /// Recoveries of this generation or earlier are refused, except the one for `history`.
    pub(super) generation: Term,
    /// The history to wait for. `None` once the fence is lifted.
    pub(super) history: Option<HistoryId>,
}

/// Why a replica refused a step of a recovery.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum StepError {
    /// Retry the same step shortly.
    #[error("the replica is not ready")]
    Busy,
    /// The shard may have a quorum.
    #[error("the replica knows of a leader")]
    HasLeader,
    /// The replica is not fenced for this recovery, and will not be.
    #[error("a later election, recovery or cancellation has reached the replica")]
    Outdated,
    /// Some of a backup's keys were dropped, or cannot be read.
    #[error("it dropped its copy of the backup, because its disk is too full, or the copy stalled or cannot be read")]
    Interrupted,
    /// The backup's keys were dropped, because they do not fit.
    #[error("the backup's keys do not fit in its memory; raise max_memory with `edkv config set`")]
    NoMemory,
}

impl Shard {
    /// Fences the replica for `history`. Returns [`StepError::Busy`] until the fence is on disk.
    pub fn fence(&mut self, now: Now, generation: Term, history: HistoryId) -> Result<(), StepError> {
        let fence = Fence { generation, history: Some(history) };
        if self.fence != fence {
            if generation <= self.fence.generation.max(self.replica.term()) {
                return Err(StepError::Outdated);
            }
            if self.has_leader() {
                return Err(StepError::HasLeader);
            }
            // A replica that has just started may not have heard its leader yet, and that leader may still hold a
            // lease.
            let is_leased = self.replica.is_vote_blocked(now.time) && !self.is_fenced() && !self.is_recovering();
            if is_leased || self.is_halted() {
                return Err(StepError::Busy);
            }
            self.leave_term(now, generation);
            self.store_fence(fence);
        }
        self.is_fence_from_disk = false;
        self.fence_flushed()
    }

    /// Call at a start. An old copy of a disk may restore a fence that was lifted long ago. So may a replaced machine that
    /// returns, and takes itself for verified.
    ///
    /// If the disk is known to have lost data, dropping the fence is as safe as a wiped disk. Otherwise the replica holds a
    /// [roll call](super::roll_call) before its fence admits the new history.
    pub(super) fn doubt_fence(&mut self, has_lost_data: bool) {
        if has_lost_data && self.is_fenced() {
            self.store_fence(Fence { history: None, ..self.fence });
        }
        self.is_fence_from_disk = self.fence.history.is_some();
    }

    /// A replica that has joined doubts too, if the history could go on without it and still be cancelled or replaced. It
    /// can without a learner. With five replicas it can without any one of its first three voters.
    pub(super) fn is_fence_doubted(&self) -> bool {
        let is_voter = self.replica.committed_meta().membership().is_voter(self.replica.id());
        let can_be_spared = !is_voter || self.members_wanted() > 3;
        self.is_fence_from_disk && (self.is_fenced() || (self.is_cancellable() && can_be_spared))
    }

    /// Cancels every recovery up to `generation`, even one whose request is still in flight. Returns
    /// [`StepError::Busy`] until the cancellation is on disk.
    pub fn lift_fence(&mut self, now: Now, generation: Term) -> Result<(), StepError> {
        if generation < self.fence.generation {
            return Err(StepError::Outdated);
        }
        if self.is_halted() {
            return Err(StepError::Busy);
        }
        if self.is_fenced() {
            self.leave_term(now, self.replica.term());
        }
        let lifted = Fence { generation, history: None };
        if self.fence != lifted {
            self.store_fence(lifted);
        }
        self.fence_flushed()
    }

    /// Whether the replica is fenced for a history that it has not joined yet.
    pub fn is_fenced(&self) -> bool {
        self.awaited_history().is_some()
    }

    pub(super) fn awaited_history(&self) -> Option<HistoryId> {
        self.fence.history.filter(|&history| Some(history) != self.replica.committed_meta().history())
    }

    /// The history that the recovery of `generation` may begin here.
    pub(super) fn fenced_for(&self, generation: Term) -> Result<HistoryId, StepError> {
        self.awaited_history().filter(|_| self.fence.generation == generation).ok_or(StepError::Outdated)
    }

    /// Whether this replica is, or follows, a leader that could have a quorum of the shard's nodes.
    pub(super) fn has_leader(&self) -> bool {
        self.replica.leader().is_some() && !self.is_fenced() && !self.is_recovering()
    }

    pub(super) fn store_fence(&mut self, fence: Fence) {
        (self.fence, self.fences_stored, self.is_fence_from_disk) = (fence, self.fences_stored + 1, false);
        self.output.log.push(LogEntry::Record(Record::Fence(fence)));
        self.schedule(Urgency::Immediate);
    }

    fn fence_flushed(&self) -> Result<(), StepError> {
        if self.fences_flushed == self.fences_stored { Ok(()) } else { Err(StepError::Busy) }
    }

    fn leave_term(&mut self, now: Now, term: Term) {
        self.replica.become_follower(now.time, term);
        self.output.garbage.extend(self.incoming.take().map(|incoming| Box::new(incoming) as _));
        self.update_store(Work::UNLIMITED);
    }
}
