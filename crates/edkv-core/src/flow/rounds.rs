//! When a replication thread sends entries.
//!
//! A packet or a flush costs far more than the puts in it, so a leader batches writes. All of a thread's shards send
//! together, in a *round*: at the next multiple of [`BATCH_INTERVAL`], or sooner if a client is waiting.

use ed_raft::Time;

use super::Load;
use super::tuning::{BATCH_INTERVAL, FOLLOWED_INTERVAL};
use crate::replica::Urgency;

/// The times of one replication thread's rounds.
#[derive(Debug, Default)]
pub struct Rounds {
    /// The time of the latest round that a client waits for. The time may be in the future.
    awaited_at: Time,
    load: Load,
}

impl Rounds {
    /// When to poll a shard that reached `urgency` at `now`.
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

    /// Sets the thread's `load`, which determines the time between rounds that a client waits for.
    pub fn pace(&mut self, load: Load) {
        self.load = load;
    }
}
