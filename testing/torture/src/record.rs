//! The record: what every client sent and received, and when.
//!
//! All times come from one monotonic clock. An operation's `sent` is read before the request can have left, and
//! `replied` after the answer has arrived, so the store acted at some instant between the two. Nothing else is assumed
//! about time.

use std::collections::BTreeMap;
use std::fmt;
use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

/// Nanoseconds since the load began, or a duration in nanoseconds.
pub type Nanos = u64;

/// Identifies one operation. A put writes its own id in its value, so a read identifies the exact put that it saw.
pub type OpId = u32;

/// The first bytes of a saved record. The number changes whenever the types below do.
const MAGIC: &[u8] = b"edkv torture record 3\n";

/// One run, with everything needed to check the run later on another machine.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Record {
    /// A description of the run.
    pub title: String,
    /// The cluster's bound on the age of acknowledged but uncommitted writes.
    pub window_age: Nanos,
    /// The cluster's bound on the number of such entries in a shard.
    pub window_entries: u64,
    /// When the load began, as Unix time. Used to place faults from a [`fault_list`](crate::fault_list).
    pub began: Duration,
    /// When the load ended and the read-back began.
    pub load_ended: Nanos,
    /// The faults injected.
    pub faults: Vec<Fault>,
    /// The operations on each shard, in no particular order.
    pub shards: Vec<Vec<Op>>,
    /// What the consumer of each shard's change feed saw, in order. Empty if the feed was off.
    pub feeds: Vec<Vec<Op>>,
    /// The elements that each successful [`Call::List`] returned, in order.
    pub listings: BTreeMap<OpId, Vec<Found>>,
}

/// An injected fault. The fault was fully in effect from `from` to `until`, and may have lasted slightly longer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    /// A description of the fault.
    pub what: String,
    /// A time after the fault was applied.
    pub from: Nanos,
    /// A time before the fault began to be undone.
    pub until: Nanos,
    /// The clients that the fault left with no route to a majority of any shard.
    pub without_majority: WithoutMajority,
}

/// The set of clients that cannot reach a majority.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum WithoutMajority {
    /// No client.
    Nobody,
    /// Only these clients.
    These(Vec<Caller>),
    /// Every client.
    Everybody,
}

impl WithoutMajority {
    /// Whether `caller` is in the set.
    pub fn includes(&self, caller: Caller) -> bool {
        match self {
            Self::Nobody => false,
            Self::These(callers) => callers.contains(&caller),
            Self::Everybody => true,
        }
    }
}

/// Which client made a call. Each zone has its own services, identified by the zone's number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Caller {
    /// The service that writes and reads at full rate, following each shard's leader.
    Tracker(u16),
    /// The service that reads what the tracker wrote, syncs, and then charges. All its charges share one client.
    Billing(u16),
    /// Marks shards, syncs from the marks, and asks for the fate of puts.
    Auditor(u16),
    /// Talks only to the node with this number, like a client that is partitioned together with the node.
    Pinned(u16),
    /// Reads every key once the load has ended.
    ReadBack,
    /// Follows the change feed.
    Consumer,
    /// The service that uses lists, sets, streams and scripts.
    Dispatcher(u16),
}

/// One request and its answer.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Op {
    /// Unique within the record.
    pub id: OpId,
    /// The client that made the call.
    pub caller: Caller,
    /// A time before the request left.
    pub sent: Nanos,
    /// A time after the answer came, or after the client gave up.
    pub replied: Nanos,
    /// The request.
    pub call: Call,
    /// The answer.
    pub outcome: Outcome,
}

/// A key of some shard. Every key is absent when the run begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Key {
    /// Written only once, by the operation with this id. If the key is absent later, that put was lost.
    Trip(OpId),
    /// Overwritten occasionally.
    Driver(u32),
    /// Overwritten and deleted constantly, by several clients at once.
    Hot(u32),
    /// An element of a collection. It is added only once, by the operation with this id, and may be removed.
    Element(Collection, OpId),
}

/// A collection of some shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Collection {
    /// The jobs that were pushed on a list: those that have been taken from it, and then those that are still in it.
    Jobs(u16),
    /// The runs of a script, each of which takes the first of those jobs, if there is one.
    Takes(u16),
    /// A set.
    Set(u16),
    /// A stream.
    Stream(u16),
}

/// A request.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Call {
    /// `ED.SET`, or what adds an element.
    Put(Key),
    /// `ED.SET ... DURABLE`.
    DurablePut(Key),
    /// `ED.DEL`, or what removes an element.
    Delete(Key),
    /// `ED.GET`.
    Get(Key),
    /// `ED.MARK`.
    Mark,
    /// `ED.SYNC`, which must cover everything since this operation was answered, or with `None`, the shard's whole
    /// history.
    Sync(Option<OpId>),
    /// `ED.FATE` of this put's receipt.
    Fate(OpId),
    /// The end of an attempt of the client's `durably`, which may return this get's value only if the value is durable.
    Durably(OpId),
    /// The arrival of a change from the feed. The outcome has the key's new state, and the index of the change's id.
    Change(Key),
    /// The consumer was told `STALE`.
    Stale,
    /// A read of every element. See [`Record::listings`].
    List(Collection),
}

/// An answer.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    /// Success, with the receipt's position if the client received a receipt.
    Done(Found, Option<LogPosition>),
    /// `LOST`, with the last log position that survived the cut.
    Lost(LogPosition),
    /// Certainly not applied, because the shard's window was full.
    Backpressure,
    /// Certainly not applied, because no leader was available.
    Refused,
    /// Certainly not applied, because the store rejected the request as invalid, or had no memory or disk space for it.
    Rejected,
    /// Unknown: the request may take effect at any later time, or never.
    Unknown,
}

/// What a successful call found at its key.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Found {
    /// The call did not read the key: it was neither a get, nor a delete of an absent key.
    NotRead,
    /// The key was absent.
    Absent,
    /// The value of this put, correct in every byte.
    Value(OpId),
    /// Bytes that no put of this run could have written.
    Garbage,
}

/// The log position in a receipt. It comes from the store, so the checker never relies on it to excuse an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogPosition {
    /// The epoch that answered.
    pub epoch: u64,
    /// The index in the log.
    pub index: u64,
}

impl Op {
    /// The collection that the operation is about.
    pub fn collection(&self) -> Option<Collection> {
        match self.call {
            Call::List(it)
            | Call::Put(Key::Element(it, _))
            | Call::Delete(Key::Element(it, _))
            | Call::Get(Key::Element(it, _)) => Some(it),
            _ => None,
        }
    }

    /// Whether the answer was a success.
    pub fn succeeded(&self) -> bool {
        matches!(self.outcome, Outcome::Done(..))
    }

    /// The log position in the receipt of a successful operation.
    pub fn log_position(&self) -> Option<LogPosition> {
        match self.outcome {
            Outcome::Done(_, log_position) => log_position,
            _ => None,
        }
    }

    /// The key that this operation wrote, or may have written. A delete that found nothing wrote nothing.
    pub fn written_key(&self) -> Option<Key> {
        let unapplied = matches!(
            self.outcome,
            Outcome::Backpressure | Outcome::Refused | Outcome::Rejected | Outcome::Done(Found::Absent, _)
        );
        match self.call {
            Call::Put(key) | Call::DurablePut(key) | Call::Delete(key) if !unapplied => Some(key),
            _ => None,
        }
    }

    /// The key that this operation read, and the state found.
    pub fn reading(&self) -> Option<(Key, Found)> {
        match (self.call, self.outcome) {
            (Call::Get(key) | Call::Delete(key), Outcome::Done(found, _)) if found != Found::NotRead => {
                Some((key, found))
            }
            _ => None,
        }
    }
}

impl Record {
    /// Every operation of every shard.
    pub fn ops(&self) -> impl Iterator<Item = &Op> {
        self.shards.iter().flatten()
    }

    /// Writes the record to a file, at about 30 bytes an operation.
    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        let write = || {
            let mut file = BufWriter::new(File::create(path)?);
            file.write_all(MAGIC)?;
            postcard::to_io(self, &mut file)?;
            anyhow::Ok(file.flush()?)
        };
        write().with_context(|| format!("cannot write the record to {}", path.display()))
    }

    /// Reads what [`Record::save`] wrote.
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        let read = || {
            let bytes = fs::read(path)?;
            ensure!(bytes.starts_with(MAGIC), "it is not a record, or another version of edkv wrote it");
            postcard::from_bytes(&bytes[MAGIC.len()..]).context("it is damaged or incomplete")
        };
        read().with_context(|| format!("cannot read the record in {}", path.display()))
    }
}

/// Converts a duration to the record's unit.
pub fn nanos(span: Duration) -> Nanos {
    span.as_nanos() as Nanos
}

/// Converts a time or a duration to seconds.
pub fn seconds(nanos: Nanos) -> f64 {
    nanos as f64 / 1e9
}

impl fmt::Display for Op {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { id, caller, sent, replied, call, outcome } = self;
        write!(f, "{:.6}-{:.6} s  #{id} {caller:?}: {call} -> {outcome}", seconds(*sent), seconds(*replied))
    }
}

impl fmt::Display for Call {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Put(key) => write!(f, "put {key}"),
            Self::DurablePut(key) => write!(f, "durable put {key}"),
            Self::Delete(key) => write!(f, "delete {key}"),
            Self::Get(key) => write!(f, "get {key}"),
            Self::Change(key) => write!(f, "change of {key}"),
            Self::List(collection) => write!(f, "read all of {collection:?}"),
            Self::Stale => write!(f, "STALE"),
            Self::Mark => write!(f, "mark"),
            Self::Durably(get) => write!(f, "make get #{get} durable"),
            Self::Sync(Some(from)) => write!(f, "sync from #{from}"),
            Self::Sync(None) => write!(f, "sync from the shard's birth"),
            Self::Fate(put) => write!(f, "fate of #{put}"),
        }
    }
}

impl fmt::Display for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Trip(number) => write!(f, "trip:{number}"),
            Self::Driver(number) => write!(f, "driver:{number}"),
            Self::Hot(number) => write!(f, "hot:{number}"),
            Self::Element(collection, put) => write!(f, "element {put} of {collection:?}"),
        }
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Done(found, log_position) => {
                match found {
                    Found::NotRead => write!(f, "ok"),
                    Found::Absent => write!(f, "nil"),
                    Found::Value(put) => write!(f, "the value of #{put}"),
                    Found::Garbage => write!(f, "garbage"),
                }?;
                log_position.map_or(Ok(()), |LogPosition { epoch, index }| write!(f, " (epoch {epoch}, index {index})"))
            }
            Self::Lost(LogPosition { epoch, index }) => write!(f, "LOST (epoch {epoch} was cut after index {index})"),
            Self::Backpressure => write!(f, "refused: the window is full"),
            Self::Refused => write!(f, "refused"),
            Self::Rejected => write!(f, "rejected as a bad request"),
            Self::Unknown => write!(f, "unknown"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_comes_back_from_its_file_unless_the_file_was_cut_short() {
        let outcome = Outcome::Done(Found::Value(3), Some(LogPosition { epoch: 2, index: 9 }));
        let op = Op { id: 7, caller: Caller::Pinned(1), sent: 5, replied: 8, call: Call::Get(Key::Trip(3)), outcome };
        let record = Record { title: "a run".into(), shards: vec![vec![], vec![op]], ..Record::default() };
        let file = tempfile::NamedTempFile::new().unwrap();
        record.save(file.path()).unwrap();
        assert_eq!(Record::open(file.path()).unwrap(), record);

        file.as_file().set_len(file.as_file().metadata().unwrap().len() - 1).unwrap();
        assert!(format!("{:#}", Record::open(file.path()).unwrap_err()).contains("incomplete"));
    }
}
