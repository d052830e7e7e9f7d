//! Log entries.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Membership, Term};

/// The host's payload. The protocol never reads it.
pub type Data = Arc<[u8]>;

/// One entry of the log.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Entry {
    /// The term of the leader that appended the entry.
    pub term: Term,
    /// The entry's contents.
    pub payload: Payload,
}

/// The contents of an entry.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Payload {
    /// A write proposed by the host.
    Data(#[serde(with = "as_bytes")] Data),
    /// The first entry of every term, like Raft's no-op. Its commit starts an epoch.
    Settle {
        /// How the previous epoch in the log ended.
        previous: Ending,
    },
    /// The full membership after an admission or a membership change. It takes effect when appended, as in Raft.
    Membership(Box<Membership>),
}

/// How an epoch ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Ending {
    /// Every acknowledged write survived.
    Whole,
    /// Any write acknowledged after the epoch's last surviving entry is lost. Whether there was one is unknown.
    Cut,
}

impl Entry {
    /// The approximate memory cost of an entry, excluding its data.
    pub const OVERHEAD: u64 = 56;

    /// The size that counts against every byte limit: the data plus [`Self::OVERHEAD`].
    pub fn size(&self) -> u64 {
        match &self.payload {
            Payload::Data(data) => Self::OVERHEAD + data.len() as u64,
            Payload::Settle { .. } | Payload::Membership(_) => Self::OVERHEAD,
        }
    }

    /// Prefetches the `Arc`'s reference count, which sits just before the data and which a clone or a drop will change.
    /// The count is seldom cached, and prefetching lets the cache misses of a batch overlap.
    pub(crate) fn prefetch(&self) {
        if let Payload::Data(data) = &self.payload {
            branches::prefetch_write_data::<u8, 0>(data.as_ptr().wrapping_sub(2 * size_of::<usize>()));
        }
    }
}

/// Serializes data as one byte string. Serde's default is a sequence, one byte at a time.
mod as_bytes {
    use std::borrow::Cow;

    use serde::{Deserializer, Serializer};

    use super::Data;

    pub(super) fn serialize<S: Serializer>(data: &Data, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(data)
    }

    pub(super) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Data, D::Error> {
        serde_bytes::deserialize::<Cow<[u8]>, D>(deserializer).map(Data::from)
    }
}
