//! The promise that a replica makes before an operator's [recovery](crate::recovery) replaces its shard's history.
//!
//! A replica that knows of no leader can be **fenced** for one new history. It then takes no part in any other, across
//! restarts, until it has joined that history or the fence is lifted. Each fence has a **generation**, which is a term
//! later than any that the replica has seen. A later generation replaces an earlier one, as a ballot does in Paxos.

use ed_raft::{HistoryId, Term};
use edkv_store::Work;
use serde::{Deserialize, Serialize};

use super::output::LogEntry;
use super::records::Record;
use super::{Now, Shard, Urgency};

/// The latest promise, as it is stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Fence {
    /// No recovery of this generation or an earlier one is accepted, except that of `history`.
    pub(super) generation: Term,
    /// `None` once the fence is lifted.
    pub(super) history: Option<HistoryId>,
}

/// Why a step of a recovery was not taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum StepError {
    /// Take the same step again in a moment.
    #[error("the replica is not ready")]
    Busy,
    /// The shard may have a quorum.
    #[error("the replica knows of a leader")]
    HasLeader,
    /// The replica is not fenced for this recovery, and will not be.
    #[error("a later election, recovery or cancellation has reached the replica")]
    Outdated,
    /// Some of a backup's keys were dropped, or cannot be read.
    #[error("the copy of the backup stalled, or is malformed")]
    Interrupted,
}

impl Shard {
    /// Promises to take part in no history but `history`. Succeeds only once the promise is on disk.
    pub fn fence(&mut self, now: Now, generation: Term, history: HistoryId) -> Result<(), StepError> {
        let fence = Fence { generation, history: Some(history) };
        if self.fence != fence {
            if generation <= self.fence.generation.max(self.replica.term()) {
                return Err(StepError::Outdated);
            }
            if self.has_leader() {
                return Err(StepError::HasLeader);
            }
            // A replica that has just started has had no time to hear its leader, who may still rely on its lease.
            let is_leased = self.replica.is_vote_blocked(now.time) && !self.is_fenced() && !self.is_recovering();
            if is_leased || self.is_halted() {
                return Err(StepError::Busy);
            }
            self.leave_term(now, generation);
            self.store_fence(fence);
        }
        self.fence_flushed()
    }

    /// Withdraws from every recovery up to `generation`, even one whose request is still on its way. Succeeds only once
    /// that is on disk.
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

    /// Whether it has promised itself to a history that it does not hold yet.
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

    /// Whether it follows or is a leader that could have a quorum of the shard's nodes.
    pub(super) fn has_leader(&self) -> bool {
        self.replica.leader().is_some() && !self.is_fenced() && !self.is_recovering()
    }

    pub(super) fn store_fence(&mut self, fence: Fence) {
        (self.fence, self.fences_stored) = (fence, self.fences_stored + 1);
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
