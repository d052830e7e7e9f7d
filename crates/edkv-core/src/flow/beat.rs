//! A node's *beat*. Rounds that a client waits for, and flushes, fall on its multiples.
//!
//! A beat makes rounds fewer and larger, and each sync waits for it. So a node has one for only two reasons. Requests that
//! wait for no round may need the time. Or the rounds themselves take much of a core, as with many durable puts, and the
//! way to the followers is so long that a beat adds little to it.

use std::time::Duration;

use ed_raft::Time;

use super::tuning::{BEAT_ABOVE, BEAT_FOR_ROUNDS, INTERVAL, LONGEST_BEAT};

/// The beats that a node may have.
const BEATS: [Duration; 3] = [Duration::ZERO, LONGEST_BEAT.checked_div(2).unwrap(), LONGEST_BEAT];
/// The shortest round trip is forgotten after this long, since routes and members change.
const ROUND_TRIP_KEPT_FOR: Duration = Duration::from_secs(1);

/// The beat of a node on which requests that wait for no round take so many `cores`.
pub(super) fn for_requests(cores: f32) -> Duration {
    BEATS[usize::from(2.0 * cores >= BEAT_ABOVE) + usize::from(cores >= BEAT_ABOVE)]
}

/// The shortest round trip that has lately been seen.
#[derive(Clone, Copy, Debug, Default)]
pub struct Nearest {
    round_trip: Duration,
    until: Time,
}

impl Nearest {
    pub(super) fn note(&mut self, now: Time, round_trip: Duration) {
        if round_trip <= self.round_trip || now >= self.until {
            *self = Self { round_trip, until: now + ROUND_TRIP_KEPT_FOR };
        }
    }
}

/// What all of a node's workers share of its beat.
#[derive(Debug, Default)]
pub struct Beat {
    /// The place in [`BEATS`] that the cost of rounds calls for.
    level: usize,
    /// The level stays until the load shows its effect.
    kept_until: Time,
    nearest: Nearest,
}

impl Beat {
    /// The beat, when requests that wait for no round take `unhurried` cores, and `replication` takes so many. `nearest` is
    /// the calling worker's.
    pub fn review(&mut self, now: Time, unhurried: f32, replication: f32, nearest: Nearest) -> Duration {
        if now < nearest.until {
            self.nearest.note(now, nearest.round_trip);
        }
        if now >= self.kept_until {
            let rises = BEAT_FOR_ROUNDS.get(self.level).is_some_and(|it| replication > it.end);
            let falls = self.level > 0 && replication < BEAT_FOR_ROUNDS[self.level - 1].start;
            (self.level, self.kept_until) = (self.level + usize::from(rises) - usize::from(falls), now + INTERVAL);
        }
        // A client that waits for each put before the next loses as much of its rate as the beat adds to the round trip.
        let mut affordable = BEATS[..=self.level].iter().filter(|&&beat| 2 * beat <= self.nearest.round_trip);
        for_requests(unhurried).max(affordable.next_back().copied().unwrap_or_default())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The beat in milliseconds after each of the loads of `replication`, which last for a second.
    fn beats<const N: usize>(round_trip_ms: u64, replication: [f32; N]) -> [u128; N] {
        let (mut beat, mut nearest, mut now) = (Beat::default(), Nearest::default(), Time::ZERO);
        replication.map(|cores| {
            let reviews = (0..10).map(|_| {
                now = now + INTERVAL;
                nearest.note(now, Duration::from_millis(round_trip_ms));
                beat.review(now, 0.0, cores, nearest).as_millis()
            });
            reviews.fold(0, |_, last| last)
        })
    }

    #[test]
    fn costly_rounds_take_a_beat_which_outlasts_its_own_saving() {
        assert_eq!(beats(4, [0.3, 0.4, 0.2, 0.7, 0.3, 0.15, 0.05]), [0, 1, 1, 2, 2, 1, 0]);
    }

    #[test]
    fn rounds_take_no_beat_of_over_half_a_round_trip() {
        assert_eq!([1, 3, 4].map(|round_trip| beats(round_trip, [2.0])), [[0], [1], [2]]);
    }
}
