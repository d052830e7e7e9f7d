//! The time by which keys expire: that of a majority of the voters' wall clocks.

use std::time::Duration;

use super::Now;

/// Bounds on another node's wall clock, as milliseconds to add to this node's monotonic clock. They stay true when
/// this node's own wall clock jumps.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct ClockBounds {
    low: i64,
    high: i64,
}

impl ClockBounds {
    /// The bounds on a clock that read `unix_ms` at some moment between `since_ms` and `now`, unless that span is over
    /// `longest`. Each bound has slack for the rounding to milliseconds.
    pub(super) fn measure(unix_ms: u64, since_ms: u64, now: Now, longest: Duration) -> Option<Self> {
        let span = now.monotonic_ms().checked_sub(since_ms).filter(|&span| Duration::from_millis(span) <= longest)?;
        let low = i64::try_from(unix_ms).ok()? - now.monotonic_ms() as i64;
        Some(Self { low: low - 1, high: low.saturating_add(span as i64 + 1) })
    }

    /// Keeps what an earlier measurement showed too, unless the two differ because the clock has been set or has drifted.
    pub(super) fn narrowed_by(self, earlier: Option<Self>) -> Self {
        let both = earlier.map(|earlier| Self { low: self.low.max(earlier.low), high: self.high.min(earlier.high) });
        both.filter(|both| both.low <= both.high).unwrap_or(self)
    }
}
