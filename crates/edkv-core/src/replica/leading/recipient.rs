//! One follower in one round: how much it may have in flight, and what writers must wait for on its account.

use std::time::Duration;

use ed_raft::{Config, FollowerState, Replica, Time};

use crate::flow::tuning::IN_FLIGHT_FOR;
use crate::flow::{Flow, Traffic};
use crate::replica::gate::Throttle;

/// See [`Recipient::most_in_flight`].
const LAGGING_HOME_FACTOR: u64 = 4;

/// A follower at the start of a round, and what the rest of the shard knows of it.
pub(in crate::replica) struct Recipient {
    pub(in crate::replica) state: FollowerState,
    /// The most bytes in flight that its disk and its memory allow.
    pub(in crate::replica) room: Option<u64>,
    /// Whether writers may wait for it: it is a voter or is to become one, and it answers, stores and has room.
    pub(in crate::replica) can_keep_up: bool,
    /// Whether it is the shard's home, and so takes the lead once it has caught up.
    pub(in crate::replica) is_home: bool,
    /// Whether the leader has just begun to hand over to it. The shard may then be paused until it has every entry.
    pub(in crate::replica) is_successor: bool,
    /// See [`Load::slow_flushes`](crate::flow::Load::slow_flushes).
    pub(in crate::replica) disk_wait: Duration,
    /// If it is being sent a snapshot's keys, the bytes of those since the last round.
    pub(in crate::replica) snapshot_bytes: Option<u64>,
}

impl Recipient {
    /// Where flushes are slow, the `usual` bound sets the pace of every follower, and so one that is behind never gains on the
    /// quorum. A home must gain, and may have more.
    pub(super) fn most_in_flight(&self, now: Time, replica: &Replica, usual: u64) -> u64 {
        let Config { lease, window, .. } = *replica.config();
        let must_gain = self.is_home
            && self.disk_wait > IN_FLIGHT_FOR
            && now - self.state.answered < lease
            && self.state.flushed < replica.committed_meta().last().index;
        if must_gain { usual.saturating_mul(LAGGING_HOME_FACTOR).min(window.bytes).max(usual) } else { usual }
    }

    /// The backlog at which writers wait for this follower, if they are paced to it. `limit` is the quorum's.
    pub(super) fn paced_limit(&self, limit: Option<u64>, flow: &Flow) -> Option<u64> {
        let limit = limit.filter(|_| self.can_keep_up && flow.is_paced_to(self.state.id))?;
        Some(limit.min(flow.bytes(self.state.id, Traffic::Live).unwrap_or(limit)))
    }

    /// The bytes that this follower may have in flight if writers are paced to it, and otherwise 0. This is more than
    /// writers may add, so that the follower gains. The quorum's `limit` has no say: it cannot grow while writers wait
    /// for the follower.
    pub(in crate::replica) fn paced_share(&self, limit: Option<u64>, flow: &Flow) -> u64 {
        let share = |limit| flow.bytes(self.state.id, Traffic::Live).unwrap_or(limit) * 3 / 2;
        self.paced_limit(limit, flow).map_or(0, share)
    }

    /// What writers may add for this follower's sake, if they wait for it. It has just been `sent` so many bytes.
    pub(super) fn credit(&self, after: &FollowerState, sent: u64, limit: u64, throttle: &Throttle) -> Option<i64> {
        match after.unsent_bytes.map(|unsent| after.in_flight_bytes + unsent) {
            Some(backlog) if backlog < limit => Some((limit - backlog) as i64),
            // A follower whose snapshot has yet to begin could give no credit.
            None if self.snapshot_bytes.is_none() => None,
            _ => Some(throttle.credit_of(after.id) + sent as i64 / 3),
        }
    }
}
