//! Asking for memory before it is needed.
//!
//! Once the keys outgrow the processor's caches, finding one is mostly waiting: for each branch, for its place in a
//! leaf, and then for its record. Those waits cannot overlap, but the waits of different keys can. So whoever knows
//! several of the next keys takes one step towards each in turn, until all of them have arrived.
//!
//! None of this changes anything, or need be right.

use std::num::NonZeroU64;

use smallvec::SmallVec;
use triomphe::Arc;

use crate::effect::keys;
use crate::record::COUNT_BYTES;
use crate::table::{Key, Table};

/// How many keys are worth asking for together. A core can wait for only some tens of lines at once.
pub const PREFETCH_KEYS: usize = 32;
const LINE_BYTES: usize = 64;
/// How much of a record to ask for. The processor follows a longer one by itself.
const USUAL_BYTES: usize = 256;

/// A key on its way into the cache.
#[derive(Clone, Copy, Debug)]
pub struct Prefetch {
    pub(crate) hash: NonZeroU64,
    /// How many steps from the root have been asked for.
    pub(crate) steps: u32,
}

impl Prefetch {
    pub(crate) fn new(key: Key) -> Self {
        Self { hash: key.hash, steps: 0 }
    }
}

/// Takes every step for the first [`PREFETCH_KEYS`] that `effects` change.
pub(crate) fn prefetch_changes<'a>(table: &Table, effects: impl Iterator<Item = &'a [u8]>) {
    let keys = effects.flat_map(keys).take(PREFETCH_KEYS);
    let mut underway: SmallVec<[_; PREFETCH_KEYS]> = keys.map(|key| Prefetch::new(table.key(key))).collect();
    while !underway.is_empty() {
        underway.retain(|prefetch| table.prefetch(prefetch));
    }
}

/// Asks for the start of `bytes`, and for their count.
pub(crate) fn fetch_shared(bytes: &Arc<[u8]>) {
    fetch(bytes.heap_ptr(), COUNT_BYTES + bytes.len().min(USUAL_BYTES));
}

/// Asks only for what a clone or a drop of `bytes` changes.
pub(crate) fn fetch_count(bytes: &Arc<[u8]>) {
    branches::prefetch_write_data::<_, 0>(bytes.heap_ptr());
}

/// Asks for the `len` bytes from `start`.
pub(crate) fn fetch<T>(start: *const T, len: usize) {
    let start = start.cast::<u8>();
    let lines = (start.addr() % LINE_BYTES + len).div_ceil(LINE_BYTES);
    (0..lines).for_each(|line| branches::prefetch_read_data::<u8, 0>(start.wrapping_add(line * LINE_BYTES)));
}
