//! What a commit leaves to be freed.

use crate::keyspace::Undo;
use crate::prefetch::PREFETCH_KEYS;
use crate::record::Record;

/// Memory that the store no longer needs. Drop it after letting go of the store's lock.
#[derive(Default)]
pub struct Garbage {
    small: Vec<Record>,
    large: Vec<Undo>,
}

impl Garbage {
    /// Whether there is nothing to free.
    pub fn is_empty(&self) -> bool {
        self.small.is_empty() && self.large.is_empty()
    }

    /// Whether it may take long to free, like all the keys of a shard that was cleared.
    pub fn is_large(&self) -> bool {
        !self.large.is_empty()
    }

    pub(crate) fn keep(&mut self, undo: Undo) {
        match undo {
            Undo::Displaced { record: record @ Record::Packed(_), .. } => self.small.push(record),
            undo => self.keep_if_large(undo),
        }
    }

    /// For a record that has just been looked at, and so is cheapest to free now.
    pub(crate) fn keep_if_large(&mut self, undo: Undo) {
        if matches!(undo, Undo::Cleared(_) | Undo::Displaced { record: Record::Large(_), .. }) {
            self.large.push(undo);
        }
    }
}

impl Drop for Garbage {
    fn drop(&mut self) {
        while !self.small.is_empty() {
            let rest = self.small.len().saturating_sub(PREFETCH_KEYS);
            self.small[rest..].iter().for_each(Record::prefetch_count);
            self.small.truncate(rest);
        }
    }
}
