//! How long a write waits to be sent when nobody is waiting for it.
//!
//! A lane sends a packet to each peer on every beat, however little is in it. So when the network is short of room, it
//! is the beat that fills it, until heartbeats queue for longer than a lease. The beat therefore slows down whenever
//! commits do. That makes room just when a machine has taken over from a zone that failed, or has been slowed by its
//! host. And it exposes little more to a failure, because the beat is never over half of what writes have waited anyway.

use std::time::Duration;

use ed_raft::Time;

/// The beat while all is well. The others are its doublings, so that lanes and heartbeats stay in step.
const USUAL: Duration = Duration::from_millis(10);
const MAX_DOUBLINGS: u32 = 2;
/// It quickens by one step after so long without a reason to be as slow as it is.
const CALM: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct SlowBeat {
    doublings: u32,
    needed_at: Time,
}

impl SlowBeat {
    pub(super) fn period(&self) -> Duration {
        USUAL * (1 << self.doublings)
    }

    /// Takes in how long the oldest write of a round has been waiting to commit.
    pub(super) fn observe(&mut self, waited: Duration, now: Time) {
        let beats = (waited / 2).as_nanos() / USUAL.as_nanos();
        let needed = beats.checked_ilog2().unwrap_or(0).min(MAX_DOUBLINGS);
        if needed >= self.doublings {
            *self = Self { doublings: needed, needed_at: now };
        } else if now - self.needed_at >= CALM {
            *self = Self { doublings: self.doublings - 1, needed_at: now };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The beat after some seconds in which a commit takes `commit_ms`, and every write has also waited out a beat.
    fn after(beat: &mut SlowBeat, now: &mut Time, commit_ms: u64) -> u128 {
        let end = *now + CALM * 8;
        while *now < end {
            *now = *now + beat.period();
            beat.observe(beat.period() + Duration::from_millis(commit_ms), *now);
        }
        beat.period().as_millis()
    }

    #[test]
    fn it_slows_with_commits_and_its_own_delay_does_not_keep_it_slow() {
        let (mut beat, mut now) = Default::default();
        assert_eq!(
            [9, 25, 35, 500, 35, 9].map(|commit_ms| after(&mut beat, &mut now, commit_ms)),
            [10, 10, 20, 40, 20, 10]
        );
    }
}
