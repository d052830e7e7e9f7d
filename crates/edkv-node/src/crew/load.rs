//! Measuring how hard a client thread works, and how much of that is for each of its connections.

use std::time::{Duration, Instant};

/// A thread takes stock this often, while it has work.
pub(super) const PERIOD: Duration = Duration::from_millis(10);
/// A turn counts as work for this long at most. One that took longer was probably kept off its core.
const LONGEST_TURN: Duration = Duration::from_millis(1);

/// Adds up the turns of one thread, or of one connection.
pub(super) struct Meter {
    since: Instant,
    worked: Duration,
}

impl Meter {
    pub(super) fn new(since: Instant) -> Self {
        Self { since, worked: Duration::ZERO }
    }

    /// Once a [`PERIOD`] or more has passed, returns the share of it that went on turns, and starts again.
    pub(super) fn count_turn(&mut self, began: Instant, ended: Instant) -> Option<f32> {
        self.worked += (ended - began).min(LONGEST_TURN);
        let span = ended - self.since;
        (span >= PERIOD).then(|| std::mem::replace(self, Self::new(ended)).worked.div_duration_f32(span))
    }
}

/// The share of its time that a thread spends on turns. The event loop's own work is left out, so a thread that has no
/// time to spare shows about 0.9.
#[derive(Clone, Copy)]
pub(super) struct Load {
    /// Over the last few periods or so: to notice a rush by.
    pub(super) latest: f32,
    /// Over the last twenty: to notice a lull by.
    pub(super) usual: f32,
    at: Instant,
}

impl Load {
    pub(super) fn none(at: Instant) -> Self {
        Self { latest: 0.0, usual: 0.0, at }
    }

    /// This load after a span, ending `now`, of which `share` was work.
    pub(super) fn followed_by(self, share: f32, now: Instant) -> Self {
        let periods = now.saturating_duration_since(self.at).div_duration_f32(PERIOD);
        let blend = |old: f32, memory: f32| share + (old - share) * (-periods / memory).exp();
        Self { latest: blend(self.latest, 1.5), usual: blend(self.usual, 20.0), at: now }
    }

    /// A thread reports only when it has turns, so one that is overdue has been idle.
    pub(super) fn as_of(self, now: Instant) -> Self {
        if now > self.at + 3 * PERIOD { self.followed_by(0.0, now) } else { self }
    }
}
