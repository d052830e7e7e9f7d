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
use crate::table::{Key, Table};

/// How many keys are worth asking for together. A core can wait for only some tens of lines at once.
pub const PREFETCH_KEYS: usize = 32;
const LINE_BYTES: usize = 64;
/// How much of a record to ask for, in order to replace it: enough for a usual key.
pub(crate) const HEAD: usize = 32;
/// The same, to read it. The processor follows a longer one by itself.
pub(crate) const WHOLE: usize = 256;

/// A key on its way into the cache.
#[derive(Clone, Copy, Debug)]
pub struct Prefetch {
    pub(crate) hash: NonZeroU64,
    /// How many steps from the root have been asked for.
    pub(crate) steps: u32,
    /// How much of its record is wanted.
    pub(crate) bytes: usize,
}

impl Prefetch {
    pub(crate) fn new(key: Key, bytes: usize) -> Self {
        Self { hash: key.hash, steps: 0, bytes }
    }
}

/// Takes every step for up to [`PREFETCH_KEYS`] that are about to be changed.
pub(crate) fn prefetch_keys<'a>(table: &Table, keys: impl Iterator<Item = Key<'a>>) {
    let mut underway: SmallVec<[_; PREFETCH_KEYS]> = keys.map(|key| Prefetch::new(key, HEAD)).collect();
    while !underway.is_empty() {
        underway.retain(|prefetch| table.prefetch(prefetch));
    }
}

/// Asks for up to `len` of `bytes`, and for their counts.
pub(crate) fn fetch_shared(bytes: &Arc<[u8]>, len: usize) {
    fetch(bytes.as_ptr().wrapping_sub(COUNTS_BYTES), COUNTS_BYTES + len.min(bytes.len()));
}

/// Asks only for what a clone or a drop of `bytes` changes.
pub(crate) fn fetch_counts(bytes: &Arc<[u8]>) {
    branches::prefetch_write_data::<u8, 0>(bytes.as_ptr().wrapping_sub(COUNTS_BYTES));
}

/// Asks for the `len` bytes from `start`.
pub(crate) fn fetch<T>(start: *const T, len: usize) {
    let start = start.cast::<u8>();
    let lines = (start.addr() % LINE_BYTES + len).div_ceil(LINE_BYTES);
    (0..lines).for_each(|line| branches::prefetch_read_data::<u8, 0>(start.wrapping_add(line * LINE_BYTES)));
}
