//! Software prefetching. It affects only speed.
//!
//! When the keys outgrow the processor's caches, a lookup is a chain of cache misses: each branch, the leaf's bucket,
//! and the record. The misses of one key cannot overlap, but the misses of different keys can. So a caller that knows
//! the next few keys prefetches one step for each key in turn.

use std::num::NonZeroU64;
use std::sync::Arc;

use smallvec::SmallVec;

use super::{Key, Table};
use crate::record::COUNTS_BYTES;

/// How many keys to prefetch together. A core can have only tens of cache misses outstanding.
pub const PREFETCH_KEYS: usize = 32;
const LINE_BYTES: usize = 64;
/// The bytes of a record to prefetch for an overwrite: enough for a typical key.
pub(crate) const HEAD: usize = 32;
/// The bytes of a record to prefetch for a read. The hardware prefetcher follows a longer record.
pub(crate) const WHOLE: usize = 256;

/// The progress of prefetching one key.
#[derive(Clone, Copy, Debug)]
pub struct Prefetch {
    pub(crate) hash: NonZeroU64,
    /// How many steps from the root have been prefetched.
    pub(crate) steps: u32,
    /// How many bytes of the record to prefetch.
    pub(crate) bytes: usize,
}

impl Prefetch {
    pub(crate) fn new(key: Key, bytes: usize) -> Self {
        Self { hash: key.hash, steps: 0, bytes }
    }
}

/// Prefetches up to [`PREFETCH_KEYS`] keys that are about to be written.
pub(crate) fn prefetch_keys<'a>(table: &Table, keys: impl Iterator<Item = Key<'a>>) {
    let mut underway: SmallVec<[_; PREFETCH_KEYS]> = keys.map(|key| Prefetch::new(key, HEAD)).collect();
    while !underway.is_empty() {
        underway.retain(|prefetch| table.prefetch(prefetch));
    }
}

/// Prefetches the reference counts of `bytes`, and up to `len` of its contents.
pub(crate) fn fetch_shared(bytes: &Arc<[u8]>, len: usize) {
    fetch(bytes.as_ptr().wrapping_sub(COUNTS_BYTES), COUNTS_BYTES + len.min(bytes.len()));
}

/// Prefetches only the reference counts of `bytes`, for a clone or a drop.
pub(crate) fn fetch_counts(bytes: &Arc<[u8]>) {
    branches::prefetch_write_data::<u8, 0>(bytes.as_ptr().wrapping_sub(COUNTS_BYTES));
}

/// Prefetches `len` bytes from `start`.
pub(crate) fn fetch<T>(start: *const T, len: usize) {
    let start = start.cast::<u8>();
    let lines = (start.addr() % LINE_BYTES + len).div_ceil(LINE_BYTES);
    (0..lines).for_each(|line| branches::prefetch_read_data::<u8, 0>(start.wrapping_add(line * LINE_BYTES)));
}
