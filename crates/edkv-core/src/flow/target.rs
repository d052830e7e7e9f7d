//! The queue that a limit aims for.
//!
//! Packets, flushes and wakings take time that does not depend on the bytes in flight. On a slow machine that time alone
//! exceeds [`TARGET_QUEUE`], and a limit that insisted on the target would carry less than the usual load. The backlog
//! would then never drain. So the target is longer for as long as the usual load needs that.

use std::time::Duration;

use ed_raft::Time;

use super::tuning::{INTERVAL, SCALE_DOWN_AFTER, TARGET_QUEUE, TARGET_UTILIZATION};

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Target {
    queue: Duration,
    /// The bytes a second that the peer took in the last few seconds without a limit.
    usual_rate: f32,
    /// The bytes that it has taken `since` the present interval began.
    bytes: u64,
    since: Time,
}

impl Target {
    pub(super) const LONGEST: Duration = INTERVAL.checked_div(2).expect("2 is not zero");

    pub(super) fn queue(&self) -> Duration {
        self.queue.clamp(TARGET_QUEUE, Self::LONGEST)
    }

    /// Takes in that the peer has flushed so many more `bytes`.
    pub(super) fn observe(&mut self, now: Time, bytes: u64, is_limited: bool) {
        self.bytes += bytes;
        let span = now - self.since;
        if span < INTERVAL {
            return;
        }
        let rate = self.bytes as f32 / span.as_secs_f32();
        (self.bytes, self.since) = (0, now);
        if !is_limited {
            self.usual_rate += (rate - self.usual_rate) * span.div_duration_f32(SCALE_DOWN_AFTER).min(1.0);
        }
        // A backlog drains only if there is some rate to spare.
        let is_short = is_limited && rate * TARGET_UTILIZATION < self.usual_rate;
        self.queue = if is_short { 2 * self.queue() } else { self.queue().mul_f32(TARGET_UTILIZATION) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The mean target and rate over 20 s of limited writes, after a usual load of 300,000 bytes a second. Each round
    /// trip takes `fixed` besides its bytes, of which a million take a second.
    fn limited(fixed: Duration) -> (Duration, u64) {
        let (mut target, mut queues, mut bytes) = (Target::default(), Duration::ZERO, 0);
        let mut times = (1..).map(|count| Time::ZERO + INTERVAL * count);
        times.by_ref().take(100).for_each(|now| target.observe(now, 30_000, false));
        for now in times.take(200) {
            let taken = (1e5 * target.queue().saturating_sub(fixed).div_duration_f32(target.queue())) as u64;
            (queues, bytes) = (queues + target.queue(), bytes + taken);
            target.observe(now, taken, true);
        }
        (queues / 200, bytes / 20)
    }

    #[test]
    fn a_target_is_short_unless_the_usual_load_needs_a_longer_one() {
        assert_eq!(limited(Duration::from_millis(1)), (TARGET_QUEUE, 750_000));
        // At `TARGET_QUEUE` this machine would carry nothing.
        let (queue, rate) = limited(Duration::from_millis(8));
        assert!(queue < INTERVAL / 4 && rate > 300_000, "{queue:?}, {rate}");
    }
}
