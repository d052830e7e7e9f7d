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

    /// Whether it may take long to free, like all the keys of a flushed shard.
    pub fn is_large(&self) -> bool {
        !self.large.is_empty()
    }

    pub(crate) fn keep(&mut self, undo: Undo) {
        match undo {
            Undo::Displaced { record: record @ Record::Packed(_), .. } => self.small.push(record),
            Undo::Displaced { record: Record::Large(_), .. } | Undo::Flushed(_) => self.large.push(undo),
            Undo::Created { .. } | Undo::Nothing => {}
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
