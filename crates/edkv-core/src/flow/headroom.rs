//! Leaving room for a follower to catch up in an overload.
//!
//! Writers that wait for a quorum fill all that the quorum can take. A follower that is no faster then never gains. So
//! while writers wait and a voter lags, the writers are paced to half of the quorum's rate. The pacing stops for one
//! part in four, to see whether there still is an overload. So a follower that can never catch up costs nothing unless
//! the quorum is overloaded too, and then three eighths at most.

use std::time::Duration;

use ed_raft::Time;

/// One part of the cycle. It is long enough for a limit to be lifted that is no longer needed.
const LEASES_IN_A_PART: u32 = 5;

/// The time for which some shard of a replication thread has had both waiting writers and a lagging voter.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Headroom {
    since: Time,
    until: Time,
    is_pacing: bool,
}

impl Headroom {
    /// Takes in whether one shard `is_needy` at `now`.
    pub(super) fn review(&mut self, now: Time, is_needy: bool, lease: Duration) {
        if now >= self.until {
            self.since = now;
        }
        if is_needy {
            self.until = now + lease;
        }
        let part = (now - self.since).as_nanos() / (lease * LEASES_IN_A_PART).as_nanos().max(1);
        self.is_pacing = !part.is_multiple_of(4);
    }

    /// Whether all the thread's shards pace their writers. If only some did, the others would take the room.
    pub(super) fn is_pacing(&self) -> bool {
        self.is_pacing
    }
}
