//! When a replication thread sends.
//!
//! A packet or a flush costs far more than the puts that it carries, so a leader lets writes gather. All a thread's shards
//! send at the same moments: at the next [`BATCH_INTERVAL`] when nobody is waiting, and sooner when a sync is.

use ed_raft::Time;

use super::Load;
use super::tuning::{BATCH_INTERVAL, FOLLOWED_INTERVAL};
use crate::replica::Urgency;

/// The times of one replication thread's rounds.
#[derive(Debug, Default)]
pub struct Rounds {
    /// The latest round that somebody waits for, which may be yet to come.
    awaited_at: Time,
    load: Load,
}

impl Rounds {
    /// When to collect from a shard that has become so urgent at `now`.
    pub fn due(&mut self, urgency: Urgency, now: Time) -> Time {
        match urgency {
            Urgency::Idle => Time::NEVER,
            Urgency::Writes => now.next_multiple_of(BATCH_INTERVAL),
            Urgency::Followed => now.next_multiple_of(FOLLOWED_INTERVAL),
            Urgency::Awaited => {
                if self.awaited_at < now {
                    self.awaited_at = now.max(self.awaited_at + self.load.sync_interval());
                }
                self.awaited_at
            }
            Urgency::Immediate => Time::ZERO,
        }
    }

    /// Spaces the rounds that somebody waits for by the thread's `load`.
    pub fn pace(&mut self, load: Load) {
        self.load = load;
    }
}
