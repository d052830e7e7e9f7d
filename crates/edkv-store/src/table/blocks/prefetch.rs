//! The blocks' part of [prefetching](crate::table::prefetch).

use super::{Block, Blocks, Listed, MAX_PAGED_BYTES};
use crate::record::Indexed;
use crate::table::place::{COUNT_BYTES, Place};
use crate::table::prefetch::{LINE_BYTES, Sink, fetch};

/// The most bytes of a record to prefetch. The hardware prefetcher follows a longer record.
const PREFETCH_BYTES: usize = 4 << 10;

impl Blocks {
    /// Whether the next write may well need more than its old place.
    #[inline(always)]
    pub(in crate::table) fn expects_a_move(&self) -> bool {
        self.unrest > 0
    }

    /// Prefetches the list of blocks, if it has at most `most_lines`. Returns whether it has.
    #[inline(always)]
    pub(in crate::table) fn prefetch_list(&self, most_lines: usize, sink: &mut impl Sink) -> bool {
        let lines = self.list_memory().div_ceil(LINE_BYTES);
        if lines <= most_lines {
            sink.want_lines(self.all.heap_ptr(), lines);
        }
        lines <= most_lines
    }

    /// Prefetches the list's reference count, which a write checks.
    #[inline(always)]
    pub(in crate::table) fn prefetch_list_count(&self, sink: &mut impl Sink) {
        sink.want_line(self.all.heap_ptr());
    }

    /// Prefetches what the list says of one block.
    #[inline(always)]
    pub(in crate::table) fn prefetch_in_list(&self, block: usize, sink: &mut impl Sink) {
        sink.want_line(self.all.as_ptr().cast::<Listed>().wrapping_add(block));
    }

    #[inline(always)]
    pub(in crate::table) fn prefetch_holes(&self, sink: &mut impl Sink) {
        self.holes.prefetch(sink);
    }

    /// Prefetches the record at `place`, which may be stale. A write also checks the block's reference count.
    #[inline(always)]
    pub(in crate::table) fn prefetch_record(&self, place: Place, is_write: bool, sink: &mut impl Sink) {
        match self.all.get(place.block()).map(|it| &it.block) {
            Some(Block::Bytes(page)) if place.is_cell() => {
                sink.want_lines(page[..].as_ptr().wrapping_add(place.offset()), place.lines());
                if is_write {
                    sink.want_line(page.heap_ptr());
                }
            }
            Some(Block::Bytes(bytes)) => {
                sink.want_bytes(bytes.heap_ptr(), PREFETCH_BYTES.min(COUNT_BYTES + bytes.len()))
            }
            Some(Block::Indexed(Some(record))) => {
                sink.want_bytes(record.heap_ptr(), align_of::<Indexed>() + size_of::<Indexed>())
            }
            Some(Block::Indexed(None)) | None => {}
        }
    }

    /// Where the list has the block of `place`, and where the record begins.
    #[inline(always)]
    pub(in crate::table) fn addresses_of(&self, place: Place) -> Option<(usize, usize)> {
        let block = &self.all.get(place.block())?.block;
        let record = match block {
            Block::Bytes(bytes) => bytes[..].as_ptr().addr() + place.offset(),
            Block::Indexed(record) => record.as_ref()?.heap_ptr().addr(),
        };
        Some((std::ptr::from_ref(block).addr(), record))
    }

    /// Where a new record of `len` bytes would go.
    #[inline(always)]
    pub(in crate::table) fn likely_new_place(&self, len: usize) -> Place {
        if len > MAX_PAGED_BYTES {
            return Place::whole((self.first_vacant as u8).into());
        }
        match self.hole_for(len, len.max(1)) {
            Some(hole) => Place::cell(hole.block, hole.offset, len),
            None => Place::cell(self.open.into(), self.end.into(), len),
        }
    }

    /// Prefetches the wanted pages whole, and the start of the other wanted blocks.
    pub(in crate::table) fn prefetch_where(&self, is_wanted: impl Fn(usize) -> bool) {
        for (_, Listed { block, note }) in self.all.iter().enumerate().filter(|(at, _)| is_wanted(*at)) {
            match block {
                Block::Bytes(it) => fetch(it.heap_ptr(), COUNT_BYTES + usize::from(note.cell_bytes + note.hole_bytes)),
                Block::Indexed(Some(record)) => fetch(record.heap_ptr(), 1),
                Block::Indexed(None) => {}
            }
        }
    }
}
