//! The small hash tables at the bottom of a [`Table`](crate::table::Table).
//!
//! A leaf is one array, searched by linear probing, with each record's hash beside it. So finding a key takes one
//! cache miss here and one in the record, and growing or splitting a leaf touches no record at all.

use std::num::NonZeroU64;

use triomphe::Arc;

use crate::prefetch::fetch;
use crate::record::{Record, allocation};
use crate::table::Key;

/// Most searches end within this many places.
const USUAL_PROBES: usize = 4;

#[derive(Clone)]
pub(crate) struct Slot {
    pub hash: NonZeroU64,
    pub record: Record,
}

/// At least one place is always empty, which ends every search.
#[derive(Clone, Default)]
pub(crate) struct Leaf {
    places: Option<Arc<[Option<Slot>]>>,
    len: u32,
}

impl Leaf {
    /// A leaf of `len` slots, whose keys all differ, with room for about a third more.
    pub(crate) fn build(len: usize, slots: impl Iterator<Item = Slot>) -> Self {
        if len == 0 {
            return Self::default();
        }
        let mut shared: Arc<[_]> = std::iter::repeat_n(None, len * 8 / 5 + 1).collect();
        let places = own(&mut shared);
        slots.for_each(|slot| place(places, slot));
        Self { places: Some(shared), len: len as u32 }
    }

    pub(crate) fn len(&self) -> usize {
        self.len as usize
    }

    pub(crate) fn memory(&self) -> usize {
        self.places.as_deref().map_or(0, |places| allocation(size_of_val(places)))
    }

    pub(crate) fn slots(&self) -> impl Iterator<Item = &Slot> {
        self.places().iter().flatten()
    }

    pub(crate) fn places(&self) -> &[Option<Slot>] {
        self.places.as_deref().unwrap_or_default()
    }

    /// Asks for the places where a search for `hash` begins, and for the count that a write must check.
    pub(crate) fn prefetch_place(&self, hash: NonZeroU64) {
        if let Some(places) = &self.places {
            fetch(places.heap_ptr(), 1);
            fetch(&places[home(places, hash)], USUAL_PROBES * size_of::<Slot>());
        }
    }

    pub(crate) fn prefetch_record(&self, hash: NonZeroU64, len: usize) {
        let slot = self.places.as_deref().and_then(|places| places[probe(places, hash, |it| it.hash == hash)].as_ref());
        slot.inspect(|slot| slot.record.prefetch(len));
    }

    /// Takes every slot out, for the caller to build other leaves from.
    pub(crate) fn drain(&mut self) -> impl Iterator<Item = Slot> {
        self.len = 0;
        self.places.as_mut().map(own).unwrap_or_default().iter_mut().filter_map(Option::take)
    }

    pub(crate) fn get(&self, key: Key) -> Option<&Record> {
        let places = self.places.as_deref()?;
        places[find(places, key)].as_ref().map(|slot| &slot.record)
    }

    pub(crate) fn insert(&mut self, key: Key, record: Record) -> Option<Record> {
        let slot = Slot { hash: key.hash, record };
        if let Some(places) = &mut self.places {
            let at = find(places, key);
            let has_room = (self.len as usize + 1) * 7 <= places.len() * 6;
            if places[at].is_some() || has_room {
                let old = own(places)[at].replace(slot);
                self.len += u32::from(old.is_none());
                return old.map(|old| old.record);
            }
        }
        *self = Self::build(self.len() + 1, self.drain().chain([slot]));
        None
    }

    pub(crate) fn remove(&mut self, key: Key) -> Option<Record> {
        let places = own(self.places.as_mut()?);
        let mut at = find(places, key);
        let old = places[at].take()?;
        self.len -= 1;
        // The slots up to the next empty place may have probed past this one, so place them again.
        loop {
            at = next(at, places);
            let Some(slot) = places[at].take() else { break };
            place(places, slot);
        }
        if self.len as usize * 4 < places.len() {
            *self = Self::build(self.len(), self.drain());
        }
        Some(old.record)
    }
}

/// The places to write to: a copy of them, if they are shared.
fn own(places: &mut Arc<[Option<Slot>]>) -> &mut [Option<Slot>] {
    if !places.is_unique() {
        places.iter().flatten().for_each(|slot| slot.record.prefetch_count());
        *places = places.iter().cloned().collect();
    }
    Arc::get_mut(places).expect("nothing else has the copy")
}

/// The place that holds `key`, or else the empty one where it belongs.
fn find(places: &[Option<Slot>], key: Key) -> usize {
    probe(places, key.hash, |slot| slot.hash == key.hash && slot.record.key() == key.bytes)
}

fn place(places: &mut [Option<Slot>], slot: Slot) {
    let at = probe(places, slot.hash, |_| false);
    places[at] = Some(slot);
}

fn probe(places: &[Option<Slot>], hash: NonZeroU64, wanted: impl Fn(&Slot) -> bool) -> usize {
    let mut at = home(places, hash);
    while places[at].as_ref().is_some_and(|slot| !wanted(slot)) {
        at = next(at, places);
    }
    at
}

/// The branches above have used the top of the hash. This scales its lower half to the number of places.
fn home(places: &[Option<Slot>], hash: NonZeroU64) -> usize {
    ((u64::from(hash.get() as u32) * places.len() as u64) >> 32) as usize
}

fn next(at: usize, places: &[Option<Slot>]) -> usize {
    if at + 1 == places.len() { 0 } else { at + 1 }
}
