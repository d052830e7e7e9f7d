//! The bound on packets in flight to a follower, clocked by its answers.
//!
//! A network can be full of packets that are nearly empty, and a limit on bytes does nothing for that. So a follower whose
//! answers are overdue takes part in one round for each heartbeat, and no message is sent that another makes needless.

use ed_raft::{Body, Config, FollowerState, Time};

/// What a leader has lately sent to one follower.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Packets {
    /// The last round that the follower took part in.
    round_at: Time,
    probed_at: Time,
    is_paused: bool,
}

impl Packets {
    /// Begins a round, and decides whether the follower takes part. Its answers are overdue once two heartbeats are
    /// unanswered, beyond those that the shortest round trip accounts for.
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

    /// Whether to send a message of the round that took the follower's progress from `before` to `after`.
    pub(crate) fn passes(
        &mut self,
        now: Time,
        body: &Body,
        [before, after]: [&FollowerState; 2],
        config: &Config,
    ) -> bool {
        match body {
            Body::AppendEntries(_) if self.is_paused => false,
            // Entries stand in for a heartbeat while the follower's disk keeps up, which saves one answer of two.
            Body::AppendEntries(it) if it.entries.is_empty() => {
                after.sent == before.sent || before.flushed < before.sent
            }
            // Lease probes exist to overtake entries. In a queue that both connections share, they only double the packets.
            Body::LeaseProbe(_) => {
                let passes = after.answered > after.answered_append || now - self.probed_at >= config.lease / 2;
                self.probed_at = if passes { now } else { self.probed_at };
                passes
            }
            _ => true,
        }
    }
}
