//! The range of times on which a majority of some clocks agree.

use std::time::Duration;

use ed_raft::Time;
use smallvec::SmallVec;

use super::WallTime;
use super::bounds::{ClockBounds, drift_in};
use crate::replica::Now;

/// A leader's bounds on both ends of its [`WallTime`]. Computed when reports arrive, so that commands need not.
#[derive(Clone, Copy)]
pub(super) struct MajorityClock {
    pub(super) earliest: ClockBounds,
    pub(super) latest: ClockBounds,
    /// The width of the widest bounds on another voter's clock.
    pub(super) widest_ms: u64,
    /// Whether the bounds rest on a majority's clocks.
    pub(super) has_majority: bool,
    /// Whether they do not because no report disproves a jump of the monotonic clock. A proof can lapse as its bounds age.
    pub(super) may_span_a_jump: bool,
    /// Whether the two ends are the only two clocks, of which one is right.
    pub(super) is_pair: bool,
    /// The monotonic clock when the bounds were combined.
    pub(super) at_ms: u64,
    /// When the first of the clocks loses its vote.
    pub(super) good_until: Time,
    /// This node's clocks when it last heard a majority.
    pub(super) own_when_heard: Option<Now>,
    /// Whether this came from [`Self::held`].
    pub(super) is_held: bool,
    /// Whether another voter's clock has no vote until the rest have reported again.
    pub(super) awaits_reports: bool,
    /// Set while a clock has stepped forward unconfirmed: the latest time by which a key may expire.
    pub(super) without_steps: Option<ClockBounds>,
}

/// The readings of this node's clocks at which a [`MajorityClock`] gives exactly this node's own time.
#[derive(Clone, Copy)]
pub(super) struct Agreement {
    bounds: ClockBounds,
    until: Time,
}

impl Agreement {
    pub(super) const NONE: Self = Self { bounds: ClockBounds::UNKNOWN, until: Time::ZERO };

    #[inline(always)]
    pub(super) fn holds(self, now: Now) -> bool {
        let is_within = self.bounds.overlaps(ClockBounds::of_own(now)) || mutant::on("trust-a-clock-that-once-agreed");
        now.time < self.until && is_within
    }
}

impl MajorityClock {
    pub(super) const OWN: Self = Self {
        earliest: ClockBounds::OWN,
        latest: ClockBounds::OWN,
        widest_ms: 0,
        has_majority: false,
        may_span_a_jump: false,
        is_pair: false,
        at_ms: 0,
        good_until: Time::NEVER,
        own_when_heard: None,
        is_held: false,
        awaits_reports: false,
        without_steps: None,
    };

    /// Combines voters' clocks, of which `votes` must agree on each end of the range. `own` says whether this
    /// node is a voter. `read` is monotonic in the bounds, so the nth lowest clock is given by the nth lowest bounds.
    pub(super) fn of(own: bool, others: impl Iterator<Item = ClockBounds> + Clone, votes: usize) -> Self {
        let widest_ms = others.clone().map(|it| it.high.abs_diff(it.low)).max().unwrap_or(0);
        let known = others.chain(own.then_some(ClockBounds::OWN));
        let (mut lows, mut highs): (SmallVec<[_; 8]>, SmallVec<[_; 8]>) = known.map(|it| (it.low, it.high)).unzip();
        lows.sort_unstable();
        highs.sort_unstable();
        let nth = |n: usize| Some(ClockBounds { low: *lows.get(n)?, high: highs[n] });
        Self {
            earliest: lows.len().checked_sub(votes).and_then(nth).unwrap_or(ClockBounds::UNKNOWN),
            latest: votes.min(lows.len()).checked_sub(1).and_then(nth).unwrap_or(ClockBounds::OWN),
            widest_ms,
            has_majority: lows.len() >= votes,
            is_pair: lows.len() == 2 && votes == 2,
            ..Self::OWN
        }
    }

    /// When other clocks overrule this node's, the range is widened by their uncertainty, so that no key expires early.
    pub(super) fn read(self, now: Now) -> WallTime {
        // The lease limits how far `now` is after the bounds, but a thread may have read its clock any time before them.
        let slack = drift_in(self.at_ms.saturating_sub(now.monotonic_ms()));
        let (earliest, latest) = (self.earliest.widened(slack).read(now), self.latest.widened(slack).read(now));
        let (own, margin) = (now.unix_ms, self.widest_ms + 2 * slack);
        WallTime {
            earliest_ms: if earliest < own { earliest.saturating_sub(margin) } else { earliest },
            latest_ms: if latest > own { latest.saturating_add(margin) } else { latest },
        }
    }

    /// This node's clock must lie within both bounds, and must not have stepped since the others were heard.
    pub(super) fn agreement(self, lease: Duration) -> Agreement {
        let steady =
            self.own_when_heard.map_or(ClockBounds::OWN, |it| ClockBounds::of_own(it).lasting(Duration::ZERO, lease));
        let low = steady.later(self.earliest).later(self.latest).low;
        let high = steady.earlier(self.earliest).earlier(self.latest).high;
        match self.without_steps {
            None => Agreement { bounds: ClockBounds { low, high }, until: self.good_until },
            Some(_) => Agreement::NONE,
        }
    }

    /// The range that this gave at `then`, carried forward by the monotonic clock alone, until a lease after `now`.
    pub(super) fn held(self, then: Now, now: Time, lease: Duration) -> Self {
        let WallTime { earliest_ms, latest_ms } = self.read(then);
        let around = |unix_ms| ClockBounds::of_own(Now { unix_ms, ..then }).lasting(now - then.time, lease);
        let (low, high) = (around(earliest_ms).low, around(latest_ms).high);
        let (earliest, latest) = (ClockBounds { low, high: low }, ClockBounds { low: high, high });
        Self { earliest, latest, widest_ms: 0, is_pair: false, is_held: true, ..self }
    }

    /// `earliest_ms`, unless only steps have brought the clocks that far.
    pub(super) fn doubting_steps(self, now: Now, earliest_ms: u64) -> u64 {
        let slack = || drift_in(self.at_ms.abs_diff(now.monotonic_ms()));
        self.without_steps.map_or(earliest_ms, |bounds| earliest_ms.min(bounds.widened(slack()).read_early(now)))
    }

    /// The wall clock to report. A leader reports the majority's time, so that a follower can detect its own wrong
    /// clock. But the next leader would take that for this clock's consent to a step.
    pub(super) fn corrected(self, now: Now) -> u64 {
        if self.without_steps.is_some() {
            return now.unix_ms;
        }
        now.unix_ms.max(self.earliest.read(now)).min(self.latest.read(now))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TRUE_MS: u64 = 1_000_000;

    /// Tries every minority of wrong clocks, and every set of reports that the leader may lack.
    #[test]
    fn the_true_time_is_in_the_range_and_is_all_of_it_once_the_right_clocks_are_known() {
        for (voters, case) in (1..=6).flat_map(|voters| (0..6u32.pow(voters)).map(move |case| (voters, case))) {
            let digit = |voter| case / 6u32.pow(voter) % 6;
            let clock = |voter| TRUE_MS - 5000 + 5000 * u64::from(digit(voter) % 3);
            let known: Vec<_> = (0..voters).filter(|&voter| voter == 0 || digit(voter) < 3).collect();
            let (majority, is_right) = (voters as usize / 2 + 1, |&voter: &u32| clock(voter) == TRUE_MS);
            if (0..voters).filter(is_right).count() < majority || known.len() < majority {
                continue;
            }
            let bounds = |&voter: &u32| ClockBounds { low: clock(voter) as i64, high: clock(voter) as i64 };
            let majority_clock = MajorityClock::of(true, known[1..].iter().map(bounds), majority);
            let time = majority_clock.read(Now { time: Time::ZERO, unix_ms: clock(0) });
            let range = time.earliest_ms..=time.latest_ms;
            assert!(range.contains(&TRUE_MS), "{voters} voters, case {case}: {range:?}");
            if known.iter().copied().filter(is_right).count() >= majority {
                assert_eq!(range, TRUE_MS..=TRUE_MS);
            }
        }
    }
}
