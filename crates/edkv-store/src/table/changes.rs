//! Tracking which keys have changed since a *base*, which is a snapshot that the host has stored.
//!
//! The changed keys are a Bloom filter of positions, which takes half a byte for each key of the base. A later snapshot
//! then needs only the filter, and every key that the filter admits: whoever loads it drops the base's keys that the
//! filter admits. So a delete needs no record of its own, and a key that is admitted by chance is merely written again.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use serde::{Deserialize, Serialize};

use super::index::Entry;
use super::prefetch::Sink;
use super::{Hasher, Key, POSITION_BITS, Table};
use crate::record::Record;

/// With a seventh of the keys changed, the filter admits one in 300 of the others. With half, one in 25.
const KEYS_PER_WORD: usize = 16;

/// The word in which a filter of `len` words has the key with `hash`, and its three bits there. This is a stored format.
#[inline(always)]
fn bits_of(hash: u64, len: usize) -> (usize, u64) {
    let mixed = (hash >> (u64::BITS - POSITION_BITS)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let word = ((u128::from(mixed) * len as u128) >> u64::BITS) as usize;
    let again = (mixed ^ (mixed >> 32)).wrapping_mul(0xd6e8_feb8_6659_fd93);
    (word, 1 << (again >> 58) | 1 << (again >> 52 & 63) | 1 << (again >> 46 & 63))
}

/// About what `record` takes in a snapshot.
#[inline(always)]
pub(super) fn stored_bytes(record: Record) -> usize {
    if let Record::Packed(packed) = record { packed.bytes().len() } else { record.memory() }
}

/// The keys that may have changed since a base.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Filter {
    /// The seed of the positions.
    seed: u64,
    words: Vec<u64>,
}

impl Filter {
    pub(crate) fn decode(bytes: &[u8]) -> Option<Self> {
        let (filter, rest) = postcard::take_from_bytes::<Self>(bytes).ok()?;
        (rest.is_empty() && !filter.words.is_empty()).then_some(filter)
    }

    pub(super) fn hasher(&self) -> Hasher {
        Hasher { seed: self.seed }
    }

    #[inline(always)]
    pub(super) fn admits(&self, hash: u64) -> bool {
        let (word, bits) = bits_of(hash, self.words.len());
        self.words[word] & bits == bits
    }
}

/// What a table knows of its changes. A clone knows nothing, and nor does a table that has taken another's place.
#[derive(Default)]
pub(super) struct Tracking(Option<Box<Marks>>);

struct Marks {
    /// Only the table sets bits. They are shared so that another thread can copy them without the shard's lock.
    words: Arc<[AtomicU64]>,
    base: u64,
    /// The table's memory when the base was taken.
    base_memory: usize,
    /// The size that the marked keys had in the base.
    stale_bytes: usize,
    /// How many more keys the filter can take, before it admits too many others.
    room: usize,
}

impl Clone for Tracking {
    fn clone(&self) -> Self {
        Self(None)
    }
}

impl Table {
    /// Begins to track the changes since `base`, which lacks those of the keys with the `changed` hashes.
    pub(crate) fn track(&mut self, base: u64, changed: impl Iterator<Item = u64>) {
        self.track_with(base, (0, 0), changed);
    }

    /// The same, for a base that has so many more keys, and so much more memory, than the table.
    pub(super) fn track_with(&mut self, base: u64, (keys, memory): (usize, usize), changed: impl Iterator<Item = u64>) {
        let words: Arc<[_]> = (0..(self.len() + keys) / KEYS_PER_WORD + 1).map(|_| AtomicU64::new(0)).collect();
        let room = words.len() * KEYS_PER_WORD / 2;
        let marks = Marks { words, base, base_memory: self.memory() + memory, stale_bytes: 0, room };
        changed.for_each(|hash| marks.add(hash));
        self.tracking = Tracking(Some(Box::new(marks)));
    }

    #[inline(never)]
    pub(crate) fn stop_tracking(&mut self) {
        self.tracking = Tracking::default();
    }

    /// Call this before any change to `key`, or else [`Self::mark`].
    #[inline(always)]
    pub(super) fn note_change(&mut self, key: Key) {
        if self.tracking.0.as_ref().is_some_and(|marks| !marks.has(key.hash)) {
            self.note_first_change(key);
        }
    }

    #[inline(never)]
    fn note_first_change(&mut self, key: Key) {
        self.mark(key.hash, self.get(key).map_or(0, stored_bytes));
    }

    /// Notes a change to the key with `hash`, whose record had `old_bytes`. No branch depends on whether this is the key's
    /// first change, since the processor could not predict that.
    #[inline(always)]
    pub(super) fn mark(&mut self, hash: u64, old_bytes: usize) {
        let Some(marks) = &mut self.tracking.0 else { return };
        let first_changes = usize::from(!marks.has(hash));
        let Some(room) = marks.room.checked_sub(first_changes) else { return self.stop_tracking() };
        (marks.room, marks.stale_bytes) = (room, marks.stale_bytes + first_changes * old_bytes);
        marks.add(hash);
    }

    #[inline(always)]
    pub(super) fn prefetch_mark(&self, hash: u64, sink: &mut impl Sink) {
        if let Some(marks) = &self.tracking.0 {
            sink.want_line(marks.words.as_ptr().wrapping_add(bits_of(hash, marks.words.len()).0));
        }
    }

    /// The base since which the table tracks its changes, and about how many bytes the changed keys have or had.
    pub(crate) fn changed_bytes(&self) -> Option<(u64, usize)> {
        let marks = self.tracking.0.as_ref()?;
        let growth = self.memory().saturating_sub(marks.base_memory);
        Some((marks.base, marks.stale_bytes + growth + size_of_val(&*marks.words)))
    }

    /// The keys that have changed since `base`, if the table knows them. The closure may run later and on any thread, and
    /// may then give more keys.
    pub(crate) fn changed_since(&self, base: u64) -> Option<impl FnOnce() -> Filter + Send + use<>> {
        let (words, seed) = (self.tracking.0.as_ref().filter(|it| it.base == base)?.words.clone(), self.hasher.seed);
        Some(move || Filter { seed, words: words.iter().map(|word| word.load(Relaxed)).collect() })
    }

    /// Deletes the keys that `filter` admits.
    pub(crate) fn remove_admitted(&mut self, filter: &Filter) {
        let (mut next, mut names, mut found) = (Some(0), Vec::new(), Vec::new());
        let hasher = Some(filter.hasher()).filter(|&it| it != self.hasher);
        while let Some(position) = next {
            let segment;
            (segment, next) = self.segment_at(position);
            let Some(segment) = segment else { continue };
            let name = |entry: Entry| segment.blocks.get(entry.place()).key();
            let mut entries = segment.index.entries();
            entries.retain(|&entry| match hasher {
                None => filter.admits(entry.position()),
                Some(hasher) => filter.admits(hasher.key_in_slot(name(entry), edkv_wire::slot(name(entry))).hash),
            });
            segment.prefetch_records(&entries);
            names.clear();
            for entry in entries {
                let start = names.len();
                names.extend_from_slice(name(entry));
                found.push((entry.position(), start..names.len()));
            }
            found.drain(..).for_each(|(hash, name)| _ = self.set(Key { hash, bytes: &names[name] }, None, |_| ()));
        }
    }
}

impl Marks {
    #[inline(always)]
    fn has(&self, hash: u64) -> bool {
        let (word, bits) = bits_of(hash, self.words.len());
        self.words[word].load(Relaxed) & bits == bits
    }

    #[inline(always)]
    fn add(&self, hash: u64) {
        let (word, bits) = bits_of(hash, self.words.len());
        self.words[word].store(self.words[word].load(Relaxed) | bits, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Stored filters rest on the hash of a key, and on its bits.
    #[test]
    fn a_key_keeps_its_bits() {
        let hash = Table::of_keys(Hasher { seed: 7 }).key(b"driver:7").hash;
        assert_eq!(bits_of(hash, 1000), (469, 1 << 54 | 1 << 21 | 1 << 57));
    }
}
