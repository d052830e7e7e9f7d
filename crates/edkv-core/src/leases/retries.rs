//! The turns in which a node's replicas repeat their requests for votes.
//!
//! If the peers cannot handle the requests as fast as they come, every answer is late, no election ends, and the requests
//! go on for ever. No fixed rate suits every machine. So the more its replicas have lately retried, the slower a node lets them.

use std::time::Duration;

use ed_raft::Time;

use super::MANY_REPLICAS;

/// The shortest gap between two turns.
const RETRY_EVERY: Duration = Duration::from_micros(200);
/// Turns may come this early, which allows a burst.
const BURST: Duration = RETRY_EVERY.saturating_mul(128);
/// Each recent round, in which every replica retries once, makes the next this much longer.
const GROWTH_OF_A_ROUND: Duration = Duration::from_millis(40);
/// About how long a retry counts as recent. A round then grows to 0.63 s at most: the root of this times the growth.
const MEMORY: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Retries {
    /// When the turns that have been booked would end, with no burst.
    booked_until: Time,
    last_booking: Time,
    recent_rounds: f64,
}

impl Retries {
    /// Returns the next turn, on a node with so many `replicas`.
    pub(super) fn book(&mut self, now: Time, replicas: u64) -> Time {
        let share = if replicas < MANY_REPLICAS { 0.0 } else { 1.0 / replicas as f64 };
        let forgotten = (now - self.last_booking).div_duration_f64(MEMORY).min(1.0);
        self.last_booking = self.last_booking.max(now);
        self.recent_rounds = self.recent_rounds * (1.0 - forgotten) + share;
        let gap = GROWTH_OF_A_ROUND.mul_f64(self.recent_rounds * share).max(RETRY_EVERY);
        self.booked_until = now.max(self.booked_until) + gap;
        now + (self.booked_until - now).saturating_sub(BURST)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEARTBEAT: Duration = Duration::from_millis(40);

    /// So many of 64 replicas retry at each heartbeat for `seconds`. Returns the milliseconds between the last two retries of one.
    fn last_pause(retries: &mut Retries, leaderless: usize, seconds: std::ops::Range<u64>) -> u128 {
        let [start, end] = [seconds.start, seconds.end].map(|it| Time::ZERO + Duration::from_secs(it));
        let mut retried = std::collections::VecDeque::from(vec![start; leaderless]);
        loop {
            let last = retried.pop_front().unwrap();
            let turn = retries.book(last + HEARTBEAT, 64);
            if turn >= end {
                return (turn - last).as_millis();
            }
            retried.push_back(turn);
        }
    }

    #[test]
    fn elections_that_do_not_end_slow_down_to_a_bound_and_are_then_forgotten() {
        let retries = &mut Retries::default();
        assert!((200..400).contains(&last_pause(retries, 64, 0..1)));
        assert!((600..650).contains(&last_pause(retries, 64, 1..600)));
        assert_eq!(last_pause(retries, 4, 615..616), 40);
    }

    #[test]
    fn one_shard_with_no_quorum_is_not_slowed() {
        assert_eq!(last_pause(&mut Retries::default(), 1, 0..600), 40);
    }
}
