//! Deferred freeing of the values that a commit replaced.

use std::sync::Arc;

use crate::feed::Block;
use crate::record::Record;
use crate::table::prefetch::PREFETCH_KEYS;
use crate::transaction::Undo;

/// Freeing more than this many bytes of collections may take a millisecond.
const LARGE_BYTES: usize = 1 << 20;
/// Freeing more than this many blocks of the feed may take a millisecond.
const MANY_BLOCKS: usize = 1024;

/// Memory that the store no longer needs. Drop it after releasing the shard's lock.
#[derive(Default)]
pub struct Garbage {
    small: Vec<Record>,
    large: Vec<Undo>,
    blocks: Vec<Arc<Block>>,
    /// The bytes of indexed collections so far. These are slow to free, because each element is an allocation.
    collection_bytes: usize,
}

impl Garbage {
    /// Whether there is nothing to free.
    pub fn is_empty(&self) -> bool {
        self.small.is_empty() && self.large.is_empty() && self.blocks.is_empty()
    }

    /// Whether freeing may be slow, as after `FLUSHALL`, and so belongs on a background thread.
    pub fn is_large(&self) -> bool {
        !self.large.is_empty() || self.blocks.len() > MANY_BLOCKS
    }

    pub(crate) fn keep_block(&mut self, block: Arc<Block>) {
        self.blocks.push(block);
    }

    pub(crate) fn keep(&mut self, undo: Undo) {
        if self.takes_long(&undo) {
            self.large.push(undo);
        } else if let Undo::Replaced { record, .. } = undo {
            self.small.push(record);
        }
    }

    /// Like [`Self::keep`], but frees a small record at once, while it is still in the cache.
    pub(crate) fn keep_if_large(&mut self, undo: Undo) {
        if self.takes_long(&undo) {
            self.large.push(undo);
        }
    }

    fn takes_long(&mut self, undo: &Undo) -> bool {
        match undo {
            Undo::Replaced { record: Record::Indexed(_), bytes, .. } => {
                self.collection_bytes += bytes;
                self.collection_bytes >= LARGE_BYTES
            }
            Undo::Cleared(_) => true,
            Undo::Replaced { record: Record::Packed(_), .. }
            | Undo::Created { .. }
            | Undo::Edited { .. }
            | Undo::Nothing => false,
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
