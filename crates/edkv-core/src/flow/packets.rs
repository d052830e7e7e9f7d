//! The bound on packets in flight to a follower.
//!
//! A network can be saturated by nearly empty packets, which a limit on bytes does not prevent. So a follower whose
//! responses are overdue takes part in only one round for each heartbeat, and redundant messages are dropped.

use ed_raft::{Body, Config, FollowerState, Time};

/// What a leader has lately sent to one follower.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Packets {
    /// The time of the last round that the follower took part in.
    round_at: Time,
    probed_at: Time,
    is_paused: bool,
}

impl Packets {
    /// Begins a round, and decides whether the follower takes part. Responses are overdue when they are two heartbeats
    /// later than the follower's shortest round trip.
    pub(crate) fn begin_round(&mut self, now: Time, follower: &FollowerState, config: &Config) {
        let is_overdue = (now - follower.answered).saturating_sub(follower.round_trip) > 2 * config.heartbeat;
        self.is_paused = is_overdue && now < self.round_at.next_multiple_of(config.heartbeat);
        if !self.is_paused {
            self.round_at = now;
        }
    }

    /// Whether the follower is left out of this round.
    pub(crate) fn is_paused(&self) -> bool {
        self.is_paused
    }

    /// Whether to send `body`, in a round that changed the follower's progress from `before` to `after`.
    pub(crate) fn passes(
        &mut self,
        now: Time,
        body: &Body,
        [before, after]: [&FollowerState; 2],
        config: &Config,
    ) -> bool {
        match body {
            Body::AppendEntries(_) if self.is_paused => false,
            // While the follower's disk keeps up, entries replace the heartbeat. That halves the responses.
            Body::AppendEntries(it) if it.entries.is_empty() => {
                after.sent == before.sent || before.flushed < before.sent
            }
            // A lease probe is useful only if it overtakes entries. If both connections share one queue, probes only
            // add packets, so few are sent.
            Body::LeaseProbe(_) => {
                let passes = after.answered > after.answered_append || now - self.probed_at >= config.lease / 2;
                self.probed_at = if passes { now } else { self.probed_at };
                passes
            }
            _ => true,
        }
    }
}
