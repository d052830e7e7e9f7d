//! Fetching what a command will read, before it runs.
//!
//! A lookup in a large table is a chain of cache misses, and each must end before the next address is known. So a caller with
//! many commands takes one step for each in turn, and their misses overlap. Nothing here changes a reply.

use std::mem::offset_of;

use super::Store;
use crate::commands::Spec;
use crate::keyspace::Keyspace;
use crate::table::prefetch::{Fetches, HashedKey, Prefetch};
use crate::transaction::Scratch;
use crate::types::ElementPrefetch;

impl Store {
    /// Hashes `key`, which must be in `slot`.
    #[inline]
    pub fn hash_key<'k>(&self, key: &'k [u8], slot: u16) -> HashedKey<'k> {
        HashedKey::new(self.keyspace.table.hasher(), key, slot)
    }

    /// Adds the next step on the way to a key to `fetches`. Returns whether more steps remain.
    /// Call this for several keys in turn, so that their cache misses overlap.
    #[inline(always)]
    pub fn prefetch(&self, key: &mut Prefetch, fetches: &mut Fetches) -> bool {
        self.keyspace.table.prefetch(key, fetches)
    }

    /// [`Self::prefetch`] for each of `keys`. Returns whether more steps remain for any.
    #[inline(never)]
    pub fn prefetch_each(&self, keys: &mut [Prefetch], fetches: &mut Fetches) -> bool {
        let mut goes_on = false;
        for key in keys {
            goes_on |= self.prefetch(key, fetches);
        }
        goes_on
    }

    /// What else to prefetch for a command, after the last step for its first `key`: an element of a large collection.
    #[inline(always)]
    pub fn element_to_prefetch<'a>(
        &self,
        key: &HashedKey,
        spec: &Spec,
        args: &[&'a [u8]],
    ) -> Option<ElementPrefetch<'a>> {
        let (wants, table) = (spec.wants?, &self.keyspace.table);
        let hash = key.for_table(table)?.hash;
        table.likely_collection(hash)?;
        Some(ElementPrefetch::new(hash, wants(args)?))
    }

    /// Like [`Self::prefetch`], for an element.
    #[inline]
    pub fn prefetch_element(&self, element: &mut ElementPrefetch, fetches: &mut Fetches) -> bool {
        element.step_in(&self.keyspace.table, fetches)
    }

    /// Adds to `fetches` what says whether each of `keys` has a speculative write. This takes only one step.
    #[inline]
    pub fn prefetch_last_writes(&self, keys: &[Prefetch], fetches: &mut Fetches) {
        self.keyspace.prefetch_last_writes(keys.iter().map(Prefetch::hash), fetches);
    }

    /// Starts to fetch what any command uses of the store at `this`, whatever its keys. Reads no memory.
    #[inline(always)]
    pub fn prefetch_for_command(this: *const Self, writes: bool) {
        if writes {
            Keyspace::claim(this.wrapping_byte_add(offset_of!(Self, keyspace)).cast());
            Scratch::claim(this.wrapping_byte_add(offset_of!(Self, scratch)).cast());
        }
        crate::table::prefetch::fetch(this, size_of::<Self>());
    }

    /// Goes one pointer further than [`Self::prefetch_for_command`].
    #[inline(always)]
    pub fn prefetch_heap_for_command(&self, writes: bool) {
        self.keyspace.prefetch_heap(writes);
        if writes {
            self.scratch.prefetch_for_write();
        }
    }
}
