//! When a replication thread sends entries.
//!
//! A packet or a flush costs far more than the puts in it, so a leader batches writes. All of a thread's shards send
//! together, in a *round*: at the next multiple of [`BATCH_INTERVAL`], or sooner if a client is waiting.

use std::time::Duration;

use ed_raft::Time;

use super::Load;
use super::tuning::{BATCH_INTERVAL, FOLLOWED_INTERVAL};
use crate::replica::Urgency;

/// The times of one replication thread's rounds.
#[derive(Debug, Default)]
pub struct Rounds {
    /// The time of the latest round that a client waits for. The time may be in the future.
    awaited_at: Time,
    wanted_at: Time,
    load: Load,
    beat: Duration,
}

impl Rounds {
    /// When to poll a shard that reached `urgency` at `now`.
    pub fn due(&mut self, urgency: Urgency, now: Time) -> Time {
        if matches!(urgency, Urgency::Followed | Urgency::Awaited) {
            self.wanted_at = now;
        }
        match urgency {
            Urgency::Idle => Time::NEVER,
            Urgency::Writes => now.next_multiple_of(BATCH_INTERVAL),
            Urgency::Followed => now.next_multiple_of(FOLLOWED_INTERVAL),
            Urgency::Full | Urgency::Awaited => {
                if self.awaited_at < now {
                    let interval = self.load.sync_interval();
                    self.awaited_at = match self.beat >= interval {
                        true => now.next_multiple_of(self.beat),
                        false => now.max(self.awaited_at + interval),
                    };
                }
                self.awaited_at
            }
            Urgency::Immediate => Time::ZERO,
        }
    }

    /// When a client or a reader of the feed last waited for a round.
    pub fn wanted_at(&self) -> Time {
        self.wanted_at
    }

    /// Sets the thread's `load` and the node's [beat](super::Beat), which determine the time between rounds that a client waits for.
    pub fn pace(&mut self, load: Load, beat: Duration) {
        (self.load, self.beat) = (load, beat);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::flow::beat::for_requests;
    use crate::flow::tuning::LONGEST_BEAT;

    /// The microseconds at which the rounds of three syncs fall, beside other requests that take so many `cores`.
    fn rounds_beside(cores: f32) -> [u64; 3] {
        let mut rounds = Rounds::default();
        rounds.pace(Load::default(), for_requests(cores));
        [10_100, 10_200, 11_500].map(|micros| rounds.due(Urgency::Awaited, Time(micros * 1000)).0 / 1000)
    }

    #[test]
    fn a_full_batch_leaves_on_the_beat_but_hurries_no_flush() {
        let mut rounds = Rounds::default();
        rounds.pace(Load::default(), LONGEST_BEAT);
        assert_eq!((rounds.due(Urgency::Full, Time(1)), rounds.wanted_at()), (Time::ZERO + LONGEST_BEAT, Time::ZERO));
    }

    #[test]
    fn syncs_share_a_beat_only_as_far_as_other_requests_need_the_time() {
        assert_eq!(rounds_beside(0.01), [10_100, 10_350, 11_500]);
        assert_eq!(rounds_beside(0.1), [11_000, 11_000, 12_000]);
        assert_eq!(rounds_beside(3.0), [12_000; 3]);
    }
}
