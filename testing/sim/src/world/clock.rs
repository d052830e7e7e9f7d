//! A machine's monotonic clock, which never goes back while the machine is up.

use std::time::Duration;

use ed_raft::Time;

/// Rates are in thousandths of the true rate.
pub(super) const TRUE_RATE: u64 = 1000;
/// The slowest of these is just over nine tenths of the fastest, which is the most drift that the lease tolerates.
pub(super) const HONEST_RATES: [u64; 3] = [948, TRUE_RATE, 1052];
pub(super) const WILD_RATES: [u64; 6] = [1, 50, 300, TRUE_RATE, 3_000, 10_000];

#[derive(Clone, Copy)]
pub(super) struct Clock {
    /// The true time at which the clock was last set.
    set_at: Time,
    /// The clock's reading at that time.
    set_to: Time,
    rate: u64,
}

impl Clock {
    pub(super) fn new(set_at: Time, set_to: Time, rate: u64) -> Self {
        Self { set_at, set_to, rate }
    }

    pub(super) fn jump(&mut self, by: Duration) {
        self.set_to = self.set_to + by;
    }

    pub(super) fn is_wild(self) -> bool {
        !HONEST_RATES.contains(&self.rate)
    }

    pub(super) fn read(self, now: Time) -> Time {
        Time(self.set_to.0 + (now.0 - self.set_at.0) * self.rate / TRUE_RATE)
    }

    /// The true time at which the clock will first show `reading`.
    pub(super) fn reaches(self, reading: Time) -> Time {
        let span = reading.0.saturating_sub(self.set_to.0).saturating_mul(TRUE_RATE).div_ceil(self.rate);
        Time(self.set_at.0.saturating_add(span))
    }
}
