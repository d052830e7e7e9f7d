//! This node's clocks, and the steps that show between its wall clock and its monotonic clock.

use std::time::Duration;

use ed_raft::Time;

use super::WallTime;
use super::bounds::{drift_in, has_stepped};
use crate::replica::Now;

/// A step is confirmed once the time by which keys expire is within this much of the wall clock.
const CONFIRMED_WITHIN_MS: u64 = 1000;

#[derive(Clone, Copy)]
pub(crate) struct OwnClock {
    /// The latest reading. Readings may arrive out of order.
    pub(crate) latest: Now,
    /// When a reading last showed that the wall clock had been set.
    pub(super) stepped_at: Option<Time>,
    /// How far the wall clock has stepped forward, beyond what the shard has confirmed.
    pub(super) unconfirmed_ms: u64,
    /// How much of that was never seen, and only allows for drift.
    allowed_ms: u64,
    /// Whether the shard has found that the wall clock, less `unconfirmed_ms`, is not ahead. Until then the clock may have
    /// stepped before this process began.
    pub(super) is_checked: bool,
}

impl OwnClock {
    pub(crate) fn new(now: Now) -> Self {
        let is_checked = mutant::on("trust-a-new-process-clock");
        Self { latest: now, stepped_at: None, unconfirmed_ms: 0, allowed_ms: 0, is_checked }
    }

    /// A node's clock, which owes `unconfirmed_ms` to steps forward.
    pub(crate) fn after_steps(now: Now, unconfirmed_ms: u64) -> Self {
        Self { unconfirmed_ms, ..Self::new(now) }
    }

    /// How much of the reading `now` is owed to steps that have not been confirmed.
    pub(crate) fn unconfirmed_at(self, now: Now, lease: Duration) -> u64 {
        self.with_step(now, lease).unconfirmed_ms
    }

    /// This clock with any step that the reading `now` shows.
    pub(super) fn with_step(self, now: Now, lease: Duration) -> Self {
        let has_stepped = has_stepped(self.latest, now, lease);
        if !has_stepped && self.unconfirmed_ms == 0 {
            return self;
        }
        let offset = |it: Now| it.unix_ms.wrapping_sub(it.monotonic_ms()) as i64;
        let (step, gap) =
            (offset(now).saturating_sub(offset(self.latest)), now.monotonic_ms().abs_diff(self.latest.monotonic_ms()));
        // Drift between the two readings may hide part of a step forward, or after a pause the whole of a small one.
        let may_have_stepped = has_stepped || gap > lease.as_millis() as u64 || step > 2 + drift_in(gap) as i64;
        if !may_have_stepped {
            return self;
        }
        let unconfirmed_ms = self.unconfirmed_ms.saturating_add_signed(step.saturating_add_unsigned(drift_in(gap)));
        let allowed_ms = (self.allowed_ms.min(self.unconfirmed_ms) + drift_in(gap)).min(unconfirmed_ms);
        // The allowances must not outlast a step that has been undone, however long they have been adding up.
        let is_set_back = has_stepped && step < 0 && unconfirmed_ms - allowed_ms <= CONFIRMED_WITHIN_MS;
        let dropped_ms = if is_set_back { allowed_ms } else { 0 };
        Self {
            stepped_at: has_stepped.then_some(now.time.max(self.latest.time)).or(self.stepped_at),
            unconfirmed_ms: unconfirmed_ms - dropped_ms,
            allowed_ms: allowed_ms - dropped_ms,
            ..self
        }
    }

    /// Moves on to `now`, with no allowance for a step, if the node has watched its clocks `since` the last reading or earlier.
    pub(super) fn note_watched(&mut self, now: Now, since: Time) {
        if (since..=now.time).contains(&self.latest.time) {
            self.latest = now;
        }
    }

    pub(crate) fn note_time(&mut self, now: Now, lease: Duration) {
        if now.time >= self.latest.time {
            *self = Self { latest: now, ..self.with_step(now, lease) };
        }
    }

    /// Takes on the steps that the `node` has seen since it started. A new replica has seen none, and so would confirm them.
    pub(super) fn inherit_steps(&mut self, node: Self) {
        if !self.is_checked {
            self.unconfirmed_ms = self.unconfirmed_ms.max(node.unconfirmed_ms);
        }
    }

    /// Compares the wall clock with the shard's time. A clock that a majority outvotes as ahead is doubted like one that has
    /// stepped, since it may have done so before this process began.
    ///
    /// `shard` is the time as of `at`. Any clock is ahead of a time that has waited for a paused process.
    pub(super) fn compare(&mut self, at: Time, shard: WallTime) {
        let is_fresh = self.latest.time - at <= Duration::from_millis(CONFIRMED_WITHIN_MS / 2);
        let ahead_of = |ms: u64| self.latest.unix_ms.saturating_sub(ms);
        if ahead_of(shard.earliest_ms) <= CONFIRMED_WITHIN_MS {
            (self.unconfirmed_ms, self.is_checked) = (0, true);
        } else if is_fresh && ahead_of(shard.latest_ms) > CONFIRMED_WITHIN_MS {
            (self.unconfirmed_ms, self.is_checked) = (self.unconfirmed_ms.max(ahead_of(shard.earliest_ms)), true);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A lone replica has no ticket, and reads its clocks once a second while it sleeps.
    #[test]
    fn a_step_that_is_undone_after_many_gaps_leaves_nothing_to_confirm() {
        let at = |second: u64, step_ms: u64| Now {
            time: Time::ZERO + Duration::from_secs(second),
            unix_ms: second * 1000 + step_ms,
        };
        let mut clock = OwnClock::new(at(0, 0));
        (1..200).for_each(|second| clock.note_time(at(second, 60_000), Duration::from_millis(200)));
        assert!(clock.unconfirmed_ms >= 60_000);
        clock.note_time(at(200, 0), Duration::from_millis(200));
        assert_eq!(clock.unconfirmed_ms, 0);
    }
}
