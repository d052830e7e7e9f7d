//! How far a disk lags. A leader measures that before it pauses its shard for a handover or a split.

use std::time::Duration;

use ed_raft::{Index, Time};

/// An index that the disk has not flushed, and since when it has been the goal.
#[derive(Default)]
pub(super) struct FlushCheck(Option<(Index, Time)>);

impl FlushCheck {
    /// If a disk that holds the log up to `flushed` has just reached an earlier call's `goal`, returns how long that took.
    pub(super) fn lag(&mut self, now: Time, goal: Index, flushed: Option<Index>) -> Option<Duration> {
        let (owed, since) = *self.0.get_or_insert((goal, now));
        self.0.take_if(|_| flushed >= Some(owed)).map(|_| now - since)
    }
}
