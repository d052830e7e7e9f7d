//! A key with its value and its expiry, in three forms: on its way into a table ([`New`]), in a table ([`Record`]), and
//! kept while the table changes ([`Kept`]).

use triomphe::Arc;

use crate::effect::{Change, Kind, encode};
use crate::table::{MAX_PAGED_BYTES, suits_block};
use crate::types::{Collection, Value};

/// The size of an `Arc`'s reference counts, which precede its contents.
const COUNTS_BYTES: usize = 2 * size_of::<usize>();

/// The heap bytes of an `Arc` that holds `bytes`, with an eighth added for the allocator's rounding and fragmentation.
/// A large block shares its pages with no other, so a twelfth is enough for it. Fewer bytes never count as more, or a full
/// node would refuse a removal.
pub(crate) const fn allocation(bytes: usize) -> usize {
    const LARGE_BYTES: usize = 1 << 20;
    let bytes = COUNTS_BYTES + bytes;
    let most_added = if bytes < LARGE_BYTES { LARGE_BYTES / 12 } else { bytes / 12 };
    bytes + if bytes / 8 < most_added { bytes / 8 } else { most_added }
}

/// About the heap bytes that a table takes for `count` strings without an expiry, whose keys and values total `bytes`.
/// The true size also depends on the spare room in the pages and the indexes.
pub(crate) const fn usual_memory(count: usize, bytes: usize) -> usize {
    const HEADER_BYTES: usize = 4;
    const INDEX_BYTES: usize = 12;
    let unrounded = count * (HEADER_BYTES + INDEX_BYTES) + bytes;
    unrounded + unrounded / 8
}

/// The expiry of something that never expires, where times are compared.
pub(crate) const NEVER: u64 = u64::MAX;

const WELL_FORMED: &str = "a packed record was validated, or encoded here";

/// A record that a table holds.
#[derive(Clone, Copy)]
pub(crate) enum Record<'a> {
    /// A string or a small collection, encoded as the [`Change`] that would create it.
    Packed(Packed<'a>),
    /// A collection with an index of its own, so that changing one element does not rewrite the others.
    Indexed(&'a Arc<Indexed>),
}

/// An encoded change at some place in a block of a table, and where its parts are.
#[derive(Clone, Copy)]
pub(crate) struct Packed<'a> {
    block: &'a Arc<[u8]>,
    bytes: &'a [u8],
    change: Change<'a>,
}

#[derive(Clone)]
pub(crate) struct Indexed {
    pub key: Box<[u8]>,
    pub expires_at: Option<u64>,
    pub collection: Collection,
}

/// A record that stays as it is while its table changes. It shares its whole block, so the table cannot overwrite any
/// record of that block in place meanwhile.
#[derive(Clone)]
pub(crate) enum Kept {
    Packed { block: Arc<[u8]>, offset: u16 },
    Indexed(Arc<Indexed>),
}

/// A record for a table to take. `earliest` is the first of its [expiries](Record::expiries).
pub(crate) enum New<'a> {
    Packed { bytes: &'a [u8], earliest: u64, has_expiry: bool },
    Indexed(Arc<Indexed>),
}

impl<'a> New<'a> {
    /// `bytes` are the encoding of `change`.
    #[inline(always)]
    pub(crate) fn encoded(change: &Change, bytes: &'a [u8]) -> Self {
        Self::Packed { bytes, earliest: change.expiries().0, has_expiry: change.expires_at.is_some() }
    }

    /// Encodes `change` in the empty `buffer`.
    #[inline]
    pub(crate) fn pack(change: &Change, buffer: &'a mut Vec<u8>) -> Self {
        encode(change, buffer);
        Self::encoded(change, buffer)
    }

    pub(crate) fn indexed(key: &[u8], expires_at: Option<u64>, collection: Collection) -> Self {
        Self::Indexed(Arc::new(Indexed { key: key.into(), expires_at, collection }))
    }

    #[inline(always)]
    pub(crate) fn earliest(&self) -> u64 {
        match self {
            Self::Packed { earliest, .. } => *earliest,
            Self::Indexed(record) => Record::Indexed(record).expiries().0,
        }
    }
}

impl Kept {
    #[inline]
    pub(crate) fn record(&self) -> Record<'_> {
        match self {
            Self::Packed { block, offset } => Record::Packed(Packed::at(block, (*offset).into())),
            Self::Indexed(record) => Record::Indexed(record),
        }
    }

    /// The record, for a table to take back.
    pub(crate) fn as_new(&self) -> New<'_> {
        match self.record() {
            Record::Packed(packed) => New::encoded(&packed.change, packed.bytes),
            Record::Indexed(record) => New::Indexed(record.clone()),
        }
    }
}

impl<'a> Packed<'a> {
    #[inline(always)]
    pub(crate) fn at(block: &'a Arc<[u8]>, offset: usize) -> Self {
        let rest = &block[offset..];
        let (change, len) = Change::take(rest).expect(WELL_FORMED);
        Self { block, bytes: &rest[..len], change }
    }

    #[inline(always)]
    pub(crate) fn bytes(self) -> &'a [u8] {
        self.bytes
    }

    /// Whether this is a large record that could become `len` bytes long in its block.
    pub(crate) fn has_room_for(self, len: usize) -> bool {
        self.bytes.len() > MAX_PAGED_BYTES && suits_block(self.block.len(), len)
    }

    pub(crate) fn is_shared(self) -> bool {
        !self.block.is_unique()
    }
}

impl<'a> Record<'a> {
    #[inline]
    pub(crate) fn keep(self) -> Kept {
        match self {
            Self::Packed(Packed { block, bytes, .. }) => Kept::Packed {
                block: block.clone(),
                offset: (bytes.as_ptr().addr() - block[..].as_ptr().addr()) as u16,
            },
            Self::Indexed(record) => Kept::Indexed(record.clone()),
        }
    }

    /// A record with the same value, under another key or with another expiry. `buffer` must be empty.
    pub(crate) fn relabel<'b>(self, key: &[u8], expires_at: Option<u64>, buffer: &'b mut Vec<u8>) -> New<'b> {
        match self {
            Self::Packed(packed) => New::pack(&Change { key, expires_at, ..packed.change }, buffer),
            Self::Indexed(indexed) => New::indexed(key, expires_at, indexed.collection.clone()),
        }
    }

    #[inline(always)]
    pub(crate) fn key(self) -> &'a [u8] {
        match self {
            Self::Packed(packed) => packed.change.key,
            Self::Indexed(indexed) => &indexed.key,
        }
    }

    /// The kind of the change that would create this record.
    #[inline(always)]
    pub(crate) fn kind(self) -> Kind {
        match self {
            Self::Packed(packed) => packed.change.kind,
            Self::Indexed(indexed) => indexed.collection.kind(),
        }
    }

    #[inline(always)]
    pub(crate) fn expires_at(self) -> Option<u64> {
        match self {
            Self::Packed(packed) => packed.change.expires_at,
            Self::Indexed(indexed) => indexed.expires_at,
        }
    }

    /// The last millisecond in which all of the record exists, and the last in which any of it does. They differ for
    /// a collection whose elements expire.
    #[inline(always)]
    pub(crate) fn expiries(self) -> (u64, u64) {
        match self {
            Self::Packed(packed) => packed.change.expiries(),
            Self::Indexed(indexed) => {
                let ((first, last), key) = (indexed.collection.expiries(), indexed.expires_at.unwrap_or(NEVER));
                (first.min(key), last.min(key))
            }
        }
    }

    /// Whether the key has expired, or every element of its collection has.
    #[inline]
    pub(crate) fn is_expired(self, now_ms: u64) -> bool {
        self.expiries().1 < now_ms
    }

    #[inline(always)]
    pub(crate) fn value(self) -> Value<'a> {
        match self {
            Self::Packed(packed) => Value::packed(packed.change),
            Self::Indexed(indexed) => indexed.collection.value(),
        }
    }

    /// The length of the record's encoding, or 0 if it is indexed.
    #[inline(always)]
    pub(crate) fn packed_len(self) -> usize {
        if let Self::Packed(packed) = self { packed.bytes.len() } else { 0 }
    }

    /// Whether the record is small, and so has no allocation of its own.
    #[inline(always)]
    pub(crate) fn is_paged(self) -> bool {
        matches!(self, Self::Packed(packed) if packed.bytes.len() <= MAX_PAGED_BYTES)
    }

    /// The record's heap bytes. For a small record, that includes its part of a page and of an index.
    pub(crate) fn memory(self) -> usize {
        match self {
            Self::Packed(_) => self.memory_without_elements(),
            Self::Indexed(indexed) => self.memory_without_elements() + indexed.collection.memory(),
        }
    }

    /// The record's heap bytes without a collection's elements, which other versions and copies may share.
    pub(crate) fn memory_without_elements(self) -> usize {
        match self {
            Self::Packed(packed) => allocation(packed.bytes.len()),
            Self::Indexed(indexed) => allocation(size_of::<Indexed>() + indexed.key.len()),
        }
    }

    /// See [`Table::slack`](crate::table::Table::slack).
    pub(crate) fn slack(self) -> usize {
        if let Self::Indexed(indexed) = self { indexed.collection.slack() } else { 0 }
    }

    /// The size that must not grow at the memory limit. Expiries are not counted, so that `EXPIRE` still works there.
    /// Every type must count all its overhead, or a `MULTI` could exchange a value for a larger one of that type.
    pub(crate) fn data_size(self) -> usize {
        match self {
            Self::Packed(Packed { change, .. }) => usual_memory(1, change.key.len() + change.body_size()),
            Self::Indexed(indexed) => {
                usual_memory(1, size_of::<Indexed>() + indexed.key.len()) + indexed.collection.data_size()
            }
        }
    }
}

#[inline(always)]
pub(crate) fn unpack(bytes: &[u8]) -> Change<'_> {
    Change::take(bytes).expect(WELL_FORMED).0
}
