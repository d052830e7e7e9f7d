//! An operator's word that this node's wall clock is right, although it has stepped forward.

use crate::replica::{Now, Shard, Urgency};

impl Shard {
    /// How far this node's wall clock has stepped forward, beyond what the shard has confirmed.
    pub fn unconfirmed_step_ms(&self, now: Now) -> u64 {
        self.clock.own.unconfirmed_at(now, self.clock.longest_lease)
    }

    /// Whether the shard's clocks left some deadlines in doubt, when this replica last knew them.
    pub fn doubts_the_time(&self) -> bool {
        self.clock.carried.doubtful_from_ms.is_some()
    }

    /// Takes the wall clock as it reads `now`. It still has only one vote.
    pub fn confirm_clock(&mut self, now: Now) {
        let clock = &mut self.clock;
        clock.note_time(now);
        (clock.own.unconfirmed_ms, clock.own.is_checked, clock.calm) = (0, true, None);
        clock.review(&self.replica);
        self.schedule(Urgency::Awaited);
    }
}
