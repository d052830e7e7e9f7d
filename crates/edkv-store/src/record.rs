//! A key with its value and its expiry. Records never change: a write makes a new one, so that the table, the
//! undo log, snapshots and even the Raft log can share them.

use std::sync::Arc;

use crate::effect::{Change, Kind, encode};
use crate::fields::Fields;
use crate::prefetch::{fetch_counts, fetch_shared};
use crate::table::Table;

/// An `Arc` keeps its two counts just before its contents.
pub(crate) const COUNTS_BYTES: usize = 2 * size_of::<usize>();

/// What `bytes` take behind an `Arc`: two counts more, and about an eighth for the allocator's size classes and the
/// gaps in its pages.
pub(crate) const fn allocation(bytes: usize) -> usize {
    (COUNTS_BYTES + bytes) * 9 / 8
}

const WELL_FORMED: &str = "a packed record was validated, or encoded here";

#[derive(Clone)]
pub(crate) enum Record {
    /// A string or a small hash, as the one [`Change`] that would create it. After a plain `SET` this is the
    /// very allocation that is in the log.
    Packed(Arc<[u8]>),
    /// A hash that is too large to be rewritten whenever one field changes.
    Large(Arc<LargeHash>),
}

pub(crate) struct LargeHash {
    pub key: Box<[u8]>,
    pub expires_at: Option<u64>,
    /// Each field is a string record, whose key is the field's name.
    pub fields: Table,
}

pub(crate) enum Value<'a> {
    String(&'a [u8]),
    Hash(Fields<'a>),
}

impl Record {
    pub(crate) fn pack(change: &Change) -> Self {
        const LONGEST_HEADER: usize = 24;
        let mut bytes = Vec::with_capacity(LONGEST_HEADER + change.key.len() + change.body.len());
        encode(change, &mut bytes);
        Self::Packed(bytes.into())
    }

    pub(crate) fn large(key: &[u8], expires_at: Option<u64>, fields: Table) -> Self {
        Self::Large(Arc::new(LargeHash { key: key.into(), expires_at, fields }))
    }

    /// The same value under another key or with another expiry.
    pub(crate) fn relabel(&self, key: &[u8], expires_at: Option<u64>) -> Self {
        match self {
            Self::Packed(bytes) => Self::pack(&Change { key, expires_at, ..unpack(bytes) }),
            Self::Large(hash) => Self::large(key, expires_at, hash.fields.clone()),
        }
    }

    pub(crate) fn prefetch(&self, len: usize) {
        if let Self::Packed(bytes) = self {
            fetch_shared(bytes, len);
        }
    }

    pub(crate) fn prefetch_count(&self) {
        if let Self::Packed(bytes) = self {
            fetch_counts(bytes);
        }
    }

    pub(crate) fn key(&self) -> &[u8] {
        match self {
            // Every lookup comes here, so decode no further than the key.
            Self::Packed(bytes) => postcard::from_bytes::<(Kind, &[u8])>(bytes).expect(WELL_FORMED).1,
            Self::Large(hash) => &hash.key,
        }
    }

    pub(crate) fn expires_at(&self) -> Option<u64> {
        match self {
            Self::Packed(bytes) => unpack(bytes).expires_at,
            Self::Large(hash) => hash.expires_at,
        }
    }

    pub(crate) fn is_expired(&self, now_ms: u64) -> bool {
        self.expires_at().is_some_and(|last| last < now_ms)
    }

    pub(crate) fn value(&self) -> Value<'_> {
        match self {
            Self::Packed(bytes) => match unpack(bytes) {
                Change { kind: Kind::String, body, .. } => Value::String(body),
                Change { body, .. } => Value::Hash(Fields::Packed(body)),
            },
            Self::Large(hash) => Value::Hash(Fields::Large(&hash.fields)),
        }
    }

    /// The name that `TYPE` gives.
    pub(crate) fn type_name(&self) -> &'static str {
        match self.value() {
            Value::String(_) => "string",
            Value::Hash(_) => "hash",
        }
    }

    /// The bytes that the record takes on the heap.
    pub(crate) fn memory(&self) -> usize {
        match self {
            Self::Packed(bytes) => allocation(bytes.len()),
            Self::Large(hash) => self.memory_without_fields() + hash.fields.memory(),
        }
    }

    /// The same, leaving out the fields of a large hash, which its versions and its copies can share.
    pub(crate) fn memory_without_fields(&self) -> usize {
        match self {
            Self::Packed(bytes) => allocation(bytes.len()),
            Self::Large(hash) => allocation(size_of::<LargeHash>() + hash.key.len()),
        }
    }

    /// What must not grow at the memory limit. It is blind to the expiry, so that one can still be set.
    pub(crate) fn weight(&self) -> usize {
        match self {
            Self::Packed(bytes) => {
                let Change { key, body, .. } = unpack(bytes);
                size_of::<Self>() + key.len() + body.len()
            }
            Self::Large(_) => self.memory(),
        }
    }
}

#[inline]
pub(crate) fn unpack(bytes: &[u8]) -> Change<'_> {
    postcard::from_bytes(bytes).expect(WELL_FORMED)
}
