//! The deadline of a link's writes. The network can deliver a write long after its client has given up, and so after
//! another client's later write. So the node runs no write past a time on its own clock, and the client reports a write
//! as unknown only once that time has passed.
//!
//! The two clocks need not agree. The client keeps a time that the node's clock has certainly reached, from the replies
//! to `ED.DEADLINE`. A write that comes too late is refused and sent again, so a short deadline costs only time.

use std::time::{Duration, Instant};

/// What a write gets for its way to the node, on top of twice the slowest recent reply. It is about one failover, so
/// that a crash does not keep its writes' callers for much longer than any others.
const LEAST_TIME: Duration = Duration::from_millis(200);
/// How long a slow reply counts as recent.
const MEMORY: Duration = Duration::from_secs(5);
/// The node's clock may be slower than ours by one part in this many. That is twice what NTP can do to two clocks.
const DRIFT: u32 = 500;
/// The node's times are rounded down to this.
const TICK: Duration = Duration::from_millis(1);

pub(crate) struct Deadline {
    /// A time that the node's clock had reached by the instant.
    reached: (Duration, Instant),
    /// The last deadline that was sent, on the node's clock. Zero until the link's first write.
    sent: Duration,
    /// When the last deadline that the node has answered for passes. That one binds the oldest unanswered requests.
    pub(super) confirmed: Instant,
    slowest_reply: (Duration, Instant),
}

impl Deadline {
    /// From a node's first answer about its time, to a question that was sent at `asked`.
    pub(crate) fn new(node_ms: u64, asked: Instant, now: Instant) -> Self {
        let reached = (Duration::from_millis(node_ms), now);
        Self { reached, sent: Duration::ZERO, confirmed: now, slowest_reply: (now - asked, now) }
    }

    fn node_time(&self, now: Instant) -> Duration {
        let since = now - self.reached.1;
        self.reached.0 + since - since / DRIFT
    }

    /// Notes a later answer. One that was slow on its way back shows an early time, so it does not replace a better one.
    pub(super) fn hear_time(&mut self, node_ms: u64, asked: Instant, now: Instant) {
        let shown = Duration::from_millis(node_ms);
        self.reached = (self.node_time(now).clamp(shown, shown + TICK + (now - asked)), now);
    }

    pub(super) fn note_reply(&mut self, took: Duration, now: Instant) {
        if took > self.slowest_reply.0 || now - self.slowest_reply.1 > MEMORY {
            self.slowest_reply = (took, now);
        }
    }

    pub(super) fn is_set(&self) -> bool {
        !self.sent.is_zero()
    }

    /// The deadline to send ahead of a write, in milliseconds, unless the last one is neither too near nor too far.
    /// `backlog` is what the write may need to get past the link's earlier requests, however short the `reply_timeout`.
    pub(super) fn renew(&mut self, backlog: Duration, reply_timeout: Duration, now: Instant) -> Option<u128> {
        let needed = (LEAST_TIME + 2 * self.slowest_reply.0).min(reply_timeout * 3 / 4).max(backlog);
        let earliest = self.node_time(now) + needed;
        (self.sent < earliest || self.sent > earliest + reply_timeout / 4).then(|| {
            self.sent = earliest + needed.min(reply_timeout / 2) / 4;
            self.sent.as_millis()
        })
    }

    /// When the last deadline that was sent has certainly passed.
    pub(super) fn passes_at(&self) -> Instant {
        let left = self.sent.saturating_sub(self.reached.0);
        self.reached.1 + left + left / (DRIFT - 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const REPLY_TIMEOUT: Duration = Duration::from_secs(3);

    /// Each round renews the deadline over a link with random delays, to a node whose clock is as slow as is allowed.
    #[test]
    fn the_nodes_clock_has_passed_the_deadline_when_the_client_says_so() {
        for mut rng in (0..200).map(fastrand::Rng::with_seed) {
            let (start, offset) = (Instant::now(), rng.u64(..1 << 40));
            let node_ms = |at: Instant| offset + ((at - start) - (at - start) / DRIFT).as_millis() as u64;
            let mut delay = |most_ms: u64| Duration::from_micros(rng.u64(..1000 * most_ms));
            let mut now = start + delay(500);
            let mut deadline = Deadline::new(node_ms(start), start, now);
            for _ in 0..50 {
                let asked = now + delay(100_000);
                let Some(sent) = deadline.renew(Duration::ZERO, REPLY_TIMEOUT, asked) else { continue };
                assert!(u128::from(node_ms(deadline.passes_at())) >= sent);
                assert!(deadline.passes_at() <= asked + REPLY_TIMEOUT);
                let arrived = asked + delay(500);
                now = arrived + delay(500);
                deadline.hear_time(node_ms(arrived), asked, now);
                deadline.note_reply(now - asked, now);
            }
        }
    }

    #[test]
    fn the_deadline_comes_down_again_after_a_backlog() {
        let start = Instant::now();
        let (mut deadline, later) = (Deadline::new(7, start, start), start + Duration::from_secs(1));
        deadline.renew(Duration::from_secs(24), REPLY_TIMEOUT, start);
        deadline.renew(Duration::ZERO, REPLY_TIMEOUT, later);
        assert!(deadline.passes_at() <= later + REPLY_TIMEOUT);
    }

    #[test]
    fn a_busy_link_renews_its_deadline_twenty_times_a_second() {
        let start = Instant::now();
        let mut deadline = Deadline::new(7, start, start);
        let times = (0..100_000).map(|put| start + Duration::from_micros(10 * put));
        assert_eq!(times.filter_map(|now| deadline.renew(Duration::ZERO, REPLY_TIMEOUT, now)).count(), 20);
    }
}
