//! How far keys may expire while some wall clock has stepped forward.
//!
//! A time is *confirmed* if every voter's clock has reached it by small steps, or a checked clock has reached it without a step. A new
//! process cannot know of a step before its start, so clocks that the shard has not checked confirm a time only as a majority.
//! A large step of every clock may come from one bad source, so [an operator](super::confirming) must confirm it.

use std::time::Duration;

use smallvec::SmallVec;

use super::bounds::ClockBounds;
use super::majority::MajorityClock;
use super::own::OwnClock;
use super::peers::HeardClock;
use crate::replica::Now;

/// The largest step that the voters can confirm by all making it. An ordinary correction by NTP is far smaller.
const SMALL_STEP_MS: u64 = 10_000;

/// One replica's wall clock, with what is known of its steps.
#[derive(Clone, Copy)]
pub(super) struct SteppedClock {
    bounds: ClockBounds,
    unconfirmed_ms: u64,
    is_checked: bool,
    is_voter: bool,
}

impl SteppedClock {
    /// Another voter's clock.
    pub(super) fn heard(HeardClock { bounds, unconfirmed_ms, is_checked, .. }: HeardClock) -> Self {
        Self { bounds, unconfirmed_ms, is_checked, is_voter: true }
    }

    pub(super) fn own(clock: OwnClock, now: Now, lease: Duration, is_voter: bool) -> Self {
        // Not `ClockBounds::OWN`, which would follow this clock through its next step.
        let bounds = ClockBounds::of_own(now).lasting(Duration::ZERO, lease);
        Self { bounds, unconfirmed_ms: clock.unconfirmed_ms, is_checked: clock.is_checked, is_voter }
    }

    fn before_steps(&self) -> ClockBounds {
        self.bounds.less(self.unconfirmed_ms)
    }

    fn before_large_steps(&self) -> ClockBounds {
        if self.unconfirmed_ms > SMALL_STEP_MS { self.before_steps() } else { self.bounds }
    }
}

/// The latest time that `clocks` confirm. `None` if no clock has an unconfirmed step.
pub(super) fn without_steps(
    clocks: impl Iterator<Item = SteppedClock> + Clone,
    majority: usize,
    is_everyone: bool,
) -> Option<ClockBounds> {
    if clocks.clone().all(|it| it.unconfirmed_ms == 0) || mutant::on("believe-a-step") {
        return None;
    }
    let clocks: SmallVec<[_; 8]> = clocks.collect();
    let voters = clocks.iter().filter(|it| it.is_voter).map(SteppedClock::before_steps);
    let by_a_majority = MajorityClock::of(false, voters, majority).earliest;
    let by_one = clocks.iter().filter(|it| it.is_checked).map(SteppedClock::before_steps);
    let by_all =
        clocks.iter().map(SteppedClock::before_large_steps).reduce(ClockBounds::earlier).filter(|_| is_everyone);
    Some(by_one.chain(by_all).fold(by_a_majority, ClockBounds::later))
}
