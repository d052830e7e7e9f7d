//! How hard one client thread is working, and what it does about that. Each thread decides for itself, once a period.

use std::time::{Duration, Instant};

const PERIOD: Duration = Duration::from_millis(10);
/// A turn counts as work for this long at most. One that took longer was probably kept off its core.
const LONGEST_TURN: Duration = Duration::from_millis(1);
/// A thread that has just been busier than `FULL` passes a third of its connections to one less busy than `ROOMY`.
const FULL: f32 = 0.9;
const ROOMY: f32 = 0.7;
/// A thread passes all its connections back once the threads before it could have carried the whole load, each no
/// busier than this, for a `LULL`. That is long, because a rush that has come once tends to come again.
const COMFORTABLE: f32 = 0.75;
const LULL: Duration = Duration::from_secs(5);
/// A thread polls only while it works for this share of the time anyway, which bounds the waste.
const DENSE: f32 = 0.3;

/// The share of its time that a thread spends on turns.
#[derive(Clone, Copy)]
pub(super) struct Load {
    /// Over the last two periods or so: to notice a rush by.
    latest: f32,
    /// Over the last twenty: to notice a lull by.
    usual: f32,
    at: Instant,
}

impl Load {
    pub(super) fn none(at: Instant) -> Self {
        Self { latest: 0.0, usual: 0.0, at }
    }

    /// This load after a span, ending `now`, of which `share` was work.
    fn followed_by(self, share: f32, now: Instant) -> Self {
        let periods = now.saturating_duration_since(self.at).div_duration_f32(PERIOD);
        let blend = |old: f32, memory: f32| share + (old - share) * (-periods / memory).exp();
        Self { latest: blend(self.latest, 1.0), usual: blend(self.usual, 20.0), at: now }
    }

    /// A thread reports only when it has turns, so one that is overdue has been idle.
    fn as_of(self, now: Instant) -> Self {
        if now > self.at + 3 * PERIOD { self.followed_by(0.0, now) } else { self }
    }
}

pub(super) struct Pace {
    load: Load,
    /// In the period that began at `load.at`.
    worked: Duration,
    /// How many connections have had a turn in this period.
    connections: usize,
    last_turn_ended: Instant,
    /// When it last found that the threads before it could not do without it.
    needed_at: Instant,
    plan: Plan,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Plan {
    Keep,
    ShareWith(usize),
    /// Deal the connections out to this many threads, from the first.
    LeaveTo(usize),
}

impl Pace {
    pub(super) fn new(now: Instant) -> Self {
        let (load, worked) = (Load::none(now), Duration::ZERO);
        Self { load, worked, connections: 0, last_turn_ended: now, needed_at: now, plan: Plan::Keep }
    }

    pub(super) fn is_dense(&self) -> bool {
        self.load.usual > DENSE
    }

    pub(super) fn last_turn_ended(&self) -> Instant {
        self.last_turn_ended
    }

    /// If this turn ends a period, returns the thread's new load.
    pub(super) fn count_turn(&mut self, began: Instant, ended: Instant) -> Option<Load> {
        self.last_turn_ended = ended;
        self.worked += (ended - began).min(LONGEST_TURN);
        let period = ended - self.load.at;
        if period < PERIOD {
            return None;
        }
        // After a long silence, this turn is most likely of a connection that was passed here because of a rush.
        if period > LULL {
            self.needed_at = ended;
        }
        self.load = self.load.followed_by(std::mem::take(&mut self.worked).div_duration_f32(period), ended);
        Some(self.load)
    }

    /// Decides what thread `me` does in the new period, given every thread's load.
    pub(super) fn plan(&mut self, me: usize, loads: &[Load], now: Instant) {
        let current = || loads.iter().map(|load| load.as_of(now));
        let threads_needed = (current().map(|load| load.usual).sum::<f32>() / COMFORTABLE).ceil().max(1.0) as usize;
        let is_full = loads[me].latest > FULL;
        if me < threads_needed || is_full {
            self.needed_at = now;
        }
        self.connections = 0;
        self.plan = match current().position(|load| load.latest < ROOMY) {
            Some(roomy) if is_full => Plan::ShareWith(roomy),
            _ if now - self.needed_at > LULL => Plan::LeaveTo(threads_needed),
            _ => Plan::Keep,
        };
    }

    /// Where a connection that has just had a turn should go, if anywhere. `last_period` is its own note of the period
    /// in which it was last asked about.
    pub(super) fn place(&mut self, last_period: &mut Option<Instant>) -> Option<usize> {
        if last_period.replace(self.load.at) == Some(self.load.at) {
            return None;
        }
        self.connections += 1;
        match self.plan {
            Plan::ShareWith(thread) if self.connections % 3 == 2 => Some(thread),
            Plan::LeaveTo(threads) => Some(self.connections % threads),
            Plan::ShareWith(_) | Plan::Keep => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Thread `me`, after the threads have been this busy for `span`.
    fn after(span: Duration, me: usize, busy: &[f32]) -> Pace {
        let start = Instant::now();
        let mut pace = Pace::new(start);
        for at in (1..=span.div_duration_f32(PERIOD) as u32).map(|period| start + PERIOD * period) {
            let loads: Vec<_> = busy.iter().map(|&share| Load { latest: share, usual: share, at }).collect();
            pace.plan(me, &loads, at);
        }
        pace
    }

    #[test]
    fn a_full_thread_shares_with_the_first_that_has_room() {
        assert_eq!(after(PERIOD, 0, &[0.95, 0.8, 0.1, 0.0]).plan, Plan::ShareWith(2));
        assert_eq!(after(PERIOD, 0, &[0.95, 0.8]).plan, Plan::Keep);
        assert_eq!(after(PERIOD, 0, &[0.7, 0.0]).plan, Plan::Keep);
    }

    #[test]
    fn it_shares_a_third_of_its_connections_but_never_its_only_one() {
        let mut pace = after(PERIOD, 0, &[0.95, 0.0]);
        let mut only = None;
        assert!((0..9).all(|_| pace.place(&mut only).is_none()));
        let others: Vec<_> = (0..5).map(|_| pace.place(&mut None)).collect();
        assert_eq!(others, [Some(1), None, None, Some(1), None]);
    }

    #[test]
    fn connections_go_back_only_after_a_lull_and_to_enough_threads() {
        assert_eq!(after(LULL / 2, 1, &[0.2, 0.2]).plan, Plan::Keep);
        assert_eq!(after(LULL * 2, 1, &[0.2, 0.2]).plan, Plan::LeaveTo(1));
        assert_eq!(after(LULL * 2, 1, &[0.4, 0.4]).plan, Plan::Keep);
        assert_eq!(after(LULL * 2, 3, &[0.25; 4]).plan, Plan::LeaveTo(2));
    }
}
