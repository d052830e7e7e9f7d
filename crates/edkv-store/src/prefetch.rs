//! Asking for memory before it is needed.
//!
//! Once the keys outgrow the processor's caches, finding one is mostly waiting: for its place in a leaf, and then for
//! its record. Those two waits cannot overlap, but the waits of different keys can. So whoever knows several of the
//! next keys asks for all their places, then for all their records, and only then starts on the first.
//!
//! None of this changes anything, or need be right.

use std::num::NonZeroU64;

use crate::table::Table;

/// How many keys are worth asking for together. A core can wait for only some tens of lines at once.
pub const PREFETCH_KEYS: usize = 32;
const LINE_BYTES: usize = 64;
/// The processor follows a longer record by itself.
const MAX_LINES: usize = 5;

/// A key whose place has been asked for, and whose record is next.
#[derive(Clone, Copy, Debug)]
pub struct Prefetch(NonZeroU64);

impl Table {
    pub(crate) fn prefetch_place(&self, key: &[u8]) -> Prefetch {
        let hash = self.key(key).hash;
        self.leaf(hash.get()).0.prefetch_place(hash);
        Prefetch(hash)
    }

    pub(crate) fn prefetch_record(&self, Prefetch(hash): Prefetch) {
        self.leaf(hash.get()).0.prefetch_record(hash);
    }

    /// Both steps, for the first [`PREFETCH_KEYS`] of `keys`.
    pub(crate) fn prefetch<'a>(&self, keys: impl Iterator<Item = &'a [u8]>) {
        let mut begun = [None; PREFETCH_KEYS];
        begun.iter_mut().zip(keys).for_each(|(begun, key)| *begun = Some(self.prefetch_place(key)));
        begun.into_iter().map_while(|begun| begun).for_each(|begun| self.prefetch_record(begun));
    }
}

/// Asks for the `len` bytes from `start`, or for the first few lines of them.
pub(crate) fn fetch(start: *const u8, len: usize) {
    let lines = (start.addr() % LINE_BYTES + len).div_ceil(LINE_BYTES).min(MAX_LINES);
    (0..lines).for_each(|line| branches::prefetch_read_data::<u8, 0>(start.wrapping_add(line * LINE_BYTES)));
}
