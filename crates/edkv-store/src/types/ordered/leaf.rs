//! The elements of one leaf. Short ones lie side by side in one buffer, in the order of their arrival, so that a push or a
//! pop allocates nothing. A sorted list of [`Slot`]s finds them.

use std::ops::Range;

use arrayvec::ArrayVec;
use triomphe::Arc;

use super::sort_key;
use crate::record::allocation;
use crate::table::LARGEST_RELOCATED_BYTES;
use crate::table::prefetch::Sink;
use crate::types::tree::SortKey;
use crate::varint;

pub(super) const MAX_ELEMENTS: usize = 32;
/// A longer element has an allocation of its own. This bounds what an edit copies from a shared leaf.
const LONGEST_IN_BUFFER: usize = 256;
/// A buffer is never shrunk to save less than this.
const LEAST_SAVING: usize = 256;

/// Each element is the encoding of the [`Edit::Set`](super::effect::Edit::Set) that made it.
#[derive(Default)]
#[repr(C)]
pub(super) struct Leaf {
    buffer: Vec<u8>,
    long: Vec<Arc<[u8]>>,
    /// The bytes of the elements in `buffer`. The rest are those of removed elements.
    short_bytes: usize,
    /// The heap bytes of `long`.
    long_memory: usize,
    slots: ArrayVec<Slot, MAX_ELEMENTS>,
}

#[derive(Clone, Copy)]
#[repr(C, packed(4))]
struct Slot {
    /// See [`sort_key`]. Most comparisons need only this, and so do not miss the cache.
    prefix: u64,
    /// An offset in the buffer, or an index of a long element if `len` is 0.
    at: u16,
    len: u16,
}

/// The name in an element's encoding.
#[inline(always)]
fn name_in(element: &[u8]) -> &[u8] {
    varint::take_bytes(&mut &element[1..]).expect("an element has been validated")
}

impl Clone for Leaf {
    /// The copy has the same capacity, so the tree's count of memory holds for it.
    fn clone(&self) -> Self {
        let mut buffer = Vec::with_capacity(self.buffer.capacity());
        buffer.extend_from_slice(&self.buffer);
        Self { buffer, long: self.long.clone(), slots: self.slots.clone(), ..*self }
    }
}

impl Leaf {
    /// An empty leaf with room for elements like this one's.
    pub(super) fn sibling(&self) -> Self {
        Self { buffer: Vec::with_capacity(self.short_bytes + self.short_bytes / 32), ..Self::default() }
    }

    #[inline(always)]
    pub(super) fn len(&self) -> usize {
        self.slots.len()
    }

    #[inline(always)]
    pub(super) fn element(&self, rank: usize) -> &[u8] {
        let Slot { at, len, .. } = self.slots[rank];
        if len == 0 { &self.long[usize::from(at)] } else { &self.buffer[at.into()..][..len.into()] }
    }

    #[inline(always)]
    pub(super) fn key(&self, rank: usize) -> SortKey<'_> {
        SortKey { prefix: self.slots[rank].prefix, name: name_in(self.element(rank)) }
    }

    /// As [`slice::binary_search`].
    #[inline(always)]
    pub(super) fn search(&self, key: SortKey) -> Result<usize, usize> {
        let mut rank = match &self.slots[..] {
            [.., last] if { last.prefix } < key.prefix => return Err(self.len()),
            [first, ..] if key.prefix <= first.prefix => 0,
            slots => slots.partition_point(|slot| { slot.prefix } < key.prefix),
        };
        let mut end = rank + self.slots[rank..].iter().take_while(|slot| { slot.prefix } == key.prefix).count();
        while rank < end {
            let middle = rank.midpoint(end);
            match self.key(middle).name.cmp(key.name) {
                std::cmp::Ordering::Less => rank = middle + 1,
                std::cmp::Ordering::Equal => return Ok(middle),
                std::cmp::Ordering::Greater => end = middle,
            }
        }
        Err(rank)
    }

    /// The leaf must not be full.
    #[inline(always)]
    pub(super) fn insert(&mut self, rank: usize, prefix: u64, element: &[u8]) {
        let (at, len) = if element.len() <= LONGEST_IN_BUFFER {
            if self.buffer.capacity() - self.buffer.len() < element.len() {
                self.repack((self.short_bytes + element.len()) * 5 / 4 + LEAST_SAVING / 2);
            }
            self.buffer.extend_from_slice(element);
            self.short_bytes += element.len();
            (self.buffer.len() - element.len(), element.len())
        } else {
            (self.add_long(element.into()), 0)
        };
        let slot = Slot { prefix, at: at as u16, len: len as u16 };
        if rank == self.len() { self.slots.push(slot) } else { self.slots.insert(rank, slot) }
    }

    fn add_long(&mut self, element: Arc<[u8]>) -> usize {
        self.long_memory += long_memory(&element);
        self.long.push(element);
        self.long.len() - 1
    }

    /// `element` must have the name of the one that it replaces.
    pub(super) fn replace(&mut self, rank: usize, element: &[u8]) {
        let Slot { prefix, at, len } = self.slots[rank];
        if element.len() == usize::from(len) {
            return self.buffer[at.into()..][..element.len()].copy_from_slice(element);
        }
        self.remove(rank..rank + 1);
        self.insert(rank, prefix, element);
    }

    #[inline(always)]
    pub(super) fn remove(&mut self, ranks: Range<usize>) {
        for rank in ranks.clone() {
            match self.slots[rank] {
                Slot { at, len: 0, .. } => self.remove_long(at),
                Slot { len, .. } => self.short_bytes -= usize::from(len),
            }
        }
        self.slots.copy_within(ranks.end.., ranks.start);
        self.slots.truncate(self.len() - ranks.len());
        if self.buffer.capacity() > 4 * self.short_bytes + LEAST_SAVING {
            self.shrink();
        }
    }

    #[inline(never)]
    fn remove_long(&mut self, at: u16) {
        self.long_memory -= long_memory(&self.long.swap_remove(at.into()));
        let moved = self.long.len() as u16;
        self.slots.iter_mut().filter(|slot| (slot.at, slot.len) == (moved, 0)).for_each(|slot| slot.at = at);
    }

    /// Appends the elements of `other` that have these `ranks`.
    pub(super) fn extend_from(&mut self, other: &Self, ranks: Range<usize>) {
        let more: usize = other.slots[ranks.clone()].iter().map(|slot| usize::from(slot.len)).sum();
        self.repack((self.short_bytes + more) * 9 / 8);
        for rank in ranks {
            match other.slots[rank] {
                slot @ Slot { at, len: 0, .. } => {
                    let at = self.add_long(other.long[usize::from(at)].clone()) as u16;
                    self.slots.push(Slot { at, ..slot });
                }
                Slot { prefix, .. } => self.insert(self.len(), prefix, other.element(rank)),
            }
        }
    }

    /// Gives up the buffer's unused room, if there is much.
    pub(super) fn shrink(&mut self) {
        if self.buffer.capacity() > self.short_bytes + LEAST_SAVING {
            self.repack(self.short_bytes);
        }
    }

    /// Moves the short elements to a new buffer.
    #[inline(never)]
    fn repack(&mut self, capacity: usize) {
        let old = std::mem::replace(&mut self.buffer, Vec::with_capacity(capacity));
        for slot in self.slots.iter_mut().filter(|slot| slot.len > 0) {
            let at = std::mem::replace(&mut slot.at, self.buffer.len() as u16);
            self.buffer.extend_from_slice(&old[at.into()..][..slot.len.into()]);
        }
    }

    /// A copy in new allocations, except for the long elements that are shared, or have pages of their own.
    pub(super) fn relocated(&self) -> Self {
        let may_move = |element: &Arc<[u8]>| element.is_unique() && element.len() <= LARGEST_RELOCATED_BYTES;
        let long = self.long.iter().map(|it| if may_move(it) { it[..].into() } else { it.clone() }).collect();
        let mut copy = Self { long, ..self.clone() };
        copy.shrink();
        copy
    }

    /// The heap bytes that an edit copies if the leaf is shared.
    #[inline(always)]
    pub(super) fn own_memory(&self) -> usize {
        allocation(size_of::<Self>() + self.buffer.capacity())
    }

    #[inline(always)]
    pub(super) fn memory(&self) -> usize {
        self.own_memory() + self.long_memory
    }

    /// About the memory of these elements in full leaves.
    #[inline(always)]
    pub(super) fn data_size(&self) -> usize {
        self.len() * (allocation(size_of::<Self>()) / MAX_ELEMENTS) + self.short_bytes + self.long_memory
    }

    /// Prefetches the element that is nearest to `prefix`, and the room for a new one.
    #[inline(always)]
    pub(super) fn prefetch(&self, prefix: u64, sink: &mut impl Sink) {
        let rank = self.slots.partition_point(|slot| { slot.prefix } < prefix);
        let Some(&Slot { at, len, .. }) = self.slots.get(rank).or(self.slots.last()) else { return };
        if len == 0 {
            return sink.want_line(self.long[usize::from(at)].heap_ptr());
        }
        sink.want_bytes(self.buffer.as_ptr().wrapping_add(at.into()), len.into());
        sink.want_bytes(self.buffer.as_ptr_range().end, len.into());
    }
}

fn long_memory(element: &Arc<[u8]>) -> usize {
    allocation(element.len()) + size_of_val(element)
}

/// The key of an element.
pub(super) fn key_of(element: &[u8]) -> SortKey<'_> {
    sort_key(name_in(element))
}
