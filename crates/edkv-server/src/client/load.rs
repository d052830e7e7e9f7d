//! Measuring how hard a client thread works, and how much of that is for each of its connections.

use std::cell::Cell;
use std::time::{Duration, Instant};

use edkv_core::flow::Scaler;
use edkv_core::flow::tuning::{AMPLE_GAP, LONGEST_POLL, MOST_RUNNING};

thread_local! {
    /// The time that the stint under way has spent on commands.
    static RUNNING: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// Counts `time` as spent on commands.
pub(crate) fn count_running(time: Duration) {
    RUNNING.set(RUNNING.get() + time);
}

/// One connection's use of its thread, from when it is polled until it has to wait or lets others run.
#[derive(Clone, Copy)]
pub(super) struct PollTime {
    pub(super) ended: Instant,
    worked: Duration,
    /// How much of a thread's time it is worth. A few connections that pipeline can keep one busy without needing to.
    needed: Duration,
}

impl PollTime {
    /// The one that has just ended on this thread, of a connection whose last stint ended at `previous`.
    pub(super) fn new(previous: Instant, began: Instant) -> Self {
        let ended = Instant::now();
        let [worked, running] = [ended - began, RUNNING.take()].map(|time| time.min(LONGEST_POLL));
        let if_batched = worked.mul_f32((ended - previous).div_duration_f32(AMPLE_GAP).min(1.0));
        Self { ended, worked, needed: if_batched.max(running.div_f32(MOST_RUNNING)) }
    }
}

/// Adds up the stints of one thread, or of one connection.
pub(super) struct Meter {
    since: Instant,
    worked: Duration,
    needed: Duration,
}

/// What a [`Meter`] shows after a period.
#[derive(Clone, Copy)]
pub(super) struct Reading {
    /// The share of the time that went on stints. The event loop's own work is left out, so a thread that has no time to
    /// spare shows about 0.9.
    pub(super) share: f32,
    /// As much of that as was needed.
    pub(super) need: f32,
}

impl Meter {
    pub(super) fn new(since: Instant) -> Self {
        Self { since, worked: Duration::ZERO, needed: Duration::ZERO }
    }

    /// Once a [period](Scaler::REPORT_EVERY) or more has passed, gives a reading and starts again.
    pub(super) fn count(&mut self, poll: PollTime) -> Option<Reading> {
        self.worked += poll.worked;
        self.needed += poll.needed;
        let span = poll.ended - self.since;
        let Self { worked, needed, .. } =
            (span >= Scaler::REPORT_EVERY).then(|| std::mem::replace(self, Self::new(poll.ended)))?;
        let [share, need] = [worked, needed.min(worked)].map(|time| time.div_duration_f32(span));
        Some(Reading { share, need })
    }
}
