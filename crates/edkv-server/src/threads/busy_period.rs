//! Measures how long an event loop has run without going idle. That bounds how long any work has queued for the loop.

use std::cell::Cell;
use std::time::Duration;

use ed_raft::Time;
use edkv_core::flow::tuning::SHORTEST_BATCH;

use crate::clock;

#[derive(Clone, Copy)]
struct BusyPeriod {
    began: Time,
    parked_at: Time,
    /// The length of the previous busy period.
    previous: Duration,
}

thread_local! {
    static PERIOD: Cell<BusyPeriod> = const { Cell::new(BusyPeriod { began: Time::NEVER, parked_at: Time::ZERO, previous: Duration::ZERO }) };
}

pub(crate) fn on_park() {
    PERIOD.set(BusyPeriod { parked_at: clock::now().time, ..PERIOD.get() });
}

/// A loop also parks just to poll for events. Only a park of [`SHORTEST_BATCH`] or more ends a busy period.
pub(crate) fn on_unpark() {
    let (period, now) = (PERIOD.get(), clock::now().time);
    if now - period.parked_at >= SHORTEST_BATCH {
        PERIOD.set(BusyPeriod { began: now, previous: period.parked_at - period.began, ..period });
    }
}

/// The length of this thread's current busy period, or of the previous one if that was longer.
pub(crate) fn longest(now: Time) -> Duration {
    let period = PERIOD.get();
    period.previous.max(now - period.began)
}
