//! The queue that a limit aims for.
//!
//! Packets, flushes and wakings take time that does not depend on the bytes in flight. On a slow machine that time alone
//! exceeds [`TARGET_QUEUE`], and a limit that insisted on the target would carry almost nothing. So the target is longer
//! for as long as a shorter one would cost too much of the best rate.

use std::time::Duration;

use ed_raft::Time;

use super::tuning::{INTERVAL, TARGET_QUEUE, TARGET_UTILIZATION};

/// A limit begins with this target, so that it first learns what the peer can take, and drains the backlog of a hiccup.
const LONGEST: Duration = INTERVAL.checked_div(4).expect("4 is not zero");

#[derive(Clone, Copy, Debug)]
pub(super) struct Target {
    queue: Duration,
    /// The most bytes a second that the peer has taken in an [`INTERVAL`], since the limit was set.
    best_rate: f32,
    /// The bytes that it has taken `since` the present interval began.
    bytes: u64,
    since: Time,
}

impl Target {
    pub(super) fn new(now: Time) -> Self {
        Self { queue: LONGEST, best_rate: 0.0, bytes: 0, since: now }
    }

    pub(super) fn queue(&self) -> Duration {
        self.queue
    }

    /// Takes in that the peer has flushed so many more `bytes`.
    pub(super) fn observe(&mut self, now: Time, bytes: u64) {
        self.bytes += bytes;
        if now - self.since < INTERVAL {
            return;
        }
        let rate = self.bytes as f32 / (now - self.since).as_secs_f32();
        (self.bytes, self.since, self.best_rate) = (0, now, self.best_rate.max(rate));
        if rate >= self.best_rate * TARGET_UTILIZATION {
            self.queue = self.queue.mul_f32(TARGET_UTILIZATION).max(TARGET_QUEUE);
        } else if self.queue < LONGEST {
            self.queue = self.queue.div_f32(TARGET_UTILIZATION).min(LONGEST);
        } else {
            // No queue brings that rate back: the peer has become slower, or others share it.
            self.best_rate = rate;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The mean target and rate of the second half of `seconds`. Each round trip takes `fixed` besides its bytes, of which
    /// a million take a second.
    fn settle(target: &mut Target, now: &mut Time, fixed: Duration, seconds: u32) -> (Duration, f32) {
        let (mut queues, mut rates) = (Duration::ZERO, 0.0);
        for interval in 0..seconds * 10 {
            let rate = 1e6 * target.queue().saturating_sub(fixed).div_duration_f32(target.queue());
            *now = *now + INTERVAL;
            target.observe(*now, (rate / 10.0) as u64);
            if interval >= seconds * 5 {
                (queues, rates) = (queues + target.queue(), rates + rate);
            }
        }
        (queues / (seconds * 5), rates / (seconds * 5) as f32)
    }

    #[test]
    fn a_target_is_short_on_a_fast_machine_and_keeps_most_of_the_rate_on_a_slow_one() {
        let (mut target, mut now) = (Target::new(Time::ZERO), Time::ZERO);
        assert_eq!(settle(&mut target, &mut now, Duration::from_micros(500), 4).0, TARGET_QUEUE);
        // At `TARGET_QUEUE` this machine would carry nothing, and at the longest target it carries 680,000.
        let (queue, rate) = settle(&mut target, &mut now, Duration::from_millis(8), 20);
        assert!(queue < LONGEST && rate > 450_000.0, "{queue:?}, {rate}");
        assert_eq!(settle(&mut target, &mut now, Duration::from_micros(500), 4).0, TARGET_QUEUE);
    }
}
