//! Asking for memory before it is needed.
//!
//! Once the keys outgrow the processor's caches, finding one is mostly waiting: for each branch, for its place in a
//! leaf, and then for its record. Those waits cannot overlap, but the waits of different keys can. So whoever knows
//! several of the next keys takes one step towards each in turn, until all of them have arrived.
//!
//! None of this changes anything, or need be right.

use std::num::NonZeroU64;
use std::sync::Arc;

use smallvec::SmallVec;

use crate::record::COUNTS_BYTES;
use crate::table::Table;

/// How many keys are worth asking for together. A core can wait for only some tens of lines at once.
pub const PREFETCH_KEYS: usize = 32;
const LINE_BYTES: usize = 64;
/// The processor follows a longer record by itself.
const MAX_LINES: usize = 5;

/// A key on its way into the cache.
#[derive(Clone, Copy, Debug)]
pub struct Prefetch {
    pub(crate) hash: NonZeroU64,
    /// How many steps from the root have been asked for.
    pub(crate) steps: u32,
}

/// Takes every step for the first [`PREFETCH_KEYS`] of `keys`.
pub(crate) fn prefetch_all<'a>(table: &Table, keys: impl Iterator<Item = &'a [u8]>) {
    let mut underway: SmallVec<[_; PREFETCH_KEYS]> =
        keys.take(PREFETCH_KEYS).map(|key| Prefetch { hash: table.key(key).hash, steps: 0 }).collect();
    while !underway.is_empty() {
        underway.retain(|prefetch| table.prefetch(prefetch));
    }
}

/// Asks for `bytes`, and for their counts.
pub(crate) fn fetch_shared(bytes: &Arc<[u8]>) {
    fetch(bytes.as_ptr().wrapping_sub(COUNTS_BYTES), COUNTS_BYTES + bytes.len());
}

/// Asks only for what a clone or a drop of `bytes` changes.
pub(crate) fn fetch_counts(bytes: &Arc<[u8]>) {
    branches::prefetch_write_data::<u8, 0>(bytes.as_ptr().wrapping_sub(COUNTS_BYTES));
}

/// Asks for the `len` bytes from `start`, or for the first few lines of them.
pub(crate) fn fetch<T>(start: *const T, len: usize) {
    let start = start.cast::<u8>();
    let lines = (start.addr() % LINE_BYTES + len).div_ceil(LINE_BYTES).min(MAX_LINES);
    (0..lines).for_each(|line| branches::prefetch_read_data::<u8, 0>(start.wrapping_add(line * LINE_BYTES)));
}
