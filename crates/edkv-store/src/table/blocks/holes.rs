//! The cells that records have left in a segment's pages.
//!
//! A record takes the smallest hole that fits. Holes are never split or joined: when values keep changing size, a segment
//! soon has a few more cells than records, of the sizes that the values have, and then little is compacted.
//!
//! The list is short and in no order. A search is a few vector instructions and no branch, and a change moves no other hole.

use triomphe::Arc;

use crate::table::Tally;
use crate::table::place::{COUNT_BYTES, Place};
use crate::table::prefetch::{LINE_BYTES, Sink};

const LIST_BYTES: usize = 256;
const CAPACITY: usize = 48;
const LANES: usize = 8;
const SIGN: u16 = 1 << (u16::BITS - 1);
const RANK_BITS: u32 = CAPACITY.next_power_of_two().ilog2();
/// No cell is larger.
pub(super) const LARGEST_HOLE: usize = u16::MAX as usize >> RANK_BITS;
const _: () = assert!(COUNT_BYTES + size_of::<List>() <= LIST_BYTES);

#[derive(Clone)]
struct List {
    /// Each tag is a hole's size, and then its rank in these arrays. A size of 0 is no hole.
    tags: [u16; CAPACITY],
    offsets: [u16; CAPACITY],
    blocks: [u8; CAPACITY],
    /// The rank of the hole that was removed last, unless one has been added since.
    vacant: Option<u8>,
}

impl List {
    #[cold]
    fn new(tally: &mut Tally) -> Arc<Self> {
        tally.pages += LIST_BYTES;
        Arc::new(Self { tags: std::array::from_fn(|rank| rank as u16), offsets: [0; _], blocks: [0; _], vacant: None })
    }

    /// The size and the rank of the smallest hole of at least `size` bytes.
    #[inline(always)]
    fn least_from(&self, size: usize) -> Option<(usize, usize)> {
        let wanted = (size << RANK_BITS) as u16;
        // A lesser tag wraps around, and so comes after all the others. Every x86 has a minimum of signed lanes.
        let (bias, mut least) = (wanted ^ SIGN, [i16::MAX; LANES]);
        for tags in self.tags.as_chunks::<LANES>().0 {
            least = std::array::from_fn(|lane| least[lane].min(tags[lane].wrapping_sub(bias).cast_signed()));
        }
        let excess = least.into_iter().fold(i16::MAX, i16::min).cast_unsigned() ^ SIGN;
        let tag = usize::from(wanted.checked_add(excess)?);
        Some((tag >> RANK_BITS, tag % (1 << RANK_BITS)))
    }

    #[inline(always)]
    fn set_size(&mut self, rank: usize, size: usize) {
        self.tags[rank] = (size << RANK_BITS | rank) as u16;
    }
}

/// A full list forgets its smallest hole, which the fewest records could take. That hole is not used again.
#[derive(Clone, Default)]
pub(super) struct Holes(Option<Arc<List>>);

/// A listed hole.
#[derive(Clone, Copy)]
pub(super) struct Hole {
    rank: usize,
    pub block: usize,
    pub offset: usize,
    pub size: usize,
}

impl Holes {
    /// The list counts as a part of the pages.
    pub(super) fn memory(&self) -> usize {
        if self.0.is_some() { LIST_BYTES } else { 0 }
    }

    /// The smallest hole of at least `size` bytes, which must be from 1 to [`LARGEST_HOLE`].
    #[inline(always)]
    pub(super) fn best(&self, size: usize) -> Option<Hole> {
        let list = self.0.as_ref()?;
        let (size, rank) = list.least_from(size)?;
        Some(Hole { rank, block: list.blocks[rank].into(), offset: list.offsets[rank].into(), size })
    }

    /// `hole` is what [`Self::best`] has just returned.
    #[inline(always)]
    pub(super) fn remove(&mut self, hole: Hole) {
        if let Some(list) = self.0.as_mut().map(Arc::make_mut) {
            list.set_size(hole.rank, 0);
            list.vacant = Some(hole.rank as u8);
        }
    }

    #[inline(always)]
    pub(super) fn add(&mut self, place: Place, size: usize, tally: &mut Tally) {
        let list = Arc::make_mut(self.0.get_or_insert_with(|| List::new(tally)));
        let least = match list.vacant.take() {
            Some(rank) => Some((0, rank.into())),
            None => list.least_from(0),
        };
        if let Some((_, rank)) = least.filter(|&(least, _)| least < size) {
            list.set_size(rank, size);
            (list.blocks[rank], list.offsets[rank]) = (place.block() as u8, place.offset() as u16);
        }
    }

    /// Forgets the holes in `block`.
    pub(super) fn forget(&mut self, block: usize) {
        let Some(list) = self.0.as_mut().map(Arc::make_mut) else { return };
        for (tag, &its_block) in list.tags.iter_mut().zip(&list.blocks) {
            *tag = if usize::from(its_block) == block { *tag % (1 << RANK_BITS) } else { *tag };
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

    /// The model has each hole's size, block and offset. A full list may forget any one of its smallest holes.
    #[test]
    fn a_list_keeps_the_largest_holes_and_gives_the_smallest_that_fits() {
        let (mut rng, mut model) = (fastrand::Rng::with_seed(1), Vec::<(usize, usize, usize)>::new());
        let (mut holes, mut tally) = (Holes::default(), Tally::default());
        let all = |mut holes: Holes| {
            let taken = std::iter::from_fn(|| holes.best(1).inspect(|&hole| holes.remove(hole)));
            Vec::from_iter(taken.map(|hole| (hole.size, hole.block, hole.offset)))
        };
        for _ in 0..20_000 {
            let size = [1, LARGEST_HOLE, rng.usize(1..20), rng.usize(1..=LARGEST_HOLE)][rng.usize(..4)];
            let (block, offset, best) = (rng.usize(..8) * 36 + 3, rng.usize(..3500), holes.best(size));
            let sizes = model.iter().map(|&(size, ..)| size);
            assert_eq!(best.map(|hole| hole.size), sizes.filter(|&other| other >= size).min());
            if rng.u8(..20) == 0 {
                holes.forget(block);
                model.retain(|hole| hole.1 != block);
            } else if let Some(best) = best.filter(|_| rng.u8(..3) == 0) {
                holes.remove(best);
                model.remove(model.binary_search(&(best.size, best.block, best.offset)).unwrap());
            } else {
                holes.add(Place::cell(block, offset, size), size, &mut tally);
                model.push((size, block, offset));
                model.sort_unstable();
            }
            let (listed, kept) = (all(holes.clone()), &model[model.len().saturating_sub(CAPACITY)..]);
            assert!(listed.iter().map(|it| it.0).eq(kept.iter().map(|it| it.0)));
            assert!(listed.iter().all(|hole| model.contains(hole)));
            model = listed;
            model.sort_unstable();
        }
        assert_eq!(tally.pages, holes.memory());
    }
}
