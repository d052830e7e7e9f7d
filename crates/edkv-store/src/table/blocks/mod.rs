//! Where a segment keeps its records. Small records lie side by side in pages, and any other has a block to itself.
//!
//! A record is overwritten in place if its [`cell`] suits the new one, and no clone shares its page. Otherwise the new
//! record goes to one of the [`Holes`], or else to the end of the *open* page, and leaves a hole. Nearly all pages have one
//! size, so that any page that is freed can be used again.

mod cell;
mod holes;
mod prefetch;
mod walk;

use triomphe::Arc;

pub(crate) use self::cell::suits_block;
use self::holes::Holes;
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
const SEGMENT_HOLES_DIVISOR: u32 = 6;
/// In a smaller segment, a list of holes would take more memory than it saves.
const LEAST_BYTES_FOR_HOLES: usize = 4 * PAGE_BYTES;
/// A new page has room for one part in so many of the segment's cells, so that a small table takes little memory.
const NEW_PAGE_DIVISOR: usize = 4;
/// Defragmentation leaves a segment alone if more than one in so many of its pages are shared.
const SHARED_DIVISOR: usize = 8;
/// See [`Blocks::unrest`].
const UNREST: u8 = 6;

#[derive(Clone)]
pub(super) struct Blocks {
    /// All that a read, or an overwrite in place, needs. The list is short enough to prefetch whole.
    all: Arc<[Block]>,
    /// One for each block.
    notes: Arc<[Note]>,
    holes: Holes,
    /// The sums of the notes.
    cell_bytes: u32,
    hole_bytes: u32,
    /// The page that takes new cells, where its unused end begins, and how long that is.
    open: u8,
    end: u16,
    room: u16,
    least_page_bytes: u16,
    /// How many more plain overwrites it takes to forget that one has needed the notes. This only guides prefetching.
    unrest: u8,
}

#[derive(Clone)]
enum Block {
    /// A page with at least one record, or one large record.
    Bytes(Arc<[u8]>),
    /// `None` is a vacant block. A variant of its own would make each block half as large again.
    Indexed(Option<Arc<Indexed>>),
}

const VACANT: Block = Block::Indexed(None);

#[derive(Clone, Copy)]
struct Note {
    /// A lower bound on the expiries in the block.
    earliest: u64,
    /// The bytes of the cells that have a record, and of the others. Both are zero, unless the block is a page.
    cell_bytes: u16,
    hole_bytes: u16,
}

impl Note {
    const BLANK: Self = Self { earliest: NEVER, cell_bytes: 0, hole_bytes: 0 };
}

impl Blocks {
    /// Until one is freed, pages have at least `least_page_bytes`, or the usual size.
    pub(super) fn new(least_page_bytes: usize, tally: &mut Tally) -> Self {
        let (all, notes) = (std::iter::once(VACANT).collect(), std::iter::once(Note::BLANK).collect());
        let (holes, cell_bytes, hole_bytes, open, end, room, unrest) = Default::default();
        let least_page_bytes = least_page_bytes.min(PAGE_BYTES) as u16;
        let blocks = Self { all, notes, holes, cell_bytes, hole_bytes, open, end, room, least_page_bytes, unrest };
        tally.unpaged += blocks.list_memory();
        blocks
    }

    /// Vacant blocks count too.
    pub(super) fn len(&self) -> usize {
        self.all.len()
    }

    /// A reference count takes the room of one item.
    fn list_memory(&self) -> usize {
        (self.len() + 1) * (size_of::<Block>() + size_of::<Note>())
    }

    /// About the bytes that a write copies if a clone shares everything.
    pub(super) fn copied_by_a_write(&self) -> usize {
        self.list_memory() + self.holes.memory() + usize::from(self.end + self.room)
    }

    fn pages(&self) -> impl Iterator<Item = &Arc<[u8]>> {
        self.all.iter().zip(self.notes.iter()).filter_map(|(block, note)| match block {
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
        for (block, note) in self.all.iter().zip(self.notes.iter()) {
            if let (Block::Bytes(bytes), 0) = (block, note.cell_bytes) {
                fetch(bytes[..].as_ptr(), super::prefetch::LINE_BYTES);
            }
        }
        for (block, note) in self.all.iter().zip(self.notes.iter()) {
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
        match &self.all[place.block()] {
            Block::Bytes(bytes) => Record::Packed(Packed::at(bytes, place.offset())),
            Block::Indexed(record) => Record::Indexed(record.as_ref().expect("no entry names a vacant block")),
        }
    }

    #[inline(always)]
    pub(super) fn collection(&self, place: Place) -> Option<&Indexed> {
        if let Block::Indexed(record) = &self.all[place.block()] { record.as_deref() } else { None }
    }

    #[inline(always)]
    fn page(&self, block: usize) -> &Arc<[u8]> {
        let Block::Bytes(page) = &self.all[block] else { unreachable!("it is a page") };
        page
    }

    /// The bytes of `block`, unless a clone shares them.
    #[inline(always)]
    pub(super) fn own_bytes(&mut self, block: usize) -> Option<&mut [u8]> {
        if let Block::Bytes(bytes) = &mut make_mut(&mut self.all)[block] { Arc::get_mut(bytes) } else { None }
    }

    /// Edits the [indexed](Record::Indexed) record at `place`. Whatever is shared is copied first.
    pub(super) fn edit<T>(&mut self, place: Place, edit: impl FnOnce(&mut Indexed) -> T) -> T {
        let Block::Indexed(Some(record)) = &mut make_mut(&mut self.all)[place.block()] else {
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
        let size = if is_large { new.len() } else { cell::size(bytes, place.offset(), old_len) };
        if if is_large { place.is_cell() || !suits_block(bytes.len(), size) } else { !cell::suits(size, new.len()) } {
            return false;
        }
        cell::fill(&mut bytes[place.offset()..][..size], new);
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
        if earliest < self.notes[block].earliest {
            make_mut(&mut self.notes)[block].earliest = earliest;
        }
    }

    /// Stores a record, which replaces one of `old_len` packed bytes.
    #[inline]
    pub(super) fn add(&mut self, new: New, old_len: usize, tally: &mut Tally) -> Place {
        let earliest = new.earliest();
        self.unrest = UNREST;
        let block = match new {
            New::Packed { bytes, .. } if bytes.len() <= MAX_PAGED_BYTES => {
                let size = cell::least_size(bytes.len(), old_len);
                let place = self.fill_hole(bytes, size, earliest);
                return place.unwrap_or_else(|| self.append(bytes, size, earliest, tally));
            }
            New::Packed { bytes, .. } if cell::least_size(bytes.len(), old_len) > bytes.len() => with_room(bytes),
            New::Packed { bytes, .. } => Block::Bytes(bytes.into()),
            New::Indexed(record) => Block::Indexed(Some(record)),
        };
        Place::whole(self.push(block, earliest, tally))
    }

    #[inline]
    fn fill_hole(&mut self, record: &[u8], least_size: usize, earliest: u64) -> Option<Place> {
        let hole = self.holes.best(least_size).filter(|hole| cell::suits(hole.size, record.len()))?;
        cell::fill(&mut self.own_bytes(hole.place.block())?[hole.place.offset()..][..hole.size], record);
        self.holes.remove(hole);
        self.hole_bytes -= hole.size as u32;
        self.count_cell(hole.place.block(), hole.size, earliest).hole_bytes -= hole.size as u16;
        Some(hole.place)
    }

    #[inline(always)]
    fn count_cell(&mut self, block: usize, size: usize, earliest: u64) -> &mut Note {
        self.cell_bytes += size as u32;
        let note = &mut make_mut(&mut self.notes)[block];
        (note.cell_bytes, note.earliest) = (note.cell_bytes + size as u16, note.earliest.min(earliest));
        note
    }

    #[inline(always)]
    fn count_hole(&mut self, block: usize, size: usize) -> &Note {
        (self.cell_bytes, self.hole_bytes) = (self.cell_bytes - size as u32, self.hole_bytes + size as u32);
        let note = &mut make_mut(&mut self.notes)[block];
        (note.cell_bytes, note.hole_bytes) = (note.cell_bytes - size as u16, note.hole_bytes + size as u16);
        note
    }

    /// Gives up the place of a record that has `len` packed bytes.
    #[inline]
    pub(super) fn release(&mut self, place: Place, len: usize, tally: &mut Tally) {
        // A page shows that it is shared only once the list is not.
        make_mut(&mut self.all);
        if place.is_cell() {
            let size = cell::size(self.page(place.block()), place.offset(), len);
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
        let note = std::mem::replace(&mut make_mut(&mut self.notes)[block], Note::BLANK);
        if note.hole_bytes > 0 {
            tally.pages -= COUNT_BYTES + self.page(block).len();
            self.hole_bytes -= u32::from(note.hole_bytes);
            self.least_page_bytes = 0;
            self.holes.forget(block);
            self.stop_appending(block);
        }
        make_mut(&mut self.all)[block] = VACANT;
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
        let Block::Bytes(page) = &self.all[block] else { return false };
        !needs_its_holes && usize::from(self.notes[block].hole_bytes) > page.len() / PAGE_HOLES_DIVISOR
    }

    /// Gives up all the cells of a page. Returns a function that moves one of its records to the open page.
    pub(super) fn close(&mut self, block: usize, tally: &mut Tally) -> impl FnMut(Place) -> Place {
        self.stop_appending(block);
        self.count_hole(block, self.notes[block].cell_bytes.into());
        let page = self.page(block).clone();
        fetch(page.heap_ptr(), page.len());
        move |place| self.append_from(&page, place.offset(), tally)
    }

    /// New blocks with the records at `places`, each of which is replaced by the record's new place.
    pub(super) fn copy(&self, places: &mut [Place], share: f32, tally: &mut Tally) -> Self {
        let mut copy = Self::new((self.cell_bytes as f32 * share) as usize / NEW_PAGE_DIVISOR, tally);
        for place in places {
            let block = place.block();
            *place = match place.is_cell() {
                true => copy.append_from(self.page(block), place.offset(), tally),
                false => Place::whole(copy.push(self.all[block].clone(), self.notes[block].earliest, tally)),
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
        for (block, note) in make_mut(&mut self.all).iter_mut().zip(self.notes.iter()) {
            match block {
                Block::Bytes(bytes) if note.cell_bytes == 0 && bytes.len() <= most_bytes && bytes.is_unique() => {
                    *bytes = bytes[..].into()
                }
                Block::Indexed(Some(record)) if record.is_unique() => *record = Arc::new(Indexed::clone(record)),
                Block::Bytes(_) | Block::Indexed(_) => {}
            }
        }
    }

    /// Appends a record of another page, with some of its padding.
    #[inline]
    fn append_from(&mut self, page: &Arc<[u8]>, offset: usize, tally: &mut Tally) -> Place {
        let record = Packed::at(page, offset);
        let (bytes, earliest) = (record.bytes(), Record::Packed(record).expiries().0);
        self.append(bytes, cell::size(page, offset, bytes.len()).min(cell::roomy(bytes.len())), earliest, tally)
    }

    #[inline]
    fn append(&mut self, record: &[u8], size: usize, earliest: u64, tally: &mut Tally) -> Place {
        if record.len() > self.room.into() {
            self.open_page(size, tally);
        }
        let (block, offset, size) = (usize::from(self.open), usize::from(self.end), size.min(self.room.into()));
        let Block::Bytes(page) = &mut make_mut(&mut self.all)[block] else { unreachable!("it has room") };
        cell::fill(&mut make_mut(page)[offset..][..size], record);
        (self.end, self.room) = (self.end + size as u16, self.room - size as u16);
        self.count_cell(block, size, earliest);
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
        let at = self.all.iter().position(|block| matches!(block, Block::Indexed(None))).unwrap_or(self.all.len());
        if at == self.all.len() {
            tally.unpaged -= self.list_memory();
            // With the reference count, the size is one that the allocator does not round up.
            let len = (at + 2).next_multiple_of(((at + 2).next_power_of_two() / 8).max(4)) - 1;
            let mut old = make_mut(&mut self.all).iter_mut().map(|block| std::mem::replace(block, VACANT));
            self.all = (0..len).map(|_| old.next().unwrap_or(VACANT)).collect();
            self.notes = (0..len).map(|at| self.notes.get(at).copied().unwrap_or(Note::BLANK)).collect();
            tally.unpaged += self.list_memory();
        }
        make_mut(&mut self.all)[at] = block;
        make_mut(&mut self.notes)[at].earliest = earliest;
        at
    }

    /// Calls `visit` with each record at `places` whose block may hold something expired. It returns the record's bound
    /// on expiries. The result is the new bound for all blocks.
    pub(super) fn review_expiries(
        &mut self,
        places: impl Iterator<Item = Place>,
        now_ms: u64,
        mut visit: impl FnMut(Record) -> u64,
    ) -> u64 {
        let mut bounds: Vec<_> = self.notes.iter().map(|note| (note.earliest < now_ms).then_some(NEVER)).collect();
        self.prefetch_where(|block| bounds[block].is_some());
        for place in places {
            if let Some(bound) = &mut bounds[place.block()] {
                *bound = visit(self.get(place)).min(*bound);
            }
        }
        for (note, bound) in make_mut(&mut self.notes).iter_mut().zip(bounds) {
            note.earliest = bound.unwrap_or(note.earliest);
        }
        self.earliest()
    }

    pub(super) fn earliest(&self) -> u64 {
        self.notes.iter().map(|note| note.earliest).fold(NEVER, u64::min)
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
