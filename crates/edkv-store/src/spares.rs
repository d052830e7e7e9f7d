//! Writing a follower's new records over its old ones.
//!
//! A record that is displaced may be hours old. Freeing it misses the cache in the allocator's books, and the next
//! allocation gets a block that is just as cold. But the record itself has just been looked at. So it is kept, and the
//! next record of about its size is copied into it. A follower then hardly calls the allocator at all.

use triomphe::Arc;

use crate::record::COUNT_BYTES;

/// Records are padded so that, with their counts, they take a multiple of this. The allocator would round up anyway.
const STEP_BYTES: usize = 16;
/// Larger records are left to the allocator, whose cost is small beside that of copying them.
const MAX_STEPS: usize = 31;
/// How many of each size are kept. About one record in so many still goes to the allocator.
const MAX_ALIKE: usize = 16;

#[derive(Default)]
pub(crate) struct Spares {
    by_steps: [Vec<Arc<[u8]>>; MAX_STEPS + 1],
}

impl Spares {
    /// A copy of `bytes`, perhaps with padding after it.
    pub(crate) fn copy(&mut self, bytes: &[u8]) -> Arc<[u8]> {
        let steps = (COUNT_BYTES + bytes.len()).div_ceil(STEP_BYTES);
        let Some(alike) = self.by_steps.get_mut(steps) else { return bytes.into() };
        let blank = || Arc::from(&[0; MAX_STEPS * STEP_BYTES][..steps * STEP_BYTES - COUNT_BYTES]);
        // A snapshot, or the log of a former leader, may still be using a spare.
        let mut record = alike.pop().filter(Arc::is_unique).unwrap_or_else(blank);
        Arc::get_mut(&mut record).expect("nothing else has it")[..bytes.len()].copy_from_slice(bytes);
        record
    }

    /// Keeps a displaced record if there is a use for it, and otherwise frees it.
    pub(crate) fn keep(&mut self, record: Arc<[u8]>) {
        let size = COUNT_BYTES + record.len();
        if let Some(alike) = self.by_steps.get_mut(size / STEP_BYTES)
            && size.is_multiple_of(STEP_BYTES)
            && alike.len() < MAX_ALIKE
        {
            alike.push(record);
        }
    }
}
