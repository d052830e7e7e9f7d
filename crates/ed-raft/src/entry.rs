//! Log entries, which are held in *runs*.
//!
//! Every write has an index of its own. But the consecutive writes of one term share a [`Run`], so that storing, sending,
//! committing and freeing them takes no step for each.

use std::borrow::Cow;
use std::ops::Range;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use crate::{Data, ENTRY_WEIGHT, Index, Membership, Term};

/// Consecutive entries of the log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "Runs")]
pub struct Entries {
    runs: Runs,
    #[serde(skip)]
    count: u64,
}

/// Nearly every message and write has one run.
type Runs = SmallVec<[Run; 1]>;

/// One entry of the log, or several consecutive writes of one term.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Run {
    /// The term of the leader that appended the entries.
    pub term: Term,
    /// The entries' contents.
    pub payload: Payload,
}

/// The contents of a run.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Payload {
    /// Writes proposed by the host. Each is one entry.
    Data(Data),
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

impl Run {
    /// A run of one write.
    pub fn of_write(term: Term, write: impl Into<Vec<u8>>) -> Self {
        Self { term, payload: Payload::Data(write.into().into()) }
    }

    /// The writes, unless this is an entry of the protocol's own.
    #[inline]
    pub fn data(&self) -> Option<&Data> {
        if let Payload::Data(data) = &self.payload { Some(data) } else { None }
    }

    /// The number of entries.
    #[inline]
    pub fn count(&self) -> u64 {
        self.data().map_or(1, Data::count)
    }

    /// The size that counts against every byte limit: the data, plus [`ENTRY_WEIGHT`] for each entry.
    pub fn size(&self) -> u64 {
        self.size_of(self.count())
    }

    /// The size of the first `count` entries.
    #[inline]
    pub(crate) fn size_of(&self, count: u64) -> u64 {
        count * ENTRY_WEIGHT + self.data().map_or(0, |data| data.length_of(count))
    }

    /// How many of the first entries fit in `bytes`.
    pub(crate) fn count_within(&self, bytes: u64) -> u64 {
        let (mut fitting, mut excessive) = (0, self.count() + 1);
        while fitting + 1 < excessive {
            let middle = u64::midpoint(fitting, excessive);
            *(if self.size_of(middle) <= bytes { &mut fitting } else { &mut excessive }) = middle;
        }
        fitting
    }

    /// The entries in `range`, which must not be empty. They keep the whole run's buffer alive.
    pub(crate) fn slice(&self, range: Range<u64>) -> Self {
        let mut slice = self.clone();
        if let Payload::Data(data) = &mut slice.payload {
            data.narrow(range);
        }
        slice
    }

    /// Drops the entries outside `range`, which must not be empty. A short rest gets a buffer of its own.
    pub(crate) fn keep(&mut self, range: Range<u64>) {
        if let Payload::Data(data) = &mut self.payload {
            data.narrow(range);
            data.compact();
        }
    }

    /// The writes in `range`, with their indexes, for a run that follows index `after`.
    #[inline]
    pub(crate) fn writes(
        &self,
        after: Index,
        range: Range<u64>,
    ) -> Option<impl Iterator<Item = (Index, &[u8])> + Clone> {
        Some((after.0 + range.start + 1..).map(Index).zip(self.data()?.range(range)))
    }

    fn sizes(&self) -> impl Iterator<Item = u64> {
        (0..self.count()).map(|place| self.size_of(place + 1) - self.size_of(place))
    }
}

impl Entries {
    /// The runs, in order.
    pub fn runs(&self) -> &[Run] {
        &self.runs
    }

    /// The number of entries.
    pub fn count(&self) -> u64 {
        self.count
    }

    /// Whether there are no entries.
    pub fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    /// See [`Run::size`].
    pub fn size(&self) -> u64 {
        self.runs.iter().map(Run::size).sum()
    }

    /// The host's writes, in order.
    pub fn writes(&self) -> impl Iterator<Item = &[u8]> + Clone {
        self.writes_after(Index(0)).map(|(_, write)| write)
    }

    /// The host's writes with their indexes, given that the entries follow index `after`.
    pub fn writes_after(&self, mut after: Index) -> impl Iterator<Item = (Index, &[u8])> + Clone {
        let of_run = move |run: &Run| {
            let start = after;
            after = after + run.count();
            start
        };
        let starts = self.runs.iter().map(of_run);
        self.runs.iter().zip(starts).filter_map(|(run, after)| run.writes(after, 0..run.count())).flatten()
    }

    /// Whether any one entry has a size of `bytes` or more.
    pub fn has_entry_of(&self, bytes: u64) -> bool {
        let may_have = |run: &&Run| run.size() - (run.count() - 1) * ENTRY_WEIGHT >= bytes;
        self.runs.iter().filter(may_have).any(|run| ENTRY_WEIGHT + run.data().map_or(0, Data::longest) >= bytes)
    }

    /// The largest entry, if its size is more than `bytes`.
    pub(crate) fn largest_over(&self, bytes: u64) -> Option<Run> {
        let entries = self.runs.iter().flat_map(|run| (0..).zip(run.sizes()).map(move |it| (run, it)));
        let (run, (place, _)) = entries.filter(|(_, (_, size))| *size > bytes).max_by_key(|(_, (_, size))| *size)?;
        let mut entry = run.clone();
        entry.keep(place..place + 1);
        Some(entry)
    }

    /// The term of the last of the first `count` entries.
    pub(crate) fn term_after(&self, mut count: u64) -> Option<Term> {
        let is_reached = |run: &&Run| {
            let is_reached = count > 0;
            count = count.saturating_sub(run.count());
            is_reached
        };
        self.runs.iter().take_while(is_reached).last().map(|run| run.term)
    }

    /// Adds `run` at the end.
    pub fn push(&mut self, run: Run) {
        self.count += run.count();
        self.runs.push(run);
    }

    /// Keeps the first `count` entries, and returns the others.
    pub fn split_off(&mut self, mut count: u64) -> Self {
        let is_kept = |run: &&Run| count.checked_sub(run.count()).map(|rest| count = rest).is_some();
        let kept = self.runs.iter().take_while(is_kept).count();
        let mut rest = Self::from(self.runs.drain(kept..).collect::<Runs>());
        self.count -= rest.count;
        if let Some(divided) = rest.runs.first_mut().filter(|_| count > 0) {
            let mut head = divided.clone();
            head.keep(0..count);
            divided.keep(count..divided.count());
            rest.count -= count;
            self.push(head);
        }
        rest
    }
}

impl From<Run> for Entries {
    fn from(run: Run) -> Self {
        Runs::from([run]).into()
    }
}

impl From<Runs> for Entries {
    fn from(runs: Runs) -> Self {
        Self { count: runs.iter().map(Run::count).sum(), runs }
    }
}

impl IntoIterator for Entries {
    type Item = Run;
    type IntoIter = smallvec::IntoIter<[Run; 1]>;

    fn into_iter(self) -> Self::IntoIter {
        self.runs.into_iter()
    }
}

/// A [`Payload`] as it is stored and sent. The variants' order is the format. Earlier builds had only the first three, so
/// each of their entries is read as a run of one.
#[derive(Serialize, Deserialize)]
enum Encoded<'a> {
    Write(#[serde(with = "serde_bytes", borrow)] Cow<'a, [u8]>),
    Settle(Ending),
    Membership(Cow<'a, Membership>),
    /// See [`Data::parts`].
    Writes {
        origin: u32,
        #[serde(with = "serde_bytes", borrow)]
        table: Cow<'a, [u8]>,
        #[serde(with = "serde_bytes", borrow)]
        contents: Cow<'a, [u8]>,
    },
}

impl Serialize for Payload {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let encoded = match self {
            Self::Data(data) => match data.parts() {
                (_, [], write) => Encoded::Write(write.into()),
                (origin, table, contents) => Encoded::Writes { origin, table: table.into(), contents: contents.into() },
            },
            &Self::Settle { previous } => Encoded::Settle(previous),
            Self::Membership(membership) => Encoded::Membership(Cow::Borrowed(membership)),
        };
        encoded.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Payload {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let data = match Encoded::deserialize(deserializer)? {
            Encoded::Settle(previous) => return Ok(Self::Settle { previous }),
            Encoded::Membership(membership) => return Ok(Self::Membership(Box::new(membership.into_owned()))),
            Encoded::Write(write) => Data::from_parts(0, &[], &write),
            Encoded::Writes { origin, table, contents } => Data::from_parts(origin, &table, &contents),
        };
        data.map(Self::Data).ok_or_else(|| serde::de::Error::custom("a run's table does not fit its contents"))
    }
}
