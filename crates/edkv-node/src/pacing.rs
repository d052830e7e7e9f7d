//! Keeping connections that send slow commands from taking the client threads away from all the others.
//!
//! The store bounds one command, but a pipeline or a pool can send any number that are just within the bound. So after
//! a slow command its connection *rests*, and all the rests of a node are queued end to end. Slow commands then run one
//! at a time, for at most half of the time, however many connections send them.

use std::cell::Cell;
use std::pin::Pin;
use std::task::Context;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::time::{Sleep, sleep_until};

use crate::clock;

/// A connection rests if it has used this much processor time at once...
const LONG_RUN: Duration = Duration::from_millis(2);
/// ...and this much for each command. A long pipeline of puts is not slow.
const SLOW_COMMAND: Duration = Duration::from_micros(100);

thread_local! {
    /// A recent reading of this thread's processor time, and when it was taken. Each costs a system call.
    static READING: Cell<Option<(Instant, Duration)>> = const { Cell::new(None) };
}

/// When a node's last rest ends.
#[derive(Default)]
pub(crate) struct Pacer(Mutex<Option<Instant>>);

/// One connection's rest, if it has one.
#[derive(Default)]
pub(crate) struct Rest(Option<Pin<Box<Sleep>>>);

/// Measures the processor time of a run of commands. Time spent waiting for a core is no fault of the connection's.
pub(crate) struct Run {
    began: Instant,
    /// The most processor time that the thread can have used by then.
    used_before: Duration,
}

impl Run {
    pub(crate) fn begin(began: Instant) -> Self {
        let recent = READING.get().filter(|&(at, _)| began - at < LONG_RUN / 4);
        let (at, used) = recent.unwrap_or_else(|| (began, clock::worked()));
        READING.set(Some((at, used)));
        Self { began, used_before: used + (began - at) }
    }
}

impl Pacer {
    /// The rest that a connection has earned by running so many `commands`, which `took` so long by the clock.
    pub(crate) fn rest_after(&self, run: Run, took: Duration, commands: u32) -> Option<Rest> {
        let used = (took >= LONG_RUN).then(|| clock::worked().saturating_sub(run.used_before))?;
        let until = (used >= LONG_RUN.max(SLOW_COMMAND * commands)).then(|| self.reserve(run.began, used))?;
        Some(Rest(Some(Box::pin(sleep_until(until.into())))))
    }

    fn reserve(&self, began: Instant, used: Duration) -> Instant {
        let mut last = self.0.lock();
        let until = last.map_or(began, |last| last.max(began)) + 2 * used;
        *last.insert(until)
    }
}

impl Rest {
    /// Whether the connection must run no command yet. If so, `cx` is woken when it may.
    pub(crate) fn is_pending(&mut self, cx: &mut Context) -> bool {
        self.0.take_if(|sleep| sleep.as_mut().poll(cx).is_ready());
        self.is_some()
    }

    pub(crate) fn is_some(&self) -> bool {
        self.0.is_some()
    }

    /// Moves its timer to the calling thread.
    pub(crate) fn move_here(&mut self) {
        self.0.iter_mut().for_each(|sleep| sleep.set(sleep_until(sleep.deadline())));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rests_are_queued_end_to_end_and_idle_time_earns_no_credit() {
        let (pacer, start, ms) = (Pacer::default(), Instant::now(), Duration::from_millis);
        let ends = [0, 0, 5, 1000].map(|began| pacer.reserve(start + ms(began), ms(10)) - start);
        assert_eq!(ends, [20, 40, 60, 1020].map(ms));
    }
}
