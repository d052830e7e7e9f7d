//! Asking less often, the longer that a shard gets nowhere.
//!
//! A shard may have stopped because its network is full. Questions cannot be gathered as calls are, so at a steady pace
//! they would take more packets than the shard did when it served, and keep it from starting again. The pause is a small
//! part of the time already lost, so a handover or a failover is noticed hardly any later.

use std::time::{Duration, Instant};

/// A pause is the time since the first attempt, divided by this.
const PARTS: u32 = 8;
const LONGEST_PAUSE: Duration = Duration::from_millis(100);

/// When the first attempt was made, and when the next may be.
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

    pub(super) fn note_attempt(&mut self, now: Instant) {
        let first = self.0.map_or(now, |(first, _)| first);
        self.0 = Some((first, now + LONGEST_PAUSE.min((now - first) / PARTS)));
    }
}
