//! A *hearing*: the time for which one peer's letters may keep a lane from its rounds and its other peers.
//!
//! A round sends new writes, and listening finishes old ones. A lane that cannot do all of both must favour listening.
//! Then its own windows fill, and slow its own clients. Otherwise it falls behind as a follower, which slows nobody, and so
//! it stays behind. So the longer its rounds take, the longer it listens.

use std::cell::Cell;
use std::time::Duration;

use ed_raft::Time;

/// A hearing is so many times as long as the last round, within these bounds.
const PER_ROUND: u32 = 4;
const SHORTEST: Duration = Duration::from_millis(1);
const LONGEST: Duration = Duration::from_millis(25);
/// The clock runs on while the lane waits for a core, so a hearing reads at least this much. It is the answers to a few
/// rounds: with less, a busy machine's leader would send faster than it listened, and commit later and later.
const LEAST_BYTES: usize = 16 << 10;

thread_local! {
    static LENGTH: Cell<Duration> = const { Cell::new(SHORTEST) };
}

pub(crate) struct Hearing {
    ends_at: Time,
    read: usize,
}

impl Hearing {
    /// Sets the length of this thread's hearings, by how long its round `took`.
    pub(crate) fn follow_round(took: Duration) {
        LENGTH.set((took * PER_ROUND).clamp(SHORTEST, LONGEST));
    }

    pub(super) fn begin(now: Time) -> Self {
        Self { ends_at: now + LENGTH.get(), read: 0 }
    }

    /// Counts `bytes` as read, and says whether that ends the hearing.
    pub(super) fn ends_with(&mut self, bytes: usize, now: impl FnOnce() -> Time) -> bool {
        self.read += bytes;
        self.read >= LEAST_BYTES && now() > self.ends_at
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For how many milliseconds a peer that sends so many `bytes` in each is listened to, after a round that `took` so long.
    fn hearing_after(took: Duration, bytes: usize) -> u64 {
        Hearing::follow_round(took);
        let mut hearing = Hearing::begin(Time::ZERO);
        (1..).find(|&ms| hearing.ends_with(bytes, || Time::ZERO + Duration::from_millis(ms))).expect("hearings end")
    }

    #[test]
    fn a_hearing_grows_with_the_rounds_within_bounds_and_reads_enough() {
        let rounds = [0, 2, 1000].map(Duration::from_millis);
        assert_eq!(rounds.map(|took| hearing_after(took, LEAST_BYTES)), [2, 9, 26]);
        assert_eq!(hearing_after(Duration::ZERO, LEAST_BYTES / 64), 64);
    }
}
