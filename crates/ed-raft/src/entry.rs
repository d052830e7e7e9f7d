//! What a log is made of.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Roster, Term};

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
    /// The whole roster, after an admission or a change of members. It holds from the moment it is in a log.
    Roster(Box<Roster>),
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
            Payload::Settle { .. } | Payload::Roster(_) => Self::OVERHEAD,
        }
    }
}

/// Consecutive entries, encoded once: these bytes are the log in memory, the body of an append, and the stored record.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Entries {
    pub(crate) len: usize,
    pub(crate) size: u64,
    #[serde(with = "serde_bytes")]
    pub(crate) bytes: Vec<u8>,
}

/// One of [`Entries`].
#[derive(Clone, Copy, Debug)]
pub struct Encoded<'a> {
    /// See [`Entry::term`].
    pub term: Term,
    /// Its data, if it is a write of the host's.
    pub data: Option<&'a [u8]>,
    pub(crate) bytes: &'a [u8],
}

impl Encoded<'_> {
    /// The entry, in memory of its own.
    pub fn decode(self) -> Entry {
        postcard::from_bytes(self.bytes).expect("it was decoded before")
    }
}

fn varint(bytes: &mut &[u8]) -> Option<u64> {
    let mut value = 0;
    for shift in (0..64).step_by(7) {
        let byte = *bytes.split_off_first()?;
        value |= u64::from(byte & 127) << shift;
        if byte < 128 {
            return Some(value);
        }
    }
    None
}

impl Entries {
    /// How many there are.
    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// The sum of their [sizes](Entry::size).
    pub fn size(&self) -> u64 {
        self.size
    }

    /// Drops them all.
    pub fn clear(&mut self) {
        *self = Self::default();
    }

    /// Each of them, up to the first that is malformed.
    pub fn iter(&self) -> impl Iterator<Item = Encoded<'_>> {
        let mut rest = &self.bytes[..];
        std::iter::from_fn(move || {
            let start = rest;
            let (term, mut data) = (Term(varint(&mut rest)?), None);
            if varint(&mut rest)? == 0 {
                let len = varint(&mut rest)? as usize;
                data = Some(rest.split_off(..len)?);
            } else {
                rest = postcard::take_from_bytes::<Entry>(start).ok()?.1;
            }
            Some(Encoded { term, data, bytes: &start[..start.len() - rest.len()] })
        })
    }
}

impl From<Vec<Entry>> for Entries {
    fn from(entries: Vec<Entry>) -> Self {
        let bytes = entries.iter().flat_map(|entry| postcard::to_stdvec(entry).expect("it is memory")).collect();
        Self { len: entries.len(), size: entries.iter().map(Entry::size).sum(), bytes }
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
