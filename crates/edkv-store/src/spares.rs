//! Writing a follower's new records over its old ones.
//!
//! A record that is displaced may be hours old. Freeing it misses the cache in the allocator's books, and the next
//! allocation gets a block that is just as cold. But the record itself has just been looked at. So it is kept, and the
//! next record of about its size is copied into it. The allocator is left with only the log's entries, which die young.

use std::sync::Arc;

use crate::record::allocation;

/// Records are padded to a multiple of this, which the allocator would round them up to anyway.
const STEP_BYTES: usize = 16;
/// For a larger record the copy costs more than it saves, so that shares its entry's memory.
const MAX_BYTES: usize = 496;
/// How many of each size are kept. About one record in so many still goes to the allocator.
const MAX_ALIKE: usize = 16;

#[derive(Default)]
pub(crate) struct Spares {
    by_size: [Vec<Arc<[u8]>>; MAX_BYTES / STEP_BYTES + 1],
    memory: usize,
}

impl Spares {
    /// A copy of `bytes` with anything at all after it, unless they are too many.
    pub(crate) fn copy(&mut self, bytes: &[u8]) -> Option<Arc<[u8]>> {
        let steps = bytes.len().div_ceil(STEP_BYTES);
        let spare = self.by_size.get_mut(steps)?.pop().inspect(|spare| self.memory -= allocation(spare.len()));
        let mut block = spare.unwrap_or_else(|| Arc::from(&[0; MAX_BYTES][..steps * STEP_BYTES]));
        // If a snapshot or the log still shares the spare, this leaves it to them and makes another.
        Arc::make_mut(&mut block)[..bytes.len()].copy_from_slice(bytes);
        Some(block)
    }

    /// Keeps a displaced record if there is a use for it, and otherwise frees it.
    pub(crate) fn keep(&mut self, record: Arc<[u8]>) {
        let alike = self.by_size.get_mut(record.len() / STEP_BYTES).filter(|alike| alike.len() < MAX_ALIKE);
        if let Some(alike) = alike.filter(|_| record.len().is_multiple_of(STEP_BYTES)) {
            self.memory += allocation(record.len());
            alike.push(record);
        }
    }

    pub(crate) fn memory(&self) -> usize {
        self.memory
    }
}
