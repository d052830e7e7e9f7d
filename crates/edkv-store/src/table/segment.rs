//! The small hash tables at the bottom of a [`Table`](super::Table): each is an [`Index`] and its [`Blocks`].

use super::blocks::{Blocks, PAGE_BYTES};
use super::index::{Entry, Index};
use super::place::Place;
use super::{Key, New, Tally};
use crate::record::{Indexed, Kept, NEVER, Record};

/// These bound the work of splitting a segment, of writing to a shared one, and of searching one for expired keys.
pub(super) const MAX_RECORDS: usize = Index::capacity_of(8 << 10);
const MAX_BLOCKS: usize = 128;

/// A segment in a table has at least one record.
#[derive(Clone)]
pub(super) struct Segment {
    pub index: Index,
    pub blocks: Blocks,
    pub len: u16,
    /// How many of the keys have an expiry, so that dividing a table reads no record.
    expiring: u16,
}

impl Segment {
    /// A segment that is one of several has no small pages.
    pub(super) fn new(is_one_of_several: bool, tally: &mut Tally) -> Self {
        let blocks = Blocks::new(if is_one_of_several { PAGE_BYTES } else { 0 }, tally);
        let segment = Self { index: Index::build(1, std::iter::empty()), blocks, len: 0, expiring: 0 };
        tally.unpaged += segment.index.memory();
        segment
    }

    /// Takes all but the records out of `tally`, before the segment is dropped.
    pub(super) fn uncount(&self, tally: &mut Tally) {
        tally.unpaged -= self.index.memory();
        self.blocks.uncount(tally);
    }

    #[inline]
    pub(super) fn is_overfull(&self) -> bool {
        let len = usize::from(self.len);
        len > MAX_RECORDS || (self.blocks.len() > MAX_BLOCKS && len > MAX_BLOCKS / 2)
    }

    /// About the bytes that a write copies if a clone shares the segment.
    pub(super) fn copied_by_a_write(&self) -> usize {
        self.index.memory() + self.blocks.copied_by_a_write()
    }

    /// Whether `more` records like those that it has would leave the segment whole.
    pub(super) fn has_room_for(&self, more: usize) -> bool {
        let len = usize::from(self.len);
        len + more <= MAX_RECORDS && self.blocks.len() * (len + more) <= MAX_BLOCKS * len
    }

    pub(super) fn ends_before(&self, position: u64) -> bool {
        self.index.entries().iter().all(|entry| entry.position() < position)
    }

    /// Has the index hold `more` records, or as many as the segment will have when it is split.
    #[inline]
    pub(super) fn reserve(&mut self, more: usize, tally: &mut Tally) {
        let len = usize::from(self.len);
        let wanted = len + more.min(MAX_RECORDS.saturating_sub(len).max(1));
        if !self.index.has_room_for(wanted) {
            self.grow_index(wanted, tally);
        }
    }

    #[inline(never)]
    fn grow_index(&mut self, len: usize, tally: &mut Tally) {
        self.index.prefetch_all();
        tally.unpaged -= self.index.memory();
        self.index = Index::build(len, self.index.entries().into_iter());
        tally.unpaged += self.index.memory();
    }

    #[inline(always)]
    pub(super) fn find(&self, key: Key) -> Option<(Place, Record<'_>)> {
        let mut place = self.index.likely_place(key.hash)?;
        loop {
            let record = self.blocks.get(place);
            if record.key() == key.bytes {
                return Some((place, record));
            }
            place = self.find_among_several(key)?;
        }
    }

    /// For when another key has the same position.
    #[cold]
    fn find_among_several(&self, key: Key) -> Option<Place> {
        self.index.places_of(key.hash).find(|&place| self.blocks.get(place).key() == key.bytes)
    }

    /// See [`Table::set`](super::Table::set). May leave the segment overfull: the caller splits it.
    #[inline(always)]
    pub(super) fn insert<T>(
        &mut self,
        key: Key,
        new: &New,
        tally: &mut Tally,
        see_old: impl FnOnce(Record) -> T,
    ) -> Option<T> {
        let expiring = tally.expiring();
        tally.add(new);
        let Some((place, old)) = self.find(key) else {
            self.follow(expiring, tally);
            self.add(key, new, tally);
            return None;
        };
        tally.remove(old);
        let (old_len, old_expiry, seen) = (old.packed_len(), old.expires_at().unwrap_or(NEVER), see_old(old));
        self.follow(expiring, tally);
        if !self.blocks.overwrite(place, (old_len, old_expiry), new) {
            self.move_record(Entry::new(key.hash, place), old_len, new, tally);
        }
        Some(seen)
    }

    /// Counts the change in the table's expiring keys, of which there were so many `before`.
    #[inline(always)]
    fn follow(&mut self, before: usize, tally: &Tally) {
        if tally.expiring() != before {
            self.expiring = self.expiring.wrapping_add(tally.expiring().wrapping_sub(before) as u16);
        }
    }

    /// Adds all of the segment to `tally`.
    pub(super) fn count(&self, tally: &mut Tally) {
        tally.add_keys(self.len.into(), self.expiring.into());
        tally.unpaged += self.index.memory();
        self.blocks.count(tally);
    }

    /// Stores `new` elsewhere than the record that it replaces.
    #[inline(never)]
    fn move_record(&mut self, old: Entry, old_len: usize, new: &New, tally: &mut Tally) {
        // In this order, the record takes the hole that was prefetched, and its old cell takes that hole's place in the list.
        self.index.replace(old, Entry::new(old.position(), self.blocks.add(new, old_len, tally)));
        self.blocks.release(old.place(), old_len, tally);
        if self.blocks.is_sparse(old.place().block()) {
            self.empty_page(old.place().block(), tally);
        }
    }

    #[inline(never)]
    fn add(&mut self, key: Key, new: &New, tally: &mut Tally) {
        self.reserve(1, tally);
        self.len += 1;
        self.index.insert(Entry::new(key.hash, self.blocks.add(new, 0, tally)));
    }

    /// May leave the segment empty: the caller drops it.
    pub(super) fn remove<T>(&mut self, key: Key, tally: &mut Tally, see_old: impl FnOnce(Record) -> T) -> Option<T> {
        let (place, old) = self.find(key)?;
        tally.remove(old);
        let (old_len, had_expiry, seen) = (old.packed_len(), old.expires_at().is_some(), see_old(old));
        self.expiring -= u16::from(had_expiry);
        self.len -= 1;
        self.index.remove(Entry::new(key.hash, place));
        self.blocks.release(place, old_len, tally);
        if self.len > 0 && self.index.is_too_large_for(self.len.into()) {
            self.rebuild(tally);
        } else if self.blocks.is_sparse(place.block()) {
            self.empty_page(place.block(), tally);
        }
        Some(seen)
    }

    /// Edits the record at `key`, which must be indexed. Also returns the record's new earliest expiry.
    pub(super) fn edit<T>(&mut self, key: Key, tally: &mut Tally, edit: impl FnOnce(&mut Indexed) -> T) -> (T, u64) {
        let (place, old) = self.find(key).expect("the record exists");
        let expiring = tally.expiring();
        tally.remove(old);
        let result = self.blocks.edit(place, edit);
        let new = self.blocks.get(place);
        tally.add_indexed(new);
        let earliest = new.expiries().0;
        self.follow(expiring, tally);
        (result, earliest)
    }

    #[inline(never)]
    fn empty_page(&mut self, block: usize, tally: &mut Tally) {
        self.index.prefetch_all();
        self.index.move_from(block, self.blocks.close(block, tally));
        self.blocks.vacate(block, tally);
    }

    /// Moves the index and the pages to new allocations, which have no holes.
    pub(super) fn rebuild(&mut self, tally: &mut Tally) {
        self.blocks.prefetch_where(|_| true);
        self.uncount(tally);
        *self = self.copy(&self.index.entries(), tally);
    }

    /// Divides the segment into the records before `position`, and the others.
    pub(super) fn split(self, position: u64, tally: &mut Tally) -> [Option<Self>; 2] {
        let mut entries = self.index.entries();
        match entries.iter().filter(|entry| entry.position() < position).count() {
            0 => [None, Some(self)],
            all if all == entries.len() => [Some(self), None],
            before => {
                self.blocks.prefetch_where(|_| true);
                self.uncount(tally);
                entries.select_nth_unstable(before);
                [&entries[..before], &entries[before..]].map(|part| Some(self.copy(part, tally)))
            }
        }
    }

    fn copy(&self, entries: &[Entry], tally: &mut Tally) -> Self {
        let mut places: Vec<_> = entries.iter().map(|entry| entry.place()).collect();
        let blocks = self.blocks.copy(&mut places, entries.len() as f32 / f32::from(self.len), tally);
        let moved = entries.iter().zip(places).map(|(entry, place)| Entry::new(entry.position(), place));
        let index = Index::build(entries.len(), moved);
        tally.unpaged += index.memory();
        let expiring = match self.expiring {
            0 => 0,
            all if all == self.len => entries.len(),
            _ => entries.iter().filter(|entry| self.blocks.get(entry.place()).expires_at().is_some()).count(),
        };
        Self { index, blocks, len: entries.len() as u16, expiring: expiring as u16 }
    }

    /// See [`Table::take_expired`](super::Table::take_expired). Returns the segment's new bound.
    pub(super) fn take_expired(&mut self, now_ms: u64, limit: usize, found: &mut Vec<Kept>) -> u64 {
        self.blocks.review_expiries(self.index.entries().into_iter().map(Entry::place), now_ms, |record| {
            let (first, last) = record.expiries();
            let is_taken = first < now_ms && found.len() < limit;
            found.extend(is_taken.then(|| record.keep()));
            if is_taken && last < now_ms { NEVER } else { first }
        })
    }
}
