//! Holding the commit index at a point of the log, so that a host can line up the points of several groups.
//!
//! A held leader still accepts and replicates writes. Nobody learns that a later entry is durable, because every such
//! answer, on any replica, follows from the commit index. Delaying a commit is always safe.

use crate::{Index, Time};

/// While set, nothing beyond its point commits until its time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Hold(Option<(Index, Time)>);

impl Hold {
    pub(super) fn begin(&mut self, point: Index, until: Time) {
        // A hold is never extended, or repeated requests could stop all commits. The earlier point serves both callers.
        self.0.get_or_insert((point, until));
    }

    /// Ends the hold if it is at `point`. Returns whether it was.
    pub(super) fn release(&mut self, point: Index) -> bool {
        self.0.take_if(|(held, _)| *held == point).is_some()
    }

    /// Ends the hold if its time is up. Returns whether it was.
    pub(super) fn expire(&mut self, now: Time) -> bool {
        self.0.take_if(|(_, until)| now >= *until).is_some()
    }

    pub(super) fn is_off(self) -> bool {
        self.0.is_none()
    }

    pub(super) fn ends_at(self) -> Time {
        self.0.map_or(Time::NEVER, |(_, until)| until)
    }

    /// How far the log may commit, given that a quorum has flushed it up to `flushed`.
    pub(super) fn limit(self, flushed: Index) -> Index {
        self.0.map_or(flushed, |(point, _)| flushed.min(point))
    }
}
