//! The cells that records have left in a segment's pages, by size.
//!
//! A record takes the smallest hole that fits. Holes are never split or joined: when values keep changing size, a segment
//! soon has a few more cells than records, of the sizes that the values have, and then nothing is compacted.

use triomphe::Arc;

use crate::table::Tally;
use crate::table::place::{ADDRESS_BITS, COUNT_BYTES, Place};
use crate::table::prefetch::{LINE_BYTES, Sink};

const LIST_BYTES: usize = 512;
const CAPACITY: usize = (LIST_BYTES - COUNT_BYTES) / size_of::<u32>() - 1;
/// Each of a search's three steps chooses one part in so many.
const FAN_OUT: usize = 5;
const _: () = assert!(FAN_OUT.pow(3) == CAPACITY);
const NO_HOLE: u32 = u32::MAX;

#[derive(Clone)]
struct List {
    /// Each hole is its size, and then its address. They ascend, and [`NO_HOLE`] fills the rest.
    holes: [u32; CAPACITY],
    len: u32,
}

impl List {
    /// How many holes are less than `hole`. A step's loads wait for nothing but the last step, and no branch depends on them.
    #[inline(always)]
    fn rank_of(&self, hole: u32) -> usize {
        let step = |first: usize, part: usize| {
            first + part * (1..FAN_OUT).filter(|number| self.holes[first + number * part - 1] < hole).count()
        };
        let last = step(step(step(0, FAN_OUT * FAN_OUT), FAN_OUT), 1);
        last + usize::from(self.holes[last] < hole)
    }

    #[inline(always)]
    fn insert(&mut self, hole: u32) {
        if (self.len as usize) < CAPACITY {
            let rank = self.rank_of(hole);
            self.holes.copy_within(rank..self.len as usize, rank + 1);
            (self.holes[rank], self.len) = (hole, self.len + 1);
        }
    }

    #[inline(always)]
    fn remove(&mut self, rank: usize) {
        self.holes.copy_within(rank + 1..self.len as usize, rank);
        self.len -= 1;
        self.holes[self.len as usize] = NO_HOLE;
    }

    fn retain(&mut self, is_kept: impl Fn(u32) -> bool) {
        for rank in 0..std::mem::take(&mut self.len) {
            let hole = self.holes[rank as usize];
            self.holes[self.len as usize] = hole;
            self.len += u32::from(is_kept(hole));
        }
        self.holes[self.len as usize..].fill(NO_HOLE);
    }
}

/// A hole that the list has no room for is not used again.
#[derive(Clone, Default)]
pub(super) struct Holes(Option<Arc<List>>);

/// A listed hole.
#[derive(Clone, Copy)]
pub(super) struct Hole {
    rank: usize,
    pub place: Place,
    pub size: usize,
}

impl Holes {
    /// The list counts as a part of the pages.
    pub(super) fn memory(&self) -> usize {
        if self.0.is_some() { LIST_BYTES } else { 0 }
    }

    /// The smallest hole of at least `size` bytes.
    #[inline]
    pub(super) fn best(&self, size: usize) -> Option<Hole> {
        let list = self.0.as_ref()?;
        let rank = list.rank_of((size as u32) << ADDRESS_BITS);
        let &hole = list.holes.get(rank).filter(|&&hole| hole != NO_HOLE)?;
        let size = (hole >> ADDRESS_BITS) as usize;
        Some(Hole { rank, place: Place::cell(Place(hole).block(), Place(hole).offset(), size), size })
    }

    /// `hole` is what [`Self::best`] has just returned.
    #[inline]
    pub(super) fn remove(&mut self, hole: Hole) {
        if let Some(list) = &mut self.0 {
            Arc::make_mut(list).remove(hole.rank);
        }
    }

    #[inline]
    pub(super) fn add(&mut self, place: Place, size: usize, tally: &mut Tally) {
        let list = Arc::make_mut(self.0.get_or_insert_with(|| {
            tally.pages += LIST_BYTES;
            Arc::new(List { holes: [NO_HOLE; _], len: 0 })
        }));
        let hole = ((size as u32) << ADDRESS_BITS) + place.0 % (1 << ADDRESS_BITS);
        list.insert(hole);
    }

    /// Forgets the holes in `block`.
    pub(super) fn forget(&mut self, block: usize) {
        if let Some(list) = &mut self.0 {
            Arc::make_mut(list).retain(|hole| Place(hole).block() != block);
        }
    }

    #[inline(always)]
    pub(super) fn prefetch(&self, sink: &mut impl Sink) {
        if let Some(list) = &self.0 {
            sink.want_lines(list.heap_ptr(), LIST_BYTES / LINE_BYTES);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_is_a_sorted_vector_of_bounded_length() {
        let (mut rng, mut model) = (fastrand::Rng::with_seed(1), Vec::new());
        let mut list = List { holes: [NO_HOLE; _], len: 0 };
        for _ in 0..20_000 {
            let hole = rng.u32(..1000);
            let rank = model.partition_point(|&other| other < hole);
            assert_eq!((list.rank_of(hole), list.rank_of(1000)), (rank, model.len()));
            if rng.u8(..) == 0 {
                list.retain(|other| other % 3 == 0);
                model.retain(|other| other % 3 == 0);
            } else if rank < model.len() && rng.u8(..4) == 0 {
                list.remove(rank);
                model.remove(rank);
            } else {
                list.insert(hole);
                model.splice(rank..rank, (model.len() < CAPACITY).then_some(hole));
            }
            assert_eq!(list.holes[..list.len as usize], model);
        }
    }
}
