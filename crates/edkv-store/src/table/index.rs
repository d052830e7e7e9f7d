//! A segment's index: buckets of one cache line each. An entry goes to the first bucket with room, from its *home* on.
//!
//! An entry holds its key's position and its record's place. So a lookup reads one record, and growing the index,
//! splitting it or sorting it for a scan hashes no key. No branch depends on where in a bucket an entry is, since the
//! processor could not predict it.

use std::hint::select_unpredictable;

use smallvec::{SmallVec, smallvec};
use triomphe::Arc;

use super::place::{PLACE_BITS, Place};
use super::prefetch::{Sink, fetch};
use super::{POSITION_BITS, make_mut};

const _: () = assert!(POSITION_BITS + PLACE_BITS == u64::BITS);
const BUCKET_LEN: usize = 8;
/// Beside its buckets, an index takes a cache line for its reference count, and one that the allocator adds to align it.
const EXTRA_LINES: usize = 2;

/// The top bits of a key's hash, and then a [`Place`]. No position is zero, so zero is no entry.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Entry(u64);

const EMPTY: Entry = Entry(0);

impl Entry {
    #[inline(always)]
    pub(super) fn new(hash: u64, place: Place) -> Self {
        Self(Self(hash).position() | u64::from(place.0))
    }

    /// The key's hash, with the bits that are not kept set to zero.
    #[inline(always)]
    pub(super) fn position(self) -> u64 {
        self.0 >> PLACE_BITS << PLACE_BITS
    }

    #[inline(always)]
    pub(super) fn place(self) -> Place {
        Place(self.0 as u32 % (1 << PLACE_BITS))
    }
}

/// The entries come first.
#[derive(Clone, Copy)]
#[repr(align(64))]
struct Bucket([Entry; BUCKET_LEN]);

impl Bucket {
    #[inline(always)]
    fn is_full(&self) -> bool {
        self.0[BUCKET_LEN - 1] != EMPTY
    }

    /// Where `entry` first is, or else [`BUCKET_LEN`].
    #[inline(always)]
    fn slot_of(&self, entry: Entry) -> usize {
        (0..BUCKET_LEN).rev().fold(BUCKET_LEN, |found, at| select_unpredictable(self.0[at] == entry, at, found))
    }

    #[inline(always)]
    fn len(&self) -> usize {
        self.slot_of(EMPTY)
    }

    /// The place of an entry with `position`. Such an entry differs from the position only in its place.
    #[inline(always)]
    fn place_of(&self, position: u64) -> Option<Place> {
        let [a, b, c, d, e, f, g, h] = self.0.map(|entry| entry.0 ^ position);
        let least = |one: u64, other: u64| select_unpredictable(one < other, one, other);
        let difference = least(least(least(a, b), least(c, d)), least(least(e, f), least(g, h)));
        (difference >> PLACE_BITS == 0).then_some(Place(difference as u32))
    }

    fn swap_remove(&mut self, slot: usize) -> Entry {
        let last = self.len() - 1;
        self.0.swap(slot, last);
        std::mem::replace(&mut self.0[last], EMPTY)
    }
}

/// Some bucket always has room, so that every search ends.
#[derive(Clone)]
pub(super) struct Index(Arc<[Bucket]>);

impl Index {
    /// The most entries in an index of `bytes`.
    pub(super) const fn capacity_of(bytes: usize) -> usize {
        (bytes / size_of::<Bucket>() - EXTRA_LINES) * (BUCKET_LEN - 1)
    }

    /// An index of `entries`, with room for `len`.
    pub(super) fn build(len: usize, entries: impl Iterator<Item = Entry>) -> Self {
        // The size is one that the allocator does not round up.
        let lines = len.div_ceil(BUCKET_LEN - 1) + EXTRA_LINES;
        let count = lines.next_multiple_of(lines.next_power_of_two().div_ceil(8)) - EXTRA_LINES;
        let mut shared: Arc<[_]> = std::iter::repeat_n(Bucket([EMPTY; _]), count).collect();
        let (buckets, mut lens): (_, SmallVec<[u8; 256]>) = (make_mut(&mut shared), smallvec![0; count]);
        let lens = &mut lens[..];
        for entry in entries {
            let mut at = home(buckets, entry.0);
            while usize::from(lens[at]) >= BUCKET_LEN {
                at = next(at, buckets);
            }
            buckets[at].0[usize::from(lens[at])] = entry;
            lens[at] += 1;
        }
        Self(shared)
    }

    #[inline]
    pub(super) fn has_room_for(&self, len: usize) -> bool {
        len <= self.0.len() * (BUCKET_LEN - 1)
    }

    pub(super) fn is_too_large_for(&self, len: usize) -> bool {
        3 * len < (self.0.len() - 1) * BUCKET_LEN
    }

    pub(super) fn memory(&self) -> usize {
        (self.0.len() + EXTRA_LINES) * size_of::<Bucket>()
    }

    pub(super) fn is_shared(&self) -> bool {
        !self.0.is_unique()
    }

    /// Every entry, in no order.
    pub(super) fn entries(&self) -> Vec<Entry> {
        let mut entries = Vec::with_capacity(self.0.len() * BUCKET_LEN);
        for bucket in self.0.iter() {
            let len = entries.len() + bucket.len();
            entries.extend_from_slice(&bucket.0);
            entries.truncate(len);
        }
        entries
    }

    /// The index must not be empty.
    pub(super) fn random(&self, random: &mut fastrand::Rng) -> Entry {
        let any = || self.0[random.usize(..self.0.len())].0[random.usize(..BUCKET_LEN)];
        std::iter::repeat_with(any).find(|&it| it != EMPTY).expect("it never ends")
    }

    /// One of [`Self::places_of`], and quickly. There is seldom another.
    #[inline(always)]
    pub(super) fn likely_place(&self, hash: u64) -> Option<Place> {
        let mut at = home(&self.0, hash);
        loop {
            let (bucket, position) = (&self.0[at], Entry(hash).position());
            match bucket.place_of(position) {
                None if bucket.is_full() => at = next(at, &self.0),
                place => return place,
            }
        }
    }

    /// The place of each entry with the position of `hash`.
    pub(super) fn places_of(&self, hash: u64) -> impl Iterator<Item = Place> {
        let further = |&at: &usize| self.0[at].is_full().then(|| next(at, &self.0));
        let entries = std::iter::successors(Some(home(&self.0, hash)), further).flat_map(|at| self.0[at].0);
        entries.filter(move |entry| entry.position() == Entry(hash).position()).map(Entry::place)
    }

    /// The index must have room.
    #[inline]
    pub(super) fn insert(&mut self, entry: Entry) {
        self.replace(EMPTY, entry);
    }

    /// Puts `new` where `old` is, which a search for `new` passes.
    #[inline(always)]
    pub(super) fn replace(&mut self, old: Entry, new: Entry) {
        let buckets = make_mut(&mut self.0);
        let (at, slot) = search(buckets, new.0, old);
        buckets[at].0[slot] = new;
    }

    pub(super) fn remove(&mut self, entry: Entry) {
        let buckets = make_mut(&mut self.0);
        let (mut gap, slot) = search(buckets, entry.0, entry);
        let (mut at, mut was_full) = (gap, buckets[gap].is_full());
        buckets[gap].swap_remove(slot);
        // A search would now end at the gap. So an entry that has gone past it must fill it.
        while was_full {
            at = next(at, buckets);
            was_full = buckets[at].is_full();
            let distance = |from: usize| at + if from > at { buckets.len() } else { 0 } - from;
            let has_passed = |&it: &Entry| it != EMPTY && distance(home(buckets, it.0)) >= distance(gap);
            if let Some(slot) = buckets[at].0.iter().position(has_passed) {
                buckets[gap].0[BUCKET_LEN - 1] = buckets[at].swap_remove(slot);
                gap = at;
            }
        }
    }

    /// Gives each record in `block` the place that `moved` returns for it.
    pub(super) fn move_from(&mut self, block: usize, mut moved: impl FnMut(Place) -> Place) {
        for Bucket(entries) in make_mut(&mut self.0) {
            let is_inside = |entry: Entry| u32::from((entry.place().block() == block) & (entry != EMPTY));
            let mut inside = entries.iter().rev().fold(0, |bits, &entry| bits << 1 | is_inside(entry));
            while inside != 0 {
                let entry = &mut entries[inside.trailing_zeros() as usize];
                *entry = Entry::new(entry.0, moved(entry.place()));
                inside &= inside - 1;
            }
        }
    }

    /// Prefetches the home of `hash`, and the next bucket, where about one entry in ten is.
    #[inline(always)]
    pub(super) fn prefetch(&self, hash: u64, sink: &mut impl Sink) {
        sink.want_two_lines(self.home_of(hash));
    }

    #[inline(always)]
    pub(super) fn home_of(&self, hash: u64) -> *const u8 {
        self.0.as_ptr().cast::<Bucket>().wrapping_add(home(&self.0, hash)).cast()
    }

    /// Prefetches the reference count, which a change to the index checks.
    #[inline(always)]
    pub(super) fn prefetch_count(&self, sink: &mut impl Sink) {
        sink.want_line(self.0.heap_ptr());
    }

    pub(super) fn prefetch_all(&self) {
        fetch(self.0.as_ptr().cast::<Bucket>(), size_of_val(&*self.0));
    }
}

/// The bucket and the slot in which a search for `hash` first meets `entry`.
#[inline(always)]
fn search(buckets: &[Bucket], hash: u64, entry: Entry) -> (usize, usize) {
    let mut at = home(buckets, hash);
    loop {
        match buckets[at].slot_of(entry) {
            BUCKET_LEN => assert!(buckets[at].is_full(), "the index has the entry"),
            slot => return (at, slot),
        }
        at = next(at, buckets);
    }
}

/// The keys of a segment share the top bits of their positions, so all bits are mixed.
#[inline(always)]
fn home(buckets: &[Bucket], hash: u64) -> usize {
    let mixed = (hash >> PLACE_BITS).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
    ((mixed * buckets.len() as u64) >> 32) as usize
}

#[inline(always)]
fn next(at: usize, buckets: &[Bucket]) -> usize {
    if at + 1 == buckets.len() { 0 } else { at + 1 }
}
