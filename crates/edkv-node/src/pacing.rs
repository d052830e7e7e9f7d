//! Keeping connections that send slow commands from taking the client threads away from all the others.
//!
//! The store bounds one command, but a pipeline or a pool can send any number that are just within the bound. So after
//! a slow command its connection *rests*, and all the rests of a node are queued end to end. Slow commands then run one
//! at a time, for at most half of the time, however many connections send them.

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
/// After a run that was long by the clock, the processor time of so many more is measured. To measure every run would
/// take a system call, at which a busy machine gives the core to another thread.
const MEASURED_RUNS: u8 = 4;

/// When a node's last rest ends.
#[derive(Default)]
pub(crate) struct Pacer(Mutex<Option<Instant>>);

/// One connection's pace.
pub(crate) struct Pace<'a> {
    pacer: &'a Pacer,
    runs_to_measure: u8,
    rest: Option<Pin<Box<Sleep>>>,
}

impl Pacer {
    fn reserve(&self, began: Instant, used: Duration) -> Instant {
        let mut last = self.0.lock();
        let until = last.map_or(began, |last| last.max(began)) + 2 * used;
        *last.insert(until)
    }
}

impl<'a> Pace<'a> {
    pub(crate) fn new(pacer: &'a Pacer) -> Self {
        Self { pacer, runs_to_measure: 0, rest: None }
    }

    /// Calls `run`, which returns how many commands it ran, and begins a rest if they were slow. Time spent waiting for
    /// a core does not count. Returns how long `run` took.
    pub(crate) fn measure(&mut self, run: impl FnOnce() -> u32) -> Duration {
        let (used_before, began) = ((self.runs_to_measure > 0).then(clock::worked), Instant::now());
        let commands = run();
        let (took, slow) = (began.elapsed(), LONG_RUN.max(SLOW_COMMAND * commands));
        if took < slow {
            self.runs_to_measure = self.runs_to_measure.saturating_sub((commands > 0).into());
            return took;
        }
        self.runs_to_measure = MEASURED_RUNS;
        if let Some(used) = used_before.map(|before| clock::worked() - before).filter(|&used| used >= slow) {
            self.rest = Some(Box::pin(sleep_until(self.pacer.reserve(began, used).into())));
        }
        took
    }

    /// Whether the connection must run no command yet. If so, `cx` is woken when it may.
    pub(crate) fn must_rest(&mut self, cx: &mut Context) -> bool {
        self.rest.take_if(|sleep| sleep.as_mut().poll(cx).is_ready());
        self.rest.is_some()
    }

    /// Moves its timer to the calling thread.
    pub(crate) fn move_here(&mut self) {
        self.rest.iter_mut().for_each(|sleep| sleep.set(sleep_until(sleep.deadline())));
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

    /// Runs `commands` that `spend` 3 ms in all, and says whether the connection then has a rest.
    fn rests_after(pace: &mut Pace, commands: u32, spend: fn(Duration)) -> bool {
        pace.measure(|| {
            spend(Duration::from_millis(3));
            commands
        });
        pace.rest.take().is_some()
    }

    #[tokio::test]
    async fn slow_commands_earn_a_rest_but_a_long_pipeline_or_a_wait_for_a_core_does_not() {
        let compute = |time| {
            let until = clock::worked() + time;
            while clock::worked() < until {}
        };
        let pacer = Pacer::default();
        let mut pace = Pace::new(&pacer);
        assert!((0..3).all(|_| !rests_after(&mut pace, 1, std::thread::sleep)));
        assert!(!rests_after(&mut pace, 1000, compute));
        assert!(rests_after(&mut pace, 1, compute));
    }
}
