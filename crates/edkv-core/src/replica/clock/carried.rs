//! The shard's time as it was last known, carried forward by the monotonic clock.
//!
//! A leader that hears two clocks which differ cannot tell from them which is wrong. But a range that once held the true
//! time still does, if it is widened for drift. A clock that is far ahead of that range is the wrong one. Otherwise the
//! doubt grows by up to two ninths of the time for which it lasts, and is not the wrong clock's whole error at once.

use super::WallTime;
use super::bounds::{ClockBounds, drift_in};
use crate::replica::Now;

/// A lease lets clock rates differ by a tenth. If the other clock is right, this node's has all of that error.
pub(super) const DRIFT_PARTS: u64 = 9;

/// Each end of the range, with the monotonic time in milliseconds at which that end was known.
#[derive(Clone, Copy)]
pub(super) struct Carried {
    earliest: (u64, u64),
    latest: (u64, u64),
    /// Whether the range was [in doubt](WallTime::is_in_doubt) when it was last known.
    pub(super) is_in_doubt: bool,
}

impl Carried {
    pub(super) const UNKNOWN: Self = Self { earliest: (0, 0), latest: (u64::MAX, 0), is_in_doubt: false };

    pub(super) fn succeeded_by(self, now: Now, time: WallTime) -> Self {
        Self {
            earliest: (time.earliest_ms, now.monotonic_ms()),
            latest: (time.latest_ms, now.monotonic_ms()),
            is_in_doubt: time.is_in_doubt(),
        }
    }

    /// A long gap between two readings may be a jump of the monotonic clock, so it does not advance the earlier end.
    pub(super) fn doubt_gap(&mut self, from: Now, to: Now) {
        self.earliest = (self.read(from).earliest_ms, to.monotonic_ms());
    }

    /// Moves the later end past a clock with these `bounds`, if that clock is beyond it.
    pub(super) fn make_room_for(&mut self, now: Now, bounds: ClockBounds) {
        let at = |offset| now.monotonic_ms().saturating_add_signed(offset);
        if self.read(now).latest_ms < at(bounds.low) {
            self.latest = (at(bounds.high), now.monotonic_ms());
        }
    }

    /// Whether a clock with these `bounds` is so far ahead of the range that it must be wrong. One that is behind is never
    /// ruled out, since keys would then expire by a time that no majority has reached.
    pub(super) fn rules_out(self, now: Now, bounds: ClockBounds) -> bool {
        let low = bounds.widened(edkv_store::TOLERATED_DOUBT_MS).low;
        self.read(now).latest_ms < now.monotonic_ms().saturating_add_signed(low)
    }

    /// The part of `heard` that the carried range allows. If there is none, the clocks that were heard overrule the range.
    pub(super) fn narrow(self, now: Now, heard: WallTime) -> WallTime {
        if heard.earliest_ms >= heard.latest_ms {
            return heard;
        }
        let WallTime { earliest_ms, latest_ms } = self.read(now);
        let is_overruled = earliest_ms > heard.latest_ms || latest_ms < heard.earliest_ms;
        match is_overruled {
            true => heard,
            false => {
                WallTime { earliest_ms: earliest_ms.max(heard.earliest_ms), latest_ms: latest_ms.min(heard.latest_ms) }
            }
        }
    }

    /// The time that has been reached, if one of two clocks is right. If only the earlier is far behind the range, it is the
    /// wrong one. The later one then limits what a fast monotonic clock can do, so less need be allowed for that.
    pub(super) fn reached_beside(self, now: Now, earlier_ms: u64, later_ms: u64) -> u64 {
        let between = earlier_ms.saturating_add(edkv_store::TOLERATED_DOUBT_MS)..later_ms;
        let is_between = between.contains(&self.read(now).earliest_ms);
        if is_between { self.with_drift(now, drift_in).earliest_ms.min(later_ms) } else { 0 }
    }

    /// Goes on from `time`. An end that was only carried keeps its origin, or rounding would hide the drift.
    pub(super) fn update(&mut self, now: Now, time: WallTime) {
        let (carried, new) = (self.read(now), self.succeeded_by(now, time));
        self.is_in_doubt = new.is_in_doubt;
        if !(carried.earliest_ms..=self.with_drift(now, drift_in).earliest_ms).contains(&time.earliest_ms) {
            self.earliest = new.earliest;
        }
        if time.latest_ms != carried.latest_ms {
            self.latest = new.latest;
        }
    }

    pub(super) fn read(self, now: Now) -> WallTime {
        self.with_drift(now, |ms| ms / DRIFT_PARTS)
    }

    fn with_drift(self, now: Now, drift_in: impl Fn(u64) -> u64) -> WallTime {
        let carry = |(unix_ms, then): (u64, u64)| {
            let now = now.monotonic_ms();
            let drift = drift_in(now.abs_diff(then));
            let slack = if mutant::on("carry-the-time-without-drift") { 0 } else { 2 + drift };
            (unix_ms.saturating_add_signed(now.wrapping_sub(then) as i64), slack)
        };
        let ((earliest, early_slack), (latest, late_slack)) = (carry(self.earliest), carry(self.latest));
        WallTime { earliest_ms: earliest.saturating_sub(early_slack), latest_ms: latest.saturating_add(late_slack) }
    }
}
