//! Deferred freeing of the values that a commit replaced.

use std::sync::Arc;

use crate::feed::Block;
use crate::record::Kept;
use crate::undo::Held;
use crate::work::Work;

/// Freeing more than this many bytes of collections may take a millisecond.
const LARGE_BYTES: usize = 1 << 20;
/// Freeing more than this many blocks of the feed may take a millisecond.
const MANY_BLOCKS: usize = 1024;
/// Keeping so many bytes spends a slice of [`Work::LIMIT`].
const BYTES_OF_A_SLICE: usize = 16 << 20;
const WORK_PER_KEPT_BYTE: usize = Work::LIMIT.left() / BYTES_OF_A_SLICE;

/// Memory that the store no longer needs. Drop it after releasing the shard's lock.
#[derive(Default)]
pub struct Garbage {
    small: Vec<Held>,
    large: Vec<Held>,
    blocks: Vec<Arc<Block>>,
    /// The bytes of indexed collections so far. These are slow to free, because each element is an allocation.
    collection_bytes: usize,
    /// Set for a standby's batch, which is many entries that no slice can end. What passes a slice's bytes is then freed at once.
    pub(crate) is_capped: bool,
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

    #[cfg(test)]
    pub(crate) fn large_values(&self) -> usize {
        self.large.len()
    }

    pub(crate) fn keep_block(&mut self, block: Arc<Block>) {
        self.blocks.push(block);
    }

    pub(crate) fn keep(&mut self, held: Held) {
        if self.takes_long(&held) { &mut self.large } else { &mut self.small }.push(held);
    }

    /// Like [`Self::keep`], but frees at once what is quick to free, and everything if the caller's `work` has no limit.
    /// What is kept is charged to `work`, so a slice of entries ends before their old values add up.
    pub(crate) fn keep_if_large(&mut self, held: Held, work: &mut Work) {
        let is_full = self.is_capped && self.collection_bytes > BYTES_OF_A_SLICE && !matches!(held, Held::Table(_));
        if !work.is_unlimited() && !is_full && self.takes_long(&held) {
            _ = work.pay(held.memory().saturating_mul(WORK_PER_KEPT_BYTE));
            self.large.push(held);
        }
    }

    fn takes_long(&mut self, held: &Held) -> bool {
        match held {
            Held::Record { record: Kept::Indexed(_), bytes } => {
                self.collection_bytes += bytes;
                self.collection_bytes >= LARGE_BYTES
            }
            Held::Table(_) => true,
            Held::Record { record: Kept::Packed { .. }, .. } | Held::Inverse(_) => false,
        }
    }
}
