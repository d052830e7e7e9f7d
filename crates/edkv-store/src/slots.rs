//! The keys of single slots. The table is ordered by slot, so no write has to keep a count or a list for them.
//!
//! As in [`Store::len`], speculation is included, and an expired key counts until its deletion is logged.

use std::ops::{Range, RangeInclusive};

use crate::Store;
use crate::scan::MAX_STEP_BYTES;
use crate::table::SLOT_BITS;

const SLOT_SHIFT: u32 = u64::BITS - SLOT_BITS;

impl Store {
    /// How many keys each of `slots` has.
    pub fn count_by_slot(&self, slots: Range<u16>) -> Vec<u64> {
        self.keyspace.table.count_by_slot(slots.start.into()..slots.end.into())
    }

    /// Drops the keys of all other slots, from a store that has only been loaded.
    pub fn keep_slots(&mut self, slots: RangeInclusive<u16>) {
        let table = &mut self.keyspace.table;
        *table = table.split_off(*slots.start());
        if slots.end() + 1 < edkv_wire::SLOTS {
            table.split_off(slots.end() + 1);
        }
    }

    /// Calls `found` with about `count` keys of `slot`. Begin with a `position` of 0, and go on with the one that is
    /// returned, on the same store.
    pub fn keys_in_slot(&self, slot: u16, position: u64, count: usize, mut found: impl FnMut(&[u8])) -> Option<u64> {
        let records = self.keyspace.table.records_from(position.max(u64::from(slot) << SLOT_SHIFT));
        let (mut previous, mut bytes) = (None, 0);
        for (seen, (position, record)) in records.take_while(|(at, _)| at >> SLOT_SHIFT == slot.into()).enumerate() {
            // Keys that share a position must be in one step.
            if previous.replace(position) != Some(position) && (seen >= count || bytes >= MAX_STEP_BYTES) {
                return Some(position);
            }
            bytes += record.key().len();
            found(record.key());
        }
        None
    }
}
