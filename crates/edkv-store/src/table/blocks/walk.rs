//! Reading all of a segment's records in the order of their addresses, which is much the fastest.
//!
//! A hole still has the bytes of its last record, so each cell of a page leads to the next.

use super::{Block, Blocks, Listed, PAGE_BYTES, cell};
use crate::record::{Packed, Record};
use crate::table::index::Index;
use crate::table::place::Place;
use crate::table::prefetch::fetch;

const WORD_BITS: usize = u64::BITS as usize;

pub(in crate::table) struct Walk {
    blocks: Blocks,
    /// For each block, a bit for each offset at which a record begins. Empty if no page has a hole.
    starts: Vec<[u64; PAGE_BYTES.div_ceil(WORD_BITS)]>,
    /// Where the walk goes on.
    block: usize,
    offset: usize,
}

impl Walk {
    pub(in crate::table) fn new(blocks: Blocks, index: &Index) -> Self {
        let mut walk = Self { blocks, starts: Vec::new(), block: 0, offset: 0 };
        if walk.blocks.hole_bytes > 0 {
            index.prefetch_all();
            walk.starts = vec![[0; _]; walk.blocks.len()];
            for place in index.entries().into_iter().map(|entry| entry.place()) {
                walk.starts[place.block()][place.offset() / WORD_BITS] |= 1 << (place.offset() % WORD_BITS);
            }
        }
        (0..2).for_each(|block| walk.prefetch(block));
        walk
    }

    fn prefetch(&self, block: usize) {
        match self.blocks.all.get(block).map(|it| &it.block) {
            Some(Block::Bytes(bytes)) => fetch(bytes.heap_ptr(), bytes.len().min(PAGE_BYTES)),
            Some(Block::Indexed(Some(record))) => fetch(record.heap_ptr(), 1),
            Some(Block::Indexed(None)) | None => {}
        }
    }

    /// Where the current page's cells and holes end, or 0 if the block is no page.
    #[inline(always)]
    fn end_of_page(&self) -> usize {
        let note = self.blocks.all[self.block].note;
        (note.cell_bytes + note.hole_bytes).into()
    }

    #[inline(always)]
    fn is_hole(&self, offset: usize) -> bool {
        self.starts.get(self.block).is_some_and(|bits| bits[offset / WORD_BITS] >> (offset % WORD_BITS) & 1 == 0)
    }

    /// Goes on to a record, unless the walk is at one. Returns false if none is left.
    #[inline]
    pub(in crate::table) fn find_next(&mut self) -> bool {
        while let Some(Listed { block, .. }) = self.blocks.all.get(self.block) {
            match (block, self.end_of_page()) {
                (Block::Indexed(None), _) => {}
                (_, 0) if self.offset == 0 => return true,
                (Block::Bytes(page), end) if self.offset < end => {
                    if !self.is_hole(self.offset) {
                        return true;
                    }
                    self.offset = ends(page, self.offset).1;
                    continue;
                }
                _ => {}
            }
            (self.block, self.offset) = (self.block + 1, 0);
            self.prefetch(self.block + 1);
        }
        false
    }

    /// Passes the record that [`Self::find_next`] has found.
    #[inline]
    pub(in crate::table) fn take(&mut self) -> Record<'_> {
        let record = self.blocks.get(Place::cell(self.block, self.offset, 0));
        self.offset =
            if let Block::Bytes(bytes) = &self.blocks.all[self.block].block { ends(bytes, self.offset).1 } else { 1 };
        record
    }

    /// Appends the rest of the current page's records to `chunk`, until it has `bytes`. Returns false if the record that
    /// [`Self::find_next`] has found is in no page.
    pub(in crate::table) fn append_paged(&mut self, bytes: usize, chunk: &mut Vec<u8>) -> bool {
        let (Block::Bytes(page), end @ 1..) = (&self.blocks.all[self.block].block, self.end_of_page()) else {
            return false;
        };
        // Records that touch are copied together.
        let (mut uncopied, mut offset) = (self.offset, self.offset);
        while offset < end && chunk.len() + (offset - uncopied) < bytes {
            let (end_of_record, end_of_cell) = ends(page, offset);
            let end_of_wanted = if self.is_hole(offset) { offset } else { end_of_record };
            if end_of_wanted < end_of_cell {
                chunk.extend_from_slice(&page[uncopied..end_of_wanted]);
                uncopied = end_of_cell;
            }
            offset = end_of_cell;
        }
        chunk.extend_from_slice(&page[uncopied..offset]);
        self.offset = offset;
        true
    }
}

/// Where the record at `offset` ends, and where its cell does.
#[inline(always)]
fn ends(page: &triomphe::Arc<[u8]>, offset: usize) -> (usize, usize) {
    let len = Packed::at(page, offset).bytes().len();
    (offset + len, offset + cell::size(page, offset, len))
}
