//! The small hash tables at the bottom of a [`Table`](super::Table).
//!
//! A leaf is one array with linear probing, and stores each record's hash. So a lookup takes one cache miss in the leaf
//! and one in the record, and growing or splitting a leaf reads no record.

use std::num::NonZeroU64;

use triomphe::Arc;

use super::Key;
use super::prefetch::fetch;
use crate::record::{Record, allocation};

/// Most searches end within this many buckets.
const USUAL_PROBES: usize = 4;

#[derive(Clone)]
pub(crate) struct Slot {
    pub hash: NonZeroU64,
    pub record: Record,
}

/// At least one bucket is always empty, so that every probe ends.
#[derive(Clone, Default)]
pub(crate) struct Leaf {
    buckets: Option<Arc<[Option<Slot>]>>,
    len: u32,
}

impl Leaf {
    /// A leaf of `len` slots, whose keys all differ, with room for about a third more.
    pub(crate) fn build(len: usize, slots: impl Iterator<Item = Slot>) -> Self {
        if len == 0 {
            return Self::default();
        }
        let mut shared: Arc<[_]> = std::iter::repeat_n(None, len * 8 / 5 + 1).collect();
        let buckets = make_mut(&mut shared);
        slots.for_each(|slot| place(buckets, slot));
        Self { buckets: Some(shared), len: len as u32 }
    }

    pub(crate) fn len(&self) -> usize {
        self.len as usize
    }

    pub(crate) fn memory(&self) -> usize {
        self.buckets.as_deref().map_or(0, |buckets| allocation(size_of_val(buckets)))
    }

    pub(crate) fn is_shared(&self) -> bool {
        self.buckets.as_ref().is_some_and(|buckets| !buckets.is_unique())
    }

    pub(crate) fn slots(&self) -> impl Iterator<Item = &Slot> {
        self.buckets().iter().flatten()
    }

    pub(crate) fn buckets(&self) -> &[Option<Slot>] {
        self.buckets.as_deref().unwrap_or_default()
    }

    /// Prefetches the first buckets to probe for `hash`, and the reference count that a write checks.
    pub(crate) fn prefetch_bucket(&self, hash: NonZeroU64) {
        if let Some(buckets) = &self.buckets {
            fetch(buckets.heap_ptr(), 1);
            fetch(&buckets[first_bucket(buckets, hash)], USUAL_PROBES * size_of::<Slot>());
        }
    }

    pub(crate) fn prefetch_record(&self, hash: NonZeroU64, len: usize) {
        let slot =
            self.buckets.as_deref().and_then(|buckets| buckets[probe(buckets, hash, |it| it.hash == hash)].as_ref());
        slot.inspect(|slot| slot.record.prefetch(len));
    }

    /// Moves the buckets to a new allocation, and returns the slots.
    pub(crate) fn relocate(&mut self) -> impl Iterator<Item = &mut Slot> {
        self.buckets = self.buckets.as_mut().map(|old| make_mut(old).iter_mut().map(Option::take).collect());
        self.buckets.as_mut().map(make_mut).unwrap_or_default().iter_mut().flatten()
    }

    /// Removes and returns every slot.
    pub(crate) fn drain(&mut self) -> impl Iterator<Item = Slot> {
        self.len = 0;
        self.buckets.as_mut().map(make_mut).unwrap_or_default().iter_mut().filter_map(Option::take)
    }

    pub(crate) fn get(&self, key: Key) -> Option<&Record> {
        let buckets = self.buckets.as_deref()?;
        buckets[find(buckets, key)].as_ref().map(|slot| &slot.record)
    }

    pub(crate) fn get_mut(&mut self, key: Key) -> Option<&mut Record> {
        let buckets = make_mut(self.buckets.as_mut()?);
        buckets[find(buckets, key)].as_mut().map(|slot| &mut slot.record)
    }

    pub(crate) fn insert(&mut self, key: Key, record: Record) -> Option<Record> {
        let slot = Slot { hash: key.hash, record };
        if let Some(buckets) = &mut self.buckets {
            let at = find(buckets, key);
            let has_room = (self.len as usize + 1) * 7 <= buckets.len() * 6;
            if buckets[at].is_some() || has_room {
                let old = make_mut(buckets)[at].replace(slot);
                self.len += u32::from(old.is_none());
                return old.map(|old| old.record);
            }
        }
        *self = Self::build(self.len() + 1, self.drain().chain([slot]));
        None
    }

    pub(crate) fn remove(&mut self, key: Key) -> Option<Record> {
        let buckets = make_mut(self.buckets.as_mut()?);
        let mut at = find(buckets, key);
        let old = buckets[at].take()?;
        self.len -= 1;
        // The slots up to the next empty bucket may have probed past this bucket, so insert them again.
        loop {
            at = next(at, buckets);
            let Some(slot) = buckets[at].take() else { break };
            place(buckets, slot);
        }
        if self.len as usize * 4 < buckets.len() {
            *self = Self::build(self.len(), self.drain());
        }
        Some(old.record)
    }
}

/// Returns the buckets for writing. Copies them first if they are shared.
fn make_mut(buckets: &mut Arc<[Option<Slot>]>) -> &mut [Option<Slot>] {
    if !buckets.is_unique() {
        buckets.iter().flatten().for_each(|slot| slot.record.prefetch_count());
        *buckets = buckets.iter().cloned().collect();
    }
    Arc::get_mut(buckets).expect("nothing else has the copy")
}

/// The bucket that holds `key`, or else the empty bucket where `key` belongs.
fn find(buckets: &[Option<Slot>], key: Key) -> usize {
    probe(buckets, key.hash, |slot| slot.hash == key.hash && slot.record.key() == key.bytes)
}

fn place(buckets: &mut [Option<Slot>], slot: Slot) {
    let at = probe(buckets, slot.hash, |_| false);
    buckets[at] = Some(slot);
}

fn probe(buckets: &[Option<Slot>], hash: NonZeroU64, wanted: impl Fn(&Slot) -> bool) -> usize {
    let mut at = first_bucket(buckets, hash);
    while buckets[at].as_ref().is_some_and(|slot| !wanted(slot)) {
        at = next(at, buckets);
    }
    at
}

/// Scales the low 32 bits of the hash to the number of buckets. The branches have used the high bits.
fn first_bucket(buckets: &[Option<Slot>], hash: NonZeroU64) -> usize {
    ((u64::from(hash.get() as u32) * buckets.len() as u64) >> 32) as usize
}

fn next(at: usize, buckets: &[Option<Slot>]) -> usize {
    if at + 1 == buckets.len() { 0 } else { at + 1 }
}
