//! Whether a disk keeps up with the commits. A leader asks that before it pauses its shard for a handover or a split.

use ed_raft::{Index, Replica, Time};

/// An index that the disk has not flushed, and a time by which that index had committed.
#[derive(Default)]
pub(super) struct FlushCheck(Option<(Index, Time)>);

impl FlushCheck {
    /// Whether a disk that holds the log up to `flushed` has just flushed an entry within half a lease of its commit.
    pub(super) fn is_prompt(&mut self, now: Time, replica: &Replica, flushed: Option<Index>) -> bool {
        let (owed, since) = *self.0.get_or_insert((replica.committed_meta().last().index, now));
        self.0.take_if(|_| flushed >= Some(owed)).is_some() && now - since < replica.config().lease / 2
    }
}
