//! Leaving room for a follower to catch up in an overload.
//!
//! Writers that wait for a quorum fill all that the quorum can take. A follower that is no faster then never gains. So
//! while writers wait and a voter lags, the writers are paced to half of the quorum's rate, for three parts of time.
//!
//! Pacing then pauses, to see whether there still is an overload. But paced clients have a backlog, which looks like one.
//! So the pauses last 1, 2, 1, 4, 1, 2, 1, 8 parts and so on: most are short, and in the end one outlasts any backlog.

use std::time::Duration;

use ed_raft::Time;

/// One part of time. It is long enough for a limit to be lifted that is no longer needed.
const LEASES_IN_A_PART: u32 = 5;

/// The pacing of one replication thread, while some shard has both waiting writers and a lagging voter.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Headroom {
    needed_until: Time,
    is_pacing: bool,
    /// When pacing next begins or pauses.
    switch_at: Time,
    pauses: u32,
}

impl Headroom {
    /// Takes in whether one shard `is_needy` at `now`.
    pub(super) fn review(&mut self, now: Time, is_needy: bool, lease: Duration) {
        let part = lease * LEASES_IN_A_PART;
        if now >= self.needed_until {
            *self = Self { switch_at: now + part, ..Self::default() };
        } else if now >= self.switch_at {
            self.pauses += u32::from(self.is_pacing);
            self.is_pacing = !self.is_pacing;
            self.switch_at = now + part * if self.is_pacing { 3 } else { 1 << self.pauses.trailing_zeros() };
        }
        if is_needy {
            self.needed_until = now + lease;
        }
    }

    /// Whether all the thread's shards pace their writers. If only some did, the others would take the room.
    pub(super) fn is_pacing(&self) -> bool {
        self.is_pacing
    }
}
