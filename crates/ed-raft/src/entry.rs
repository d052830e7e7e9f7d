//! What a log is made of.

use bytes::BytesMut;
use serde::{Deserialize, Deserializer, Serialize};

use crate::{Roster, Term};

/// The host's part of an entry. The protocol never looks inside. Neighbouring entries share a block of memory.
pub type Data = bytes::Bytes;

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
    Data(Data),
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

/// Reads a run of entries, with the data of all of them in one block.
pub(crate) fn in_one_block<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Entry>, D::Error> {
    /// The same encoding as a [`Payload`].
    #[derive(Deserialize)]
    enum Borrowed<'a> {
        Data(&'a [u8]),
        Settle { previous: Ending },
        Roster(Box<Roster>),
    }
    let entries = Vec::<(Term, Borrowed)>::deserialize(deserializer)?;
    let len = |(_, payload): &(Term, Borrowed)| if let Borrowed::Data(data) = payload { data.len() } else { 0 };
    let mut block = BytesMut::with_capacity(entries.iter().map(len).sum());
    let own = |(term, payload)| {
        let payload = match payload {
            Borrowed::Data(data) => {
                block.extend_from_slice(data);
                Payload::Data(block.split().freeze())
            }
            Borrowed::Settle { previous } => Payload::Settle { previous },
            Borrowed::Roster(roster) => Payload::Roster(roster),
        };
        Entry { term, payload }
    };
    Ok(entries.into_iter().map(own).collect())
}
