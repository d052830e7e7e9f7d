//! Whether a client is *light*, with so few calls that it may be one of thousands.
//!
//! Such clients all meet a handover or a failover at once. If each retried every millisecond, or sent its whole backlog
//! together, they would swamp the nodes, and delay the shards that have no trouble.

use std::time::{Duration, Instant};

/// Calls are counted over at least this long.
const PERIOD: Duration = Duration::from_millis(500);
/// A light client makes fewer calls than this in a period.
const MANY_CALLS: u64 = 1000;

/// A client is not light in its first period, so a short program meets no delay.
#[derive(Default)]
pub(super) struct Weight {
    /// When the period began, and the client's calls until then.
    period: Option<(Instant, u64)>,
    is_light: bool,
}

impl Weight {
    /// `calls` counts all the client's calls so far.
    pub(super) fn tick(&mut self, calls: u64, now: Instant) {
        let (began, calls_before) = *self.period.get_or_insert((now, calls));
        let has_many = calls - calls_before >= MANY_CALLS;
        if has_many || now - began >= PERIOD {
            (self.period, self.is_light) = (Some((now, calls)), !has_many);
        }
    }

    pub(super) fn is_light(&self) -> bool {
        self.is_light
    }
}
