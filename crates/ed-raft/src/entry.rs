//! What a log is made of.

use serde::{Deserialize, Deserializer, Serialize};

use crate::{Data, History, Roster, Term};

/// One entry of the log.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Entry<D = Data> {
    /// The term of the leader that appended it.
    pub term: Term,
    /// What it says.
    pub payload: Payload<D>,
}

/// What an entry says.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Payload<D = Data> {
    /// A write of the host's.
    Data(D),
    /// The first entry of every term. Once committed, it begins an epoch.
    Settle {
        /// Drawn by the group's first leader, and repeated by the others.
        history: History,
        /// How the epoch before it in the log ended.
        previous: Ending,
    },
    /// The whole roster, after an admission or a change of members. It holds from the moment it is in a log.
    Roster(Box<Roster>),
    /// Every founder has joined, so from here on an empty disk is a loss. Nothing commits before this does, and the
    /// first commit needs every founder: each of them holds this entry, even one that never hears of a commit.
    Founded,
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
        Self::OVERHEAD + self.payload.data().map_or(0, |data| data.len() as u64)
    }

    /// See [`Data::prefetch`].
    pub(crate) fn prefetch(&self) {
        self.payload.data().inspect(|data| data.prefetch());
    }
}

impl<D> Payload<D> {
    fn data(&self) -> Option<&D> {
        if let Self::Data(data) = self { Some(data) } else { None }
    }
}

/// Reads a run of entries, so that their data shares one block.
pub(crate) fn deserialize_run<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Entry>, D::Error> {
    let borrowed = Vec::<Entry<&[u8]>>::deserialize(deserializer)?;
    if borrowed.is_empty() {
        return Ok(Vec::new());
    }
    let pieces: Vec<&[u8]> = borrowed.iter().filter_map(|entry| entry.payload.data().copied()).collect();
    let mut data = Data::together(&pieces);
    let mut own = |payload| match payload {
        Payload::Data(_) => Payload::Data(data.next().expect("each had a piece")),
        Payload::Settle { history, previous } => Payload::Settle { history, previous },
        Payload::Roster(roster) => Payload::Roster(roster),
        Payload::Founded => Payload::Founded,
    };
    Ok(borrowed.into_iter().map(|Entry { term, payload }| Entry { term, payload: own(payload) }).collect())
}
