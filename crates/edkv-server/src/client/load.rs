//! Measures the utilization of a client thread, and of each of its connections.

use std::cell::Cell;
use std::time::{Duration, Instant};

use edkv_core::flow::Scaler;
use edkv_core::flow::tuning::{LONGEST_POLL, MOST_RUNNING, SHORTEST_BATCH};

thread_local! {
    /// The time that the current poll has spent running commands, as opposed to reading and writing.
    static RUNNING: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// Adds `time` to the current poll's time in commands.
pub(crate) fn count_running(time: Duration) {
    RUNNING.set(RUNNING.get() + time);
}

/// The time that one poll of one connection took.
#[derive(Clone, Copy)]
pub(super) struct PollTime {
    pub(super) ended: Instant,
    worked: Duration,
    /// The estimated time if requests were batched. A few clients that pipeline keep a thread busy with system calls,
    /// and would gain nothing from a second thread.
    needed: Duration,
}

impl PollTime {
    /// Ends the poll that started at `began`. `served_at` is when the same connection last ran a request, and is updated
    /// if this poll ran one.
    pub(super) fn new(served_at: &mut Instant, began: Instant) -> Self {
        let ended = Instant::now();
        let [worked, running] = [ended - began, RUNNING.take()].map(|time| time.min(LONGEST_POLL));
        let if_batched = worked.mul_f32((ended - *served_at).div_duration_f32(SHORTEST_BATCH).min(1.0));
        if !running.is_zero() {
            *served_at = ended;
        }
        Self { ended, worked, needed: if_batched.max(running.div_f32(MOST_RUNNING)) }
    }
}

/// Sums the poll times of one thread, or of one connection.
pub(super) struct Meter {
    since: Instant,
    worked: Duration,
    needed: Duration,
}

/// A [`Meter`]'s result for one period.
#[derive(Clone, Copy)]
pub(super) struct Reading {
    /// The fraction of the period spent in polls. The event loop's own work is not counted, so a saturated thread shows
    /// about 0.9.
    pub(super) share: f32,
    /// The same fraction by [`PollTime::needed`]. It is at most `share`.
    pub(super) need: f32,
}

impl Meter {
    pub(super) fn new(since: Instant) -> Self {
        Self { since, worked: Duration::ZERO, needed: Duration::ZERO }
    }

    /// Adds `poll`. Once [`Scaler::REPORT_EVERY`] has passed, returns a reading and starts a new period.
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
