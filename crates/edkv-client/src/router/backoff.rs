//! Backoff for the retries and leader lookups of a shard that makes no progress.
//!
//! A shard may have stalled because its network is saturated. Lookups cannot be batched as calls are, so at a fixed
//! rate they would use more packets than the shard's normal traffic, and would keep the shard from recovering. Each
//! pause is a small fraction of the time spent so far, so a leader transfer or a failover is detected almost as soon as
//! without backoff.

use std::time::{Duration, Instant};

/// A pause is the time since the first attempt, divided by this.
const PARTS: u32 = 8;
const LONGEST_PAUSE: Duration = Duration::from_millis(100);

/// The time of the first attempt, and the earliest time of the next.
#[derive(Clone, Copy, Default)]
pub(super) struct Backoff(Option<(Instant, Instant)>);

impl Backoff {
    pub(super) fn is_over(&self, now: Instant) -> bool {
        self.0.is_none_or(|(_, next)| now >= next)
    }

    /// The time since the first attempt.
    pub(super) fn age(&self, now: Instant) -> Duration {
        self.0.map_or(Duration::ZERO, |(first, _)| now - first)
    }

    /// Puts off the first attempt, unless that has been made or put off already.
    pub(super) fn begin_after(&mut self, pause: Duration, now: Instant) {
        self.0.get_or_insert((now, now + pause));
    }

    pub(super) fn note_attempt(&mut self, now: Instant) {
        let first = self.0.map_or(now, |(first, _)| first);
        self.0 = Some((first, now + LONGEST_PAUSE.min((now - first) / PARTS)));
    }
}
