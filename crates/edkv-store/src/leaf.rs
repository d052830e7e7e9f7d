//! The small hash tables at the bottom of a [`Table`](crate::table::Table).

use std::sync::Arc;

use hashbrown::HashTable;

use crate::record::{ARC_OVERHEAD, Record};
use crate::table::Key;

#[derive(Clone)]
pub(crate) struct Slot {
    pub hash: u64,
    pub record: Record,
}

#[derive(Clone, Default)]
pub(crate) struct Leaf(Option<Arc<HashTable<Slot>>>);

/// The slots of a leaf agree in the top bits of their hashes, which hashbrown relies on.
fn spread(hash: u64) -> u64 {
    hash << 32 | hash & 0xffff_ffff
}

impl Leaf {
    pub(crate) fn len(&self) -> usize {
        self.0.as_ref().map_or(0, |slots| slots.len())
    }

    pub(crate) fn memory(&self) -> usize {
        self.0.as_ref().map_or(0, |slots| ARC_OVERHEAD + size_of::<HashTable<Slot>>() + slots.allocation_size())
    }

    pub(crate) fn slots(&self) -> impl Iterator<Item = &Slot> {
        self.0.iter().flat_map(|slots| slots.iter())
    }

    pub(crate) fn into_slots(self) -> impl Iterator<Item = Slot> {
        self.0.into_iter().flat_map(Arc::unwrap_or_clone)
    }

    pub(crate) fn get(&self, key: Key) -> Option<&Record> {
        self.0.as_ref()?.find(spread(key.hash), |slot| slot.holds(key)).map(|slot| &slot.record)
    }

    pub(crate) fn insert(&mut self, key: Key, record: Record) -> Option<Record> {
        let slots = Arc::make_mut(self.0.get_or_insert_default());
        if let Some(slot) = slots.find_mut(spread(key.hash), |slot| slot.holds(key)) {
            return Some(std::mem::replace(&mut slot.record, record));
        }
        self.add(Slot { hash: key.hash, record });
        None
    }

    /// Adds a slot whose key is not here yet.
    pub(crate) fn add(&mut self, slot: Slot) {
        Arc::make_mut(self.0.get_or_insert_default()).insert_unique(spread(slot.hash), slot, |slot| spread(slot.hash));
    }

    pub(crate) fn remove(&mut self, key: Key) -> Option<Record> {
        let slots = Arc::make_mut(self.0.as_mut()?);
        let (slot, _) = slots.find_entry(spread(key.hash), |slot| slot.holds(key)).ok()?.remove();
        if slots.is_empty() {
            self.0 = None;
        }
        Some(slot.record)
    }
}

impl Slot {
    fn holds(&self, key: Key) -> bool {
        self.hash == key.hash && self.record.key() == key.bytes
    }
}
