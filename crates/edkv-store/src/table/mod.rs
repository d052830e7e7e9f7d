//! A copy-on-write hash table that overwrites in place, and grows without long pauses.
//!
//! A key's *position* is its slot, followed by its keyed hash. A trie ([`node`]) divides the positions between
//! [segments](segment) of a few hundred keys, and growing splits one segment. So a range of slots is a run of whole
//! segments and parts of two more, and a position serves as a scan cursor. A segment has an [`index`], and keeps its
//! records in [`blocks`].
//!
//! A clone shares everything with the original, and a write copies only the shared lists on its path. Each node and
//! each block holds a lower bound on the expiries in it, so expiry needs no separate index.

mod blocks;
mod branch;
mod changes;
mod index;
mod loading;
mod node;
mod place;
pub(crate) mod prefetch;
mod reader;
mod relocate;
mod segment;
mod split;
mod tally;
#[cfg(test)]
mod tests;

use edkv_wire::SLOTS;
use siphasher::sip::SipHasher13;
use triomphe::Arc;

pub(crate) use self::blocks::{MAX_PAGED_BYTES, suits_block};
pub(crate) use self::changes::Filter;
use self::changes::{Tracking, stored_bytes};
pub use self::loading::Replaced;
pub(crate) use self::loading::Run;
use self::node::{Contents, Node};
pub(crate) use self::reader::Reader;
pub(crate) use self::relocate::LARGEST_RELOCATED_BYTES;
pub use self::relocate::Relocation;
use self::tally::Tally;
use crate::record::{Indexed, Kept, New, Record};

/// How many of a hash's top bits are its position, which is all that the table keeps.
const POSITION_BITS: u32 = 41;
pub(crate) const SLOT_BITS: u32 = SLOTS.ilog2();

/// The slot of a position.
#[inline(always)]
pub(crate) fn slot_of(position: u64) -> usize {
    (position >> (u64::BITS - SLOT_BITS)) as usize
}

/// A keyed hash: without the seed, a client cannot choose keys that collide.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Hasher {
    pub seed: u64,
}

impl Hasher {
    #[inline]
    pub(crate) fn hash(self, bytes: &[u8]) -> u64 {
        SipHasher13::new_with_keys(self.seed, !self.seed).hash(bytes)
    }

    /// A key of a shard, which must be in `slot`.
    #[inline]
    pub(crate) fn key_in_slot(self, bytes: &[u8], slot: u16) -> Key<'_> {
        Key::new(bytes, u64::from(slot) << (u64::BITS - SLOT_BITS) | self.hash(bytes) >> SLOT_BITS)
    }
}

/// A key with its precomputed hash.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Key<'a> {
    pub hash: u64,
    pub bytes: &'a [u8],
}

impl<'a> Key<'a> {
    /// The position is never zero, so that an index needs no flag for a missing entry.
    #[inline]
    fn new(bytes: &'a [u8], hash: u64) -> Self {
        Self { hash: hash.max(1 << (u64::BITS - POSITION_BITS)), bytes }
    }
}

#[derive(Clone)]
#[repr(C)]
pub(crate) struct Table {
    /// A write changes only this, and a lookup does not need it. So it shares no cache line with the rest.
    tally: Tally,
    hasher: Hasher,
    /// The elements of a collection have no slots.
    has_slots: bool,
    /// Every method that changes a key must [say so](Self::note_change).
    tracking: Tracking,
    root: Node,
}

impl Table {
    /// A table for a shard's keys.
    pub(crate) fn of_keys(hasher: Hasher) -> Self {
        Self { has_slots: true, ..Self::of_elements(hasher) }
    }

    /// A table for a collection's fields or members.
    pub(crate) fn of_elements(hasher: Hasher) -> Self {
        Self { root: Node::EMPTY, hasher, has_slots: false, tracking: Tracking::default(), tally: Tally::default() }
    }

    pub(crate) fn hasher(&self) -> Hasher {
        self.hasher
    }

    #[inline(always)]
    pub(crate) fn key<'a>(&self, bytes: &'a [u8]) -> Key<'a> {
        if self.has_slots {
            self.hasher.key_in_slot(bytes, edkv_wire::slot(bytes))
        } else {
            Key::new(bytes, self.hasher.hash(bytes))
        }
    }

    #[inline(always)]
    pub(crate) fn get(&self, key: Key) -> Option<Record<'_>> {
        self.root.segment(key.hash)?.find(key).map(|(_, record)| record)
    }

    /// About the bytes that a write to `key` copies if a clone shares the table.
    pub(crate) fn path_memory(&self, key: Key) -> usize {
        self.copied_by_a_write(key, true)
    }

    /// The part of [`Self::path_memory`] that a clone shares now.
    pub(crate) fn shared_path_memory(&self, key: Key) -> usize {
        self.copied_by_a_write(key, false)
    }

    fn copied_by_a_write(&self, key: Key, mut is_shared: bool) -> usize {
        let (mut node, mut bytes) = (&self.root, 0);
        loop {
            match &node.contents {
                Contents::Branch(branch) => {
                    is_shared |= !branch.children.is_unique();
                    bytes += if is_shared { branch.memory() } else { 0 };
                    let Some(child) = branch.child(key.hash) else { return bytes };
                    node = child;
                }
                Contents::Segment(it) if is_shared || it.index.is_shared() => return bytes + it.copied_by_a_write(),
                Contents::Segment(it) => return bytes + it.find(key).map_or(0, |(_, old)| blocks::moved_along(old)),
                Contents::Empty => return bytes,
            }
        }
    }

    /// Sets `key` to `new`, or deletes it. If there is an old record, returns what `see_old` makes of it.
    #[inline(always)]
    pub(crate) fn set<T>(&mut self, key: Key, new: Option<New>, see_old: impl FnOnce(Record) -> T) -> Option<T> {
        let Some(new) = &new else {
            self.note_change(key);
            return self.root.remove(key, &mut self.tally, see_old);
        };
        let (mut node, mut is_root, expires_at) = (&mut self.root, true, new.earliest());
        let segment = loop {
            match &node.contents {
                Contents::Segment(_) => {}
                Contents::Branch(branch) if branch.covers(key.hash) => {}
                Contents::Branch(_) | Contents::Empty => node.cover(key.hash, is_root, &mut self.tally),
            }
            // Store only on a change: any store invalidates the cache line on the other cores.
            if expires_at < node.earliest {
                node.earliest = expires_at;
            }
            match &mut node.contents {
                Contents::Branch(branch) => node = branch.child_mut(key.hash).expect("it covers the key"),
                Contents::Segment(segment) => break segment,
                Contents::Empty => unreachable!("it covers the key"),
            }
            is_root = false;
        };
        let mut old_bytes = 0;
        let seen = segment.insert(
            key,
            new,
            &mut self.tally,
            #[inline(always)]
            |old| {
                old_bytes = stored_bytes(old);
                see_old(old)
            },
        );
        if segment.is_overfull() {
            self.root.split(key.hash, &mut self.tally);
        }
        self.mark(key.hash, old_bytes);
        seen
    }

    /// Edits the record at `key` in place, if it is [indexed](Record::Indexed). Whatever is shared is copied first.
    pub(crate) fn edit<T>(&mut self, key: Key, edit: impl FnOnce(&mut Indexed) -> T) -> Option<T> {
        let Some(Record::Indexed(_)) = self.get(key) else { return None };
        self.note_change(key);
        Some(self.root.edit(key, &mut self.tally, edit).0)
    }

    /// The encoding of the large record at `key`, resized to `len` bytes, if its block has the room and no clone shares it.
    /// The caller must leave a whole record there, with the same key and expiry.
    pub(crate) fn large_mut(&mut self, key: Key, len: usize) -> Option<&mut [u8]> {
        self.note_change(key);
        let segment = self.root.segment_mut(key.hash)?;
        let (place, old) = segment.find(key).filter(|(place, _)| !place.is_cell())?;
        let old_len = old.packed_len();
        let block = segment.blocks.own_bytes(place.block()).filter(|block| suits_block(block.len(), len))?;
        self.tally.resize_large(old_len, len);
        Some(&mut block[..len])
    }

    /// The first millisecond at which some record may have expired.
    #[inline]
    pub(crate) fn next_expiry(&self) -> Option<u64> {
        self.root.earliest.checked_add(1)
    }

    /// Whether [`Self::next_expiry`] is no later than `now_ms`.
    #[inline(always)]
    pub(crate) fn has_expiry_by(&self, now_ms: u64) -> bool {
        self.root.earliest < now_ms
    }

    /// Finds up to `limit` records that have expired, or hold expired elements. Searches only the segment with the
    /// earliest bound, and corrects the bounds on its path.
    ///
    /// The new bounds ignore the returned records that have expired whole, so the caller must delete those.
    pub(crate) fn take_expired(&mut self, now_ms: u64, limit: usize) -> Vec<Kept> {
        let mut found = Vec::new();
        self.root.take_expired(now_ms, limit, &mut found);
        found
    }
}

/// Returns the items for writing. Copies them first if they are shared.
#[inline(always)]
fn make_mut<T: Clone>(items: &mut Arc<[T]>) -> &mut [T] {
    #[cold]
    fn unshare<T: Clone>(items: &mut Arc<[T]>) {
        *items = items.iter().cloned().collect();
    }
    if !items.is_unique() {
        unshare(items);
    }
    Arc::get_mut(items).expect("nothing else has the copy")
}
