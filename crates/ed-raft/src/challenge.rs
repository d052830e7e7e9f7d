//! A stalled leader's request for a [link check](crate::link_check), in the form that 0.1.0 gave it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::raft_core::RaftCore;
use crate::{NodeId, Time};

/// A stalled leader's request for a link check.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Challenge {
    /// The size of the largest message that the leader cannot get through, or zero if its links are only slow.
    pub message_bytes: u64,
    /// The speed that a leader of 0.1.0 asks for. Later leaders send zero.
    pub bytes_a_lease: u64,
    /// How long the leader's entries have waited. An older check may be from before a fault that all links share.
    pub age: Duration,
}

impl Challenge {
    pub(crate) fn new(message_bytes: u64, age: Duration) -> Self {
        Self { message_bytes, bytes_a_lease: 0, age }
    }
}

impl RaftCore {
    /// A leader of 0.1.0 would give up a tail that still moves. So it gets no answer while its bytes arrive.
    pub(crate) fn on_challenge(&mut self, now: Time, leader: NodeId, challenge: Challenge) {
        let is_flowing = self.inflow.flowed_at.is_some_and(|at| now - at < self.config.batch_limit());
        if challenge.bytes_a_lease == 0 || !is_flowing {
            // The limit keeps a damaged message from taking all memory.
            let bytes = challenge.message_bytes.min(self.config.window.bytes.max(self.config.batch_bytes));
            self.checker.try_links_for(now, leader, now.before(challenge.age), bytes, &self.config);
        }
    }
}
