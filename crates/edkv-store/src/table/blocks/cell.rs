//! A *cell* is the part of a page that one record has: the record, and then its padding. A cell never changes size.
//!
//! The first byte of the padding gives its length. No change begins with such a byte, a hole keeps the first byte of its
//! last record, and the unused end of a page is zeros. So the byte after a record says whether there is any padding.

use super::MAX_PAGED_BYTES;
use crate::table::place::COUNT_BYTES;

const LONGEST_PADDING: usize = 64;
/// The first byte of a padding is this, plus the padding's length.
const PADDING_BASE: u8 = u8::MAX - LONGEST_PADDING as u8;
/// A record that has just outgrown its cell gets one part in so many as padding, since it may well grow again.
const PADDING_DIVISOR: usize = 16;

/// The size of the cell whose record has `len` bytes from `offset`.
#[inline(always)]
pub(super) fn size(page: &[u8], offset: usize, len: usize) -> usize {
    len + page.get(offset + len).map_or(0, |byte| usize::from(byte.saturating_sub(PADDING_BASE)))
}

/// Whether a record of `len` bytes fits a cell of `size`, and wastes little of it.
#[inline(always)]
pub(super) fn suits(size: usize, len: usize) -> bool {
    size.wrapping_sub(len) <= LONGEST_PADDING.min(len / 4)
}

/// The size of a cell in which a record of `len` bytes can grow a little.
#[inline(always)]
pub(super) fn roomy(len: usize) -> usize {
    len + len / PADDING_DIVISOR
}

/// The least size of a new cell for a record of `len` bytes, which replaces one of `old_len`.
#[inline(always)]
pub(super) fn least_size(len: usize, old_len: usize) -> usize {
    if old_len < len && len <= roomy(old_len) { roomy(len) } else { len }
}

/// Writes a `record` that `cell` [suits].
#[inline(always)]
pub(super) fn fill(cell: &mut [u8], record: &[u8]) {
    // Without padding, the record overwrites this byte.
    cell[record.len().min(cell.len() - 1)] = PADDING_BASE + (cell.len() - record.len()) as u8;
    cell[..record.len()].copy_from_slice(record);
}

/// The size of the block for a large record of `len` bytes that may well grow again. Allocations come in coarser sizes, so
/// the room mostly takes no memory.
#[inline]
pub(super) fn roomy_block(len: usize) -> usize {
    (COUNT_BYTES + len).next_multiple_of(1 << (len.ilog2() - 4)) - COUNT_BYTES
}

/// Whether a large record of `len` bytes may take the place of another, in a block of `size`.
#[inline]
pub(crate) fn suits_block(size: usize, len: usize) -> bool {
    len > MAX_PAGED_BYTES && (len..=roomy_block(len)).contains(&size)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::effect::Kind;

    /// A kind's code may have the bit set that says that another byte follows.
    #[test]
    fn no_change_begins_like_padding() {
        assert!((0..1 << 14).filter_map(Kind::of_code).all(|kind| kind as u8 | 0x80 <= PADDING_BASE));
    }
}
