//! Measuring how hard a client thread works, and how much of that is for each of its connections.

use std::cell::Cell;
use std::time::{Duration, Instant};

/// A thread takes stock this often, while it has work.
pub(super) const PERIOD: Duration = Duration::from_millis(10);
/// A turn counts as work for this long at most. One that took longer was probably kept off its core.
const LONGEST_TURN: Duration = Duration::from_millis(1);
/// A thread that can give all its connections a turn in less than this has room, however busy it looks.
const LONGEST_PASS: Duration = Duration::from_micros(250);
/// Unless it spends more than this share of its time on the commands themselves, which no batching makes cheaper.
const MOST_RUNNING: f32 = 0.5;

thread_local! {
    /// The time that the turn under way has spent on commands.
    static RUNNING: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// Calls `run`, and counts that as time spent on commands.
pub(crate) fn running<T>(run: impl FnOnce() -> T) -> T {
    let began = Instant::now();
    let result = run();
    RUNNING.set(RUNNING.get() + began.elapsed());
    result
}

/// One turn of one connection.
#[derive(Clone, Copy)]
pub(super) struct Turn {
    pub(super) ended: Instant,
    worked: Duration,
    running: Duration,
}

impl Turn {
    /// The one that has just ended on this thread.
    pub(super) fn since(began: Instant) -> Self {
        let ended = Instant::now();
        Self { ended, worked: (ended - began).min(LONGEST_TURN), running: RUNNING.take().min(LONGEST_TURN) }
    }
}

/// Adds up the turns of one thread, or of one connection.
pub(super) struct Meter {
    since: Instant,
    worked: Duration,
    running: Duration,
    turns: u32,
}

/// What a [`Meter`] shows after a period.
#[derive(Clone, Copy)]
pub(super) struct Reading {
    /// The share of the time that went on turns. The event loop's own work is left out, so a thread that has no time to
    /// spare shows about 0.9.
    pub(super) share: f32,
    /// The part of that which went on commands, and not on reading and writing.
    running: f32,
    pub(super) mean_turn: Duration,
}

impl Meter {
    pub(super) fn new(since: Instant) -> Self {
        Self { since, worked: Duration::ZERO, running: Duration::ZERO, turns: 0 }
    }

    /// Once a [`PERIOD`] or more has passed, gives a reading and starts again.
    pub(super) fn count(&mut self, turn: Turn) -> Option<Reading> {
        self.worked += turn.worked;
        self.running += turn.running;
        self.turns += 1;
        let span = turn.ended - self.since;
        let Self { worked, running, turns, .. } =
            (span >= PERIOD).then(|| std::mem::replace(self, Self::new(turn.ended)))?;
        let [share, running] = [worked, running].map(|time| time.div_duration_f32(span));
        Some(Reading { share, running, mean_turn: worked / turns })
    }
}

impl Reading {
    /// How much of a thread this work needs, if one turn for each of its connections takes `pass`. A few connections
    /// that pipeline can keep a thread busy with small batches, and would only send larger ones if it had less time.
    pub(super) fn need(self, pass: Duration) -> f32 {
        self.share.min(pass.div_duration_f32(LONGEST_PASS).max(self.running / MOST_RUNNING))
    }
}

/// A share of one thread, smoothed.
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
