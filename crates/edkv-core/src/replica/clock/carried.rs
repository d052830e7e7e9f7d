//! The shard's time as it was last known, carried forward by the monotonic clock.
//!
//! A leader that hears two clocks which differ cannot tell from them which is wrong. But a range that once held the true
//! time still does, if it is widened for drift. So the doubt grows by an eighth of the time for which it lasts, and is not
//! the wrong clock's whole error at once.

use super::WallTime;
use super::bounds::drift_in;
use crate::replica::Now;

/// Each end of the range, with the monotonic time in milliseconds at which that end was known.
#[derive(Clone, Copy)]
pub(super) struct Carried {
    earliest: (u64, u64),
    latest: (u64, u64),
    /// Set while the range is in doubt: see [`Self::doubtful_from_ms`].
    pub(super) doubtful_from_ms: Option<u64>,
}

impl Carried {
    pub(super) const UNKNOWN: Self = Self { earliest: (0, 0), latest: (u64::MAX, 0), doubtful_from_ms: None };

    pub(super) fn succeeded_by(self, now: Now, time: WallTime) -> Self {
        Self {
            earliest: (time.earliest_ms, now.monotonic_ms()),
            latest: (time.latest_ms, now.monotonic_ms()),
            doubtful_from_ms: time.is_in_doubt().then(|| self.doubtful_from_ms(now, time)),
        }
    }

    /// The earliest deadline that `time` leaves in doubt. If the doubt began with a jump of the later end, that is where the
    /// end landed: no time has passed for the deadlines that it skipped.
    pub(super) fn doubtful_from_ms(self, now: Now, time: WallTime) -> u64 {
        let landing_ms = time.latest_ms.saturating_sub(edkv_store::TOLERATED_DOUBT_MS);
        self.doubtful_from_ms.unwrap_or(if landing_ms > self.read(now).latest_ms { landing_ms } else { 0 })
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

    /// Goes on from `time`. An end that was only carried keeps its origin, or rounding would hide the drift.
    pub(super) fn update(&mut self, now: Now, time: WallTime) {
        let (carried, new) = (self.read(now), self.succeeded_by(now, time));
        self.doubtful_from_ms = new.doubtful_from_ms;
        if time.earliest_ms != carried.earliest_ms {
            self.earliest = new.earliest;
        }
        if time.latest_ms != carried.latest_ms {
            self.latest = new.latest;
        }
    }

    pub(super) fn read(self, now: Now) -> WallTime {
        let carry = |(unix_ms, then): (u64, u64)| {
            let now = now.monotonic_ms();
            let slack = if mutant::on("carry-the-time-without-drift") { 0 } else { 2 + drift_in(now.abs_diff(then)) };
            (unix_ms.saturating_add_signed(now.wrapping_sub(then) as i64), slack)
        };
        let ((earliest, early_slack), (latest, late_slack)) = (carry(self.earliest), carry(self.latest));
        WallTime { earliest_ms: earliest.saturating_sub(early_slack), latest_ms: latest.saturating_add(late_slack) }
    }
}
