//! Where a segment keeps its records. Small records lie side by side in pages, and any other has a block to itself.
//!
//! A record is overwritten in place if its [`cell`] suits the new one, and no clone shares its page. Otherwise the new
//! record goes to one of the [`Holes`], or else to the end of the *open* page, and leaves a hole. Nearly all pages have one
//! size, so that any page that is freed can be used again.

mod cell;
mod holes;
mod prefetch;
#[cfg(test)]
mod tests;
mod walk;

use triomphe::Arc;

pub(crate) use self::cell::suits_block;
use self::holes::{Hole, Holes};
pub(super) use self::walk::Walk;
use super::place::{COUNT_BYTES, Place};
use super::prefetch::fetch;
use super::{New, Tally, make_mut};
use crate::record::{Indexed, NEVER, Packed, Record};

/// The size is no power of two. Otherwise all pages' reference counts would share one set of the processor's first cache,
/// and most prefetches of them would be dropped.
pub(super) const PAGE_BYTES: usize = 3584 - COUNT_BYTES;
/// A larger record would leave too much unused at the end of a page.
pub(crate) const MAX_PAGED_BYTES: usize = PAGE_BYTES / 4;
/// A page is emptied once one part in so many of it is holes...
const PAGE_HOLES_DIVISOR: usize = 4;
/// ...unless the segment's holes are less than one part in so many of its cells. Records of changing size need that many.
const SEGMENT_HOLES_DIVISOR: u32 = 8;
/// A record takes a hole that is much larger than itself only while less than one part in so many of the cells is padding.
const SEGMENT_PADDING_DIVISOR: u32 = 10;
/// In a smaller segment, a list of holes would take more memory than it saves.
const LEAST_BYTES_FOR_HOLES: usize = 4 * PAGE_BYTES;
/// A new page has room for one part in so many of the segment's cells, so that a small table takes little memory.
const NEW_PAGE_DIVISOR: usize = 4;
/// Defragmentation leaves a segment alone if more than one in so many of its pages are shared.
const SHARED_DIVISOR: usize = 8;
/// See [`Blocks::unrest`].
const UNREST: u8 = 6;
/// The end of the chain of vacant blocks.
const NO_BLOCK: u16 = u16::MAX;
const _: () = assert!(MAX_PAGED_BYTES + MAX_PAGED_BYTES / 8 <= holes::LARGEST_HOLE);

#[derive(Clone)]
pub(super) struct Blocks {
    all: Arc<[Listed]>,
    holes: Holes,
    /// The sums of the notes.
    cell_bytes: u32,
    hole_bytes: u32,
    /// The part of `cell_bytes` that is padding.
    padding_bytes: u32,
    first_vacant: u16,
    /// The page that takes new cells, where its unused end begins, and how long that is.
    open: u8,
    end: u16,
    room: u16,
    least_page_bytes: u16,
    /// How many more plain overwrites it takes to forget that one has needed the notes. This only guides prefetching.
    unrest: u8,
}

/// A write finds all that it needs of a block in one cache line.
#[derive(Clone)]
#[repr(align(32))]
struct Listed {
    block: Block,
    note: Note,
}

impl Listed {
    fn vacant(next_vacant: u16) -> Self {
        Self { block: Block::Indexed(None), note: Note { earliest: NEVER, cell_bytes: 0, hole_bytes: 0, next_vacant } }
    }
}

#[derive(Clone)]
enum Block {
    /// A page with at least one record, or one large record.
    Bytes(Arc<[u8]>),
    /// `None` is a vacant block. A variant of its own would make each block half as large again.
    Indexed(Option<Arc<Indexed>>),
}

#[derive(Clone, Copy)]
struct Note {
    /// A lower bound on the expiries in the block.
    earliest: u64,
    /// The bytes of the cells that have a record, and of the others. Both are zero, unless the block is a page.
    cell_bytes: u16,
    hole_bytes: u16,
    /// Means nothing, unless the block is vacant.
    next_vacant: u16,
}

impl Blocks {
    /// Until one is freed, pages have at least `least_page_bytes`, or the usual size.
    pub(super) fn new(least_page_bytes: usize, tally: &mut Tally) -> Self {
        let all = std::iter::once(Listed::vacant(NO_BLOCK)).collect();
        let (holes, cell_bytes, hole_bytes, padding_bytes, first_vacant, open, end, room, unrest) = Default::default();
        let least_page_bytes = least_page_bytes.min(PAGE_BYTES) as u16;
        let blocks = Self {
            all,
            holes,
            cell_bytes,
            hole_bytes,
            padding_bytes,
            first_vacant,
            open,
            end,
            room,
            least_page_bytes,
            unrest,
        };
        tally.unpaged += blocks.list_memory();
        blocks
    }

    /// Vacant blocks count too.
    pub(super) fn len(&self) -> usize {
        self.all.len()
    }

    /// A reference count takes the room of one item.
    fn list_memory(&self) -> usize {
        (self.len() + 1) * size_of::<Listed>()
    }

    /// About the bytes that a write copies if a clone shares everything.
    pub(super) fn copied_by_a_write(&self) -> usize {
        self.list_memory() + self.holes.memory() + usize::from(self.end + self.room)
    }

    fn pages(&self) -> impl Iterator<Item = &Arc<[u8]>> {
        self.all.iter().filter_map(|Listed { block, note }| match block {
            Block::Bytes(page) if note.cell_bytes > 0 => Some(page),
            Block::Bytes(_) | Block::Indexed(_) => None,
        })
    }

    /// Takes the lists and the pages out of `tally`, before they are dropped.
    pub(super) fn uncount(&self, tally: &mut Tally) {
        tally.pages -= self.page_memory();
        tally.unpaged -= self.list_memory();
    }

    /// Adds the blocks and the sizes of their records to `tally`. A record in a page counts with its cell's padding.
    pub(super) fn count(&self, tally: &mut Tally) {
        tally.pages += self.page_memory();
        tally.unpaged += self.list_memory();
        // A large record may not fill its block, so its header must be read.
        for Listed { block, note } in self.all.iter() {
            if let (Block::Bytes(bytes), 0) = (block, note.cell_bytes) {
                fetch(bytes[..].as_ptr(), super::prefetch::LINE_BYTES);
            }
        }
        for Listed { block, note } in self.all.iter() {
            match block {
                Block::Bytes(_) if note.cell_bytes > 0 => tally.add_cells(note.cell_bytes.into()),
                Block::Bytes(bytes) => tally.add_large(Packed::at(bytes, 0).bytes().len()),
                Block::Indexed(record) => record.iter().for_each(|it| tally.add_collection(Record::Indexed(it))),
            }
        }
    }

    fn page_memory(&self) -> usize {
        self.holes.memory() + self.pages().map(|page| COUNT_BYTES + page.len()).sum::<usize>()
    }

    #[inline(always)]
    pub(super) fn get(&self, place: Place) -> Record<'_> {
        match &self.all[place.block()].block {
            Block::Bytes(bytes) => Record::Packed(Packed::at(bytes, place.offset())),
            Block::Indexed(record) => Record::Indexed(record.as_ref().expect("no entry names a vacant block")),
        }
    }

    #[inline(always)]
    pub(super) fn collection(&self, place: Place) -> Option<&Indexed> {
        if let Block::Indexed(record) = &self.all[place.block()].block { record.as_deref() } else { None }
    }

    #[inline(always)]
    fn page(&self, block: usize) -> &Arc<[u8]> {
        let Block::Bytes(page) = &self.all[block].block else { unreachable!("it is a page") };
        page
    }

    /// The bytes of `block`, unless a clone shares them.
    #[inline(always)]
    pub(super) fn own_bytes(&mut self, block: usize) -> Option<&mut [u8]> {
        if let Block::Bytes(bytes) = &mut make_mut(&mut self.all)[block].block { Arc::get_mut(bytes) } else { None }
    }

    /// Edits the [indexed](Record::Indexed) record at `place`. Whatever is shared is copied first.
    pub(super) fn edit<T>(&mut self, place: Place, edit: impl FnOnce(&mut Indexed) -> T) -> T {
        let Block::Indexed(Some(record)) = &mut make_mut(&mut self.all)[place.block()].block else {
            unreachable!("the caller has looked")
        };
        let result = edit(Arc::make_mut(record));
        let earliest = Record::Indexed(record).expiries().0;
        if earliest != NEVER {
            self.lower_bound(place.block(), earliest);
        }
        result
    }

    /// Puts `new` in the place of a record that has `old_len` packed bytes, if that is possible. The block's bound on
    /// expiries is `at_most` what is given.
    #[inline(always)]
    pub(super) fn overwrite(&mut self, place: Place, (old_len, at_most): (usize, u64), new: &New) -> bool {
        let &New::Packed { bytes: new, earliest, .. } = new else { return false };
        let Some(bytes) = self.own_bytes(place.block()) else { return false };
        let is_large = old_len.max(new.len()) > MAX_PAGED_BYTES;
        if new.len() == old_len || (is_large && !place.is_cell() && suits_block(bytes.len(), new.len())) {
            bytes[place.offset()..][..new.len()].copy_from_slice(new);
        } else if is_large {
            return false;
        } else {
            let size = cell::size(bytes, place.offset(), old_len);
            if !(cell::suits(size, new.len()) | (old_len..=size).contains(&new.len())) {
                return false;
            }
            cell::fill(&mut bytes[place.offset()..][..size], new);
            self.padding_bytes = self.padding_bytes + old_len as u32 - new.len() as u32;
        }
        if earliest < at_most {
            self.lower_bound(place.block(), earliest);
        } else if self.unrest > 0 {
            // Store only on a change: any store invalidates the cache line on the other cores.
            self.unrest -= 1;
        }
        true
    }

    #[inline(never)]
    fn lower_bound(&mut self, block: usize, earliest: u64) {
        self.unrest = UNREST;
        if earliest < self.all[block].note.earliest {
            make_mut(&mut self.all)[block].note.earliest = earliest;
        }
    }

    /// Stores a record, which replaces one of `old_len` packed bytes.
    #[inline(always)]
    pub(super) fn add(&mut self, new: &New, old_len: usize, tally: &mut Tally) -> Place {
        let earliest = new.earliest();
        self.unrest = UNREST;
        let block = match *new {
            New::Packed { bytes, .. } if bytes.len() <= MAX_PAGED_BYTES => {
                let size = cell::least_size(bytes.len(), old_len);
                let place = self.fill_hole(bytes, size, earliest);
                return place.unwrap_or_else(|| self.append(bytes, size, earliest, tally));
            }
            New::Packed { bytes, .. } if cell::least_size(bytes.len(), old_len) > bytes.len() => with_room(bytes),
            New::Packed { bytes, .. } => Block::Bytes(bytes.into()),
            New::Indexed(ref record) => Block::Indexed(Some(record.clone())),
        };
        Place::whole(self.push(block, earliest, tally))
    }

    /// The hole for a record of `len` bytes. To waste half of one is much cheaper than to add a cell, and later to empty a page.
    #[inline(always)]
    fn hole_for(&self, len: usize, least_size: usize) -> Option<Hole> {
        let may_waste = self.padding_bytes < self.cell_bytes / SEGMENT_PADDING_DIVISOR;
        let fits = |hole: &Hole| if may_waste { cell::will_do(hole.size, len) } else { cell::suits(hole.size, len) };
        self.holes.best(least_size).filter(fits)
    }

    #[inline(always)]
    fn fill_hole(&mut self, record: &[u8], least_size: usize, earliest: u64) -> Option<Place> {
        let hole = self.hole_for(record.len(), least_size)?;
        cell::fill(&mut self.own_bytes(hole.block)?[hole.offset..][..hole.size], record);
        self.holes.remove(hole);
        self.hole_bytes -= hole.size as u32;
        self.count_cell(hole.block, (hole.size, record.len()), earliest).hole_bytes -= hole.size as u16;
        Some(Place::cell(hole.block, hole.offset, hole.size))
    }

    #[inline(always)]
    fn count_cell(&mut self, block: usize, (size, len): (usize, usize), earliest: u64) -> &mut Note {
        self.cell_bytes += size as u32;
        self.padding_bytes += (size - len) as u32;
        let note = &mut make_mut(&mut self.all)[block].note;
        (note.cell_bytes, note.earliest) = (note.cell_bytes + size as u16, note.earliest.min(earliest));
        note
    }

    #[inline(always)]
    fn count_hole(&mut self, block: usize, size: usize) -> &Note {
        (self.cell_bytes, self.hole_bytes) = (self.cell_bytes - size as u32, self.hole_bytes + size as u32);
        let note = &mut make_mut(&mut self.all)[block].note;
        (note.cell_bytes, note.hole_bytes) = (note.cell_bytes - size as u16, note.hole_bytes + size as u16);
        note
    }

    /// Gives up the place of a record that has `len` packed bytes.
    #[inline(always)]
    pub(super) fn release(&mut self, place: Place, len: usize, tally: &mut Tally) {
        if place.is_cell() {
            let size = cell::size(self.page(place.block()), place.offset(), len);
            self.padding_bytes -= (size - len) as u32;
            if self.count_hole(place.block(), size).cell_bytes > 0 {
                return match self.cell_bytes as usize > LEAST_BYTES_FOR_HOLES {
                    true => self.holes.add(place, size, tally),
                    false => tally.pages -= std::mem::take(&mut self.holes).memory(),
                };
            }
        }
        self.vacate(place.block(), tally);
    }

    /// Frees a block that has no cells.
    pub(super) fn vacate(&mut self, block: usize, tally: &mut Tally) {
        let note = self.all[block].note;
        if note.hole_bytes > 0 {
            tally.pages -= COUNT_BYTES + self.page(block).len();
            self.hole_bytes -= u32::from(note.hole_bytes);
            self.least_page_bytes = 0;
            self.holes.forget(block);
            self.stop_appending(block);
        }
        make_mut(&mut self.all)[block] = Listed::vacant(std::mem::replace(&mut self.first_vacant, block as u16));
    }

    fn stop_appending(&mut self, block: usize) {
        if usize::from(self.open) == block {
            (self.end, self.room) = (0, 0);
        }
    }

    /// Whether `block` is a page with too many holes.
    #[inline]
    pub(super) fn is_sparse(&self, block: usize) -> bool {
        let needs_its_holes = self.holes.memory() > 0 && self.hole_bytes <= self.cell_bytes / SEGMENT_HOLES_DIVISOR;
        let Listed { block: Block::Bytes(page), note } = &self.all[block] else { return false };
        !needs_its_holes && usize::from(note.hole_bytes) > page.len() / PAGE_HOLES_DIVISOR
    }

    /// Gives up all the cells of a page. Returns a function that moves one of its records to the open page.
    pub(super) fn close(&mut self, block: usize, tally: &mut Tally) -> impl FnMut(Place) -> Place {
        self.stop_appending(block);
        self.count_hole(block, self.all[block].note.cell_bytes.into());
        let page = self.page(block).clone();
        fetch(page.heap_ptr(), page.len());
        move |place| {
            let (moved, old_padding) = self.append_from(&page, place.offset(), tally);
            self.padding_bytes -= old_padding as u32;
            moved
        }
    }

    /// New blocks with the records at `places`, each of which is replaced by the record's new place.
    pub(super) fn copy(&self, places: &mut [Place], share: f32, tally: &mut Tally) -> Self {
        let mut copy = Self::new((self.cell_bytes as f32 * share) as usize / NEW_PAGE_DIVISOR, tally);
        for place in places {
            let (block, listed) = (place.block(), &self.all[place.block()]);
            *place = match place.is_cell() {
                true => copy.append_from(self.page(block), place.offset(), tally).0,
                false => Place::whole(copy.push(listed.block.clone(), listed.note.earliest, tally)),
            };
        }
        Self { unrest: self.unrest, least_page_bytes: 0, ..copy }
    }

    /// Whether an older version of the table still uses many of the pages. The undo of a put may share any one.
    pub(super) fn shares_many_pages(&self) -> bool {
        let shared = self.pages().filter(|page| !page.is_unique());
        !self.all.is_unique() || shared.count() > self.pages().count() / SHARED_DIVISOR
    }

    /// Moves each large record of up to `most_bytes`, and each collection's name and header, to a new allocation.
    pub(super) fn relocate_unpaged(&mut self, most_bytes: usize) {
        for Listed { block, note } in make_mut(&mut self.all) {
            match block {
                Block::Bytes(bytes) if note.cell_bytes == 0 && bytes.len() <= most_bytes && bytes.is_unique() => {
                    *bytes = bytes[..].into()
                }
                Block::Indexed(Some(record)) if record.is_unique() => *record = Arc::new(Indexed::clone(record)),
                Block::Bytes(_) | Block::Indexed(_) => {}
            }
        }
    }

    /// Appends a record of another page, with some of its padding. Also returns how much padding it had.
    #[inline]
    fn append_from(&mut self, page: &Arc<[u8]>, offset: usize, tally: &mut Tally) -> (Place, usize) {
        let record = Packed::at(page, offset);
        let (bytes, earliest) = (record.bytes(), Record::Packed(record).expiries().0);
        let size = cell::size(page, offset, bytes.len());
        (self.append(bytes, size.min(cell::roomy(bytes.len())), earliest, tally), size - bytes.len())
    }

    #[inline(never)]
    fn append(&mut self, record: &[u8], size: usize, earliest: u64, tally: &mut Tally) -> Place {
        if record.len() > self.room.into() {
            self.open_page(size, tally);
        }
        let (block, offset, size) = (usize::from(self.open), usize::from(self.end), size.min(self.room.into()));
        let Block::Bytes(page) = &mut make_mut(&mut self.all)[block].block else { unreachable!("it has room") };
        cell::fill(&mut make_mut(page)[offset..][..size], record);
        (self.end, self.room) = (self.end + size as u16, self.room - size as u16);
        self.count_cell(block, (size, record.len()), earliest);
        Place::cell(block, offset, size)
    }

    #[inline(never)]
    fn open_page(&mut self, least: usize, tally: &mut Tally) {
        static ZEROS: [u8; PAGE_BYTES] = [0; PAGE_BYTES];
        let least = least.max(self.least_page_bytes.into()).max(self.cell_bytes as usize / NEW_PAGE_DIVISOR);
        let size = PAGE_BYTES.min((least + COUNT_BYTES).next_power_of_two() - COUNT_BYTES);
        tally.pages += COUNT_BYTES + size;
        let block = self.push(Block::Bytes(ZEROS[..size].into()), NEVER, tally);
        (self.open, self.end, self.room) = (Place::whole(block).block() as u8, 0, size as u16);
    }

    fn push(&mut self, block: Block, earliest: u64, tally: &mut Tally) -> usize {
        if self.first_vacant == NO_BLOCK {
            self.grow_list(tally);
        }
        let at = usize::from(self.first_vacant);
        let listed = &mut make_mut(&mut self.all)[at];
        (self.first_vacant, listed.block, listed.note.earliest) = (listed.note.next_vacant, block, earliest);
        at
    }

    #[inline(never)]
    fn grow_list(&mut self, tally: &mut Tally) {
        tally.unpaged -= self.list_memory();
        let old_len = self.len();
        // With the reference count, the size is one that the allocator does not round up.
        let len = (old_len + 2).next_multiple_of(((old_len + 2).next_power_of_two() / 8).max(4)) - 1;
        let mut old = make_mut(&mut self.all).iter_mut().map(|it| std::mem::replace(it, Listed::vacant(NO_BLOCK)));
        let vacant = |at: usize| Listed::vacant(if at + 1 < len { at as u16 + 1 } else { NO_BLOCK });
        self.all = (0..len).map(|at| old.next().unwrap_or_else(|| vacant(at))).collect();
        self.first_vacant = old_len as u16;
        tally.unpaged += self.list_memory();
    }

    /// Calls `visit` with each record at `places` whose block may hold something expired. It returns the record's bound
    /// on expiries. The result is the new bound for all blocks.
    pub(super) fn review_expiries(
        &mut self,
        places: impl Iterator<Item = Place>,
        now_ms: u64,
        mut visit: impl FnMut(Record) -> u64,
    ) -> u64 {
        let mut bounds: Vec<_> = self.all.iter().map(|it| (it.note.earliest < now_ms).then_some(NEVER)).collect();
        self.prefetch_where(|block| bounds[block].is_some());
        for place in places {
            if let Some(bound) = &mut bounds[place.block()] {
                *bound = visit(self.get(place)).min(*bound);
            }
        }
        for (Listed { note, .. }, bound) in make_mut(&mut self.all).iter_mut().zip(bounds) {
            note.earliest = bound.unwrap_or(note.earliest);
        }
        self.earliest()
    }

    pub(super) fn earliest(&self) -> u64 {
        self.all.iter().map(|it| it.note.earliest).fold(NEVER, u64::min)
    }
}

/// The block for a large record that has just grown a little.
#[inline(never)]
fn with_room(record: &[u8]) -> Block {
    let mut block = std::iter::repeat_n(0, cell::roomy_block(record.len())).collect();
    make_mut(&mut block)[..record.len()].copy_from_slice(record);
    Block::Bytes(block)
}

/// The bytes of its neighbours that are copied, sooner or later, because `record` leaves a page that a clone shares.
pub(super) fn moved_along(record: Record) -> usize {
    match record {
        Record::Packed(it) if it.is_shared() && record.is_paged() => (PAGE_HOLES_DIVISOR - 1) * it.bytes().len(),
        Record::Packed(_) | Record::Indexed(_) => 0,
    }
}
