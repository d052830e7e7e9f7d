//! What a log is made of.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Membership, Term};

/// The host's part of an entry. The protocol never looks inside.
pub type Data = Arc<[u8]>;

/// One entry of the log.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Entry {
    /// The term of the leader that appended it.
    pub term: Term,
    /// What it says.
    pub payload: Payload,
}

/// What an entry says.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Payload {
    /// A write of the host's.
    Data(#[serde(with = "as_bytes")] Data),
    /// The first entry of every term. Once committed, it begins an epoch.
    Settle {
        /// How the epoch before it in the log ended.
        previous: Ending,
    },
    /// The whole membership, after an admission or a change of members. It holds from the moment it is in a log.
    Membership(Box<Membership>),
}

/// How an epoch ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Ending {
    /// Everything that it acknowledged survived.
    Whole,
    /// Whatever it acknowledged beyond its last entry in the log is lost. Nobody knows if there was anything.
    Cut,
}

impl Entry {
    /// Roughly what holding an entry costs, apart from its data.
    pub const OVERHEAD: u64 = 56;

    /// What the entry counts for against every bound in bytes: its data and its overhead.
    pub fn size(&self) -> u64 {
        match &self.payload {
            Payload::Data(data) => Self::OVERHEAD + data.len() as u64,
            Payload::Settle { .. } | Payload::Membership(_) => Self::OVERHEAD,
        }
    }

    /// Asks for the count that a clone or a drop of the entry will change, which lies just before the data. It is
    /// seldom in this core's cache, and the waits for a run of entries overlap only if they are asked for first.
    pub(crate) fn prefetch(&self) {
        if let Payload::Data(data) = &self.payload {
            branches::prefetch_write_data::<u8, 0>(data.as_ptr().wrapping_sub(2 * size_of::<usize>()));
        }
    }
}

/// Serde would otherwise treat data as a sequence, a byte at a time.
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
