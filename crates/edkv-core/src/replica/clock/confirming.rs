//! An operator's word that this node's wall clock is right, although it has stepped forward.

use ed_raft::Replica;

use super::Clock;
use crate::replica::Now;

impl Clock {
    pub(in crate::replica) fn unconfirmed_step_ms(&self, now: Now) -> u64 {
        self.own.unconfirmed_at(now, self.longest_lease)
    }

    pub(in crate::replica) fn is_in_doubt(&self) -> bool {
        self.carried.is_in_doubt
    }

    pub(in crate::replica) fn confirm(&mut self, replica: &Replica, now: Now) {
        self.note_time(now);
        (self.own.unconfirmed_ms, self.own.is_checked, self.calm) = (0, true, None);
        self.review(replica);
    }
}
