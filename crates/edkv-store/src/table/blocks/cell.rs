//! A *cell* is the part of a page that one record has: the record, and then its padding. A cell never changes size.
//!
//! The first byte of the padding gives its length, or the first two do. No change begins with such a byte, a hole keeps the
//! first byte of its last record, and the unused end of a page is zeros. So the byte after a record says whether there is
//! any padding.

use super::MAX_PAGED_BYTES;
use crate::table::place::COUNT_BYTES;
use std::hint::select_unpredictable;

/// The second byte of a padding that is at least this long says how much longer it is.
const LONG_PADDING: usize = 64;
const LONGEST_PADDING: usize = LONG_PADDING + u8::MAX as usize;
/// The first byte of a padding is this, plus the padding's length up to [`LONG_PADDING`].
const PADDING_BASE: u8 = u8::MAX - LONG_PADDING as u8;
/// A record that has just outgrown its cell gets one part in so many as padding, since it may well grow again.
const PADDING_DIVISOR: usize = 16;

/// The size of the cell whose record has `len` bytes from `offset`.
#[inline(always)]
pub(super) fn size(page: &[u8], offset: usize, len: usize) -> usize {
    let [first, second] = [0, 1].map(|at| page.get(offset + len + at).copied().unwrap_or(0));
    len + usize::from(first.saturating_sub(PADDING_BASE))
        + usize::from(select_unpredictable(first == u8::MAX, second, 0))
}

/// Whether a record of `len` bytes fits a cell of `size`, and wastes little of it.
#[inline(always)]
pub(super) fn suits(size: usize, len: usize) -> bool {
    size.wrapping_sub(len) <= LONG_PADDING.min(len / 4)
}

/// Whether a record of `len` bytes fits a cell of `size`, and fills at least half of it.
#[inline(always)]
pub(super) fn will_do(size: usize, len: usize) -> bool {
    size.wrapping_sub(len) <= LONGEST_PADDING.min(len)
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

/// Writes a `record` for which `cell` [will do](will_do).
#[inline(always)]
pub(super) fn fill(cell: &mut [u8], record: &[u8]) {
    // A byte for which the padding has no room is overwritten by the next line, or by the record.
    let (padding, last) = (cell.len() - record.len(), cell.len() - 1);
    cell[last.min(record.len() + 1)] = padding.saturating_sub(LONG_PADDING) as u8;
    cell[last.min(record.len())] = PADDING_BASE + padding.min(LONG_PADDING) as u8;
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

    /// Every byte around the cell looks like the start of a long padding, but for the first of the next record.
    #[test]
    fn a_cell_tells_its_size() {
        for (len, cell) in (1..=MAX_PAGED_BYTES).flat_map(|len| (len..=2 * len).map(move |cell| (len, cell))) {
            for after in [&[][..], &[0], &[0, u8::MAX]].into_iter().filter(|_| will_do(cell, len)) {
                let (mut page, record) = ([&vec![u8::MAX; 1 + cell], after].concat(), vec![u8::MAX; len]);
                fill(&mut page[1..][..cell], &record);
                assert_eq!((size(&page, 1, len), &page[1..][..len]), (cell, &record[..]));
            }
        }
    }

    /// A kind's code may have the bit set that says that another byte follows.
    #[test]
    fn no_change_begins_like_padding() {
        assert!((0..1 << 14).filter_map(Kind::of_code).all(|kind| kind as u8 | 0x80 <= PADDING_BASE));
    }
}
