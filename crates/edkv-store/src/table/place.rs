//! Where a record is in its segment's blocks, and how much of memory to prefetch for it.

use super::prefetch::LINE_BYTES;

const OFFSET_BITS: u32 = 12;
/// The block and the offset.
const ADDRESS_BITS: u32 = 8 + OFFSET_BITS;
pub(super) const PLACE_BITS: u32 = 3 + ADDRESS_BITS;

/// The size of the reference count, which precedes a block's bytes.
pub(super) const COUNT_BYTES: usize = size_of::<usize>();
/// The most cache lines that a record of each extent lies in. Extent 0 is a record that has a block to itself.
const LINES: [u8; 8] = [0, 2, 3, 4, 5, 7, 11, 18];
const EXTENTS: [u8; 12] = [1, 1, 1, 2, 3, 4, 5, 5, 6, 6, 6, 6];

/// An extent, a block and an offset.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Place(pub u32);

impl Place {
    /// The place of a record that has `block` to itself.
    #[inline]
    pub(super) fn whole(block: usize) -> Self {
        assert!(block < 1 << (ADDRESS_BITS - OFFSET_BITS), "a segment splits long before");
        Self((block << OFFSET_BITS) as u32)
    }

    /// The place of a cell of `size` bytes in a page. A write also reads the byte after the cell.
    #[inline]
    pub(super) fn cell(block: usize, offset: usize, size: usize) -> Self {
        let lines = ((COUNT_BYTES + offset) % LINE_BYTES + size) / LINE_BYTES + 1;
        let extent = EXTENTS.get(lines).map_or(LINES.len() as u32 - 1, |&extent| extent.into());
        Self(extent << ADDRESS_BITS | Self::whole(block).0 | offset as u32)
    }

    #[inline(always)]
    pub(super) fn is_cell(self) -> bool {
        self.0 >> ADDRESS_BITS != 0
    }

    #[inline(always)]
    pub(super) fn block(self) -> usize {
        (self.0 as usize % (1 << ADDRESS_BITS)) >> OFFSET_BITS
    }

    #[inline(always)]
    pub(super) fn offset(self) -> usize {
        self.0 as usize % (1 << OFFSET_BITS)
    }

    /// How many cache lines hold a cell.
    #[inline(always)]
    pub(super) fn lines(self) -> usize {
        LINES[(self.0 >> ADDRESS_BITS) as usize % LINES.len()].into()
    }
}
