//! Filling a table from a snapshot, so that no segment is split and no record is copied twice.
//!
//! A snapshot has one segment after another in the order of their positions, and each segment's keys in no order. It does
//! not say where a segment ends, but the positions do: all keys before that point are less than all keys after it. The keys
//! between two such points are a *run*. A run that would overfill the last segment begins a new one.
//!
//! With another seed, only the slots are in order, and a slot that needs several segments is built by splitting. Any order
//! gives the right table.

use std::ops::Range;

use super::branch::shift_between;
use super::segment::MAX_RECORDS;
use super::{Filter, POSITION_BITS, SLOT_BITS, Table, slot_of};

/// What a run is taken to have, if it may go on in the next chunk.
const USUAL_RECORDS: usize = MAX_RECORDS * 2 / 3;

/// So few keys of a slot show no density.
const FEWEST_KEYS: usize = 16;

/// Some consecutive keys of a chunk.
pub(crate) struct Run {
    /// Their numbers in the chunk.
    pub keys: Range<usize>,
    /// The roundest position that divides them from the earlier ones. A trie needs the fewest digits for that.
    start: u64,
    is_last: bool,
}

impl Run {
    /// Divides the keys with these `hashes` into runs.
    pub(crate) fn all_of(hashes: impl DoubleEndedIterator<Item = u64> + ExactSizeIterator + Clone) -> Vec<Self> {
        let positions = hashes.map(|hash| hash & u64::MAX << (u64::BITS - POSITION_BITS));
        let (mut least_from, mut least) = (vec![0; positions.len()], u64::MAX);
        for (least_from, position) in least_from.iter_mut().rev().zip(positions.clone().rev()) {
            least = least.min(position);
            *least_from = least;
        }
        let (mut runs, mut most_before) = (Vec::<Self>::new(), 0);
        for (at, (position, least)) in positions.zip(least_from.iter().copied()).enumerate() {
            if most_before < least && (at == 0 || could_end_a_segment(most_before, least, &least_from)) {
                let free_bits = if at == 0 { u64::BITS - SLOT_BITS } else { (most_before ^ least).ilog2() };
                if let Some(before) = runs.last_mut() {
                    (before.keys.end, before.is_last) = (at, false);
                }
                runs.push(Self { keys: at..least_from.len(), start: least & u64::MAX << free_bits, is_last: true });
            }
            most_before = most_before.max(position);
        }
        runs
    }

    /// Whether the keys need several segments, which will not stay in the cache.
    pub(crate) fn is_scattered(&self) -> bool {
        self.keys.len() > MAX_RECORDS
    }

    /// Makes room in `table` for the keys, and has `set` add the one with the hash `first`. The last segment is still to get
    /// `owed` earlier keys. Returns whether the run goes to that segment.
    pub(crate) fn begin(&self, table: &mut Table, owed: usize, first: u64, set: impl FnOnce(&mut Table)) -> bool {
        let (count, last) = (self.keys.len(), table.root.segment(self.start));
        let expected = owed + if self.is_last { count.max(USUAL_RECORDS) } else { count };
        let is_cut = last.is_some_and(|it| !it.has_room_for(expected) && it.ends_before(self.start));
        let is_joined = last.is_some() && !is_cut;
        if is_cut {
            table.root.cut(self.start, &mut table.tally);
        }
        set(table);
        if let Some(segment) = table.root.segment_mut(first) {
            segment.reserve(count - 1 + if is_joined { owed } else { 0 }, &mut table.tally);
        }
        is_joined
    }
}

/// A split leaves a segment's keys partly in order, so not every such point ends a segment. An end lies between two slots.
/// Or else the slot may need several segments, and the end lies between two digits that hold more than a key each.
/// `least_from` has the least position from each key of the chunk on.
fn could_end_a_segment(before: u64, after: u64, least_from: &[u64]) -> bool {
    let is_dense = |shift: u32| {
        let [start, end] = [0, 1].map(|more| least_from.partition_point(|&it| slot_of(it) < slot_of(after) + more));
        let (keys, digits) = (end - start, (least_from[end - 1] - least_from[start]) >> shift);
        let may_have_more = keys > FEWEST_KEYS && (start == 0 || end == least_from.len());
        (keys > MAX_RECORDS || may_have_more) && 3 * digits <= 2 * keys as u64
    };
    slot_of(before) < slot_of(after) || shift_between(before, after).is_some_and(is_dense)
}

/// The keys of a base that its [increment](crate::Increment) replaces, and that need not be loaded only to be deleted.
pub struct Replaced {
    filter: Filter,
    /// The hash and the size of each change that has been left out. It is smaller than the change's record would be.
    left_out: Vec<(u64, u32)>,
    /// How many of those belong in the last segment. The increment will bring most of them back.
    owed: usize,
}

impl Replaced {
    /// `changed` is the increment's [list of changed keys](crate::Increment::open).
    pub fn new(changed: &[u8]) -> Option<Self> {
        Some(Self { filter: Filter::decode(changed)?, left_out: Vec::new(), owed: 0 })
    }

    /// With another seed, the table's hashes mean nothing to the filter.
    pub(crate) fn suits(&self, table: &Table) -> bool {
        self.filter.hasher() == table.hasher
    }

    /// Whether the change of `bytes`, to the key with `hash`, is to be left out.
    #[inline(always)]
    pub(crate) fn leaves_out(&mut self, hash: u64, bytes: usize) -> bool {
        let is_replaced = self.filter.admits(hash);
        self.left_out.extend(is_replaced.then_some((hash, bytes as u32)));
        is_replaced
    }

    /// [`Run::begin`], for a run of which only `wanted` keys are not left out.
    pub(crate) fn begin(
        &mut self,
        run: &Run,
        wanted: usize,
        table: &mut Table,
        first: u64,
        set: impl FnOnce(&mut Table),
    ) {
        let owed = if run.begin(table, self.owed, first, set) { self.owed } else { 0 };
        self.owed = owed + run.keys.len() - wanted;
    }

    /// Has `table` track the changes since `base`, as if it had loaded all keys and then deleted these.
    pub(crate) fn track(self, table: &mut Table, base: u64) {
        let bytes = self.left_out.iter().map(|&(_, bytes)| bytes as usize).sum::<usize>();
        table.track_with(base, (self.left_out.len(), bytes + bytes / 8), std::iter::empty());
        self.left_out.into_iter().for_each(|(hash, bytes)| table.mark(hash, bytes as usize));
    }
}
