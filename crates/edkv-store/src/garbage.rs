//! What a commit leaves to be freed.

use crate::keyspace::Undo;
use crate::prefetch::PREFETCH_KEYS;
use crate::record::Record;

/// To free more of large hashes than this may take a millisecond.
const LARGE_BYTES: usize = 1 << 20;

/// Memory that the store no longer needs. Drop it after letting go of the store's lock.
#[derive(Default)]
pub struct Garbage {
    small: Vec<Record>,
    large: Vec<Undo>,
    /// The bytes of large hashes that it has been given. Each field is freed by itself.
    hash_bytes: usize,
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
            undo if self.takes_long(&undo) => self.large.push(undo),
            Undo::Displaced { record, .. } => self.small.push(record),
            _ => {}
        }
    }

    /// For a record that has just been looked at, and so is cheapest to free now.
    pub(crate) fn keep_if_large(&mut self, undo: Undo) {
        if self.takes_long(&undo) {
            self.large.push(undo);
        }
    }

    fn takes_long(&mut self, undo: &Undo) -> bool {
        let Undo::Displaced { record: Record::Large(_), bytes, .. } = undo else {
            return matches!(undo, Undo::Cleared(_));
        };
        self.hash_bytes += bytes;
        self.hash_bytes >= LARGE_BYTES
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
