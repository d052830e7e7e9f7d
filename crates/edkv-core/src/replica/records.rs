//! A shard's log records, and rebuilding the shard from them at startup.
//!
//! A snapshot from the leader is stored as ordinary records: `Begin`, then `Keys`, then the `Write` that installs the
//! snapshot. A [checkpoint](super::checkpoint) is the same sequence in its own file, so one loop replays both. An increment
//! is such a sequence too, with `Changed` in place of `Begin`.

use std::borrow::Cow;
use std::ops::Range;

use ed_raft::{Boot, Config, Entries, Gap, HistoryId, Index, NodeId, Stored, Term, Write};
use edkv_log::{Base, Batch, Chunks, Log, Preloaded, Recovered};
use edkv_store::{Decision, DecodeError, Replaced, Store, Work};
use serde::{Deserialize, Serialize};

use super::{Mandate, validate_entries};
use crate::framing::{Undecodable, append_sharing, decode};

/// The variants' order is the format on disk: add new variants at the end, and never change an old one.
#[derive(Serialize, Deserialize)]
pub(super) enum Record<'a> {
    /// A change to the protocol's state. If the write has a snapshot, the keys since the last `Begin` replace the
    /// store.
    Write(Write),
    /// Starts a snapshot, and discards any unfinished snapshot.
    Begin,
    /// One chunk of the snapshot's keys.
    Keys(#[serde(with = "serde_bytes", borrow)] Cow<'a, [u8]>),
    /// Only from builds before cluster version 3: a write that begins a new history. The keys are the result of all
    /// earlier entries, committed or not.
    NewHistory(Write),
    /// Only from those builds: the history, if any, for which a recovery of that term had stopped the replica.
    Fence(Term, Option<HistoryId>),
    /// Replaces the replica's mandate.
    Mandate(Mandate),
    /// The decision about a split in this entry has been carried out. No later start bears that child.
    Decided(Index),
    /// Only as a first record. Takes the place of `Begin` and `Keys`: the keys are those that this parent's records give
    /// to the shard.
    BornOf(u32),
    /// Only in an increment. Takes the place of `Begin`: the snapshot also has the base's keys, except for these.
    Changed(#[serde(with = "serde_bytes", borrow)] Cow<'a, [u8]>),
}

impl Record<'_> {
    /// What precedes a chunk of `length` bytes in [`Record::Keys`].
    pub(super) fn start_of_keys(length: usize) -> Vec<u8> {
        let mut bytes = Vec::new();
        Record::Keys(Cow::Borrowed(&[])).encode(&mut bytes);
        // The last byte was the empty chunk's length.
        bytes.pop();
        postcard::to_io(&length, bytes).expect("a number can always be written to memory")
    }

    /// Whether no put rests on the record. A replica that lacks it is no worse than one that has rebooted.
    fn is_minor(&self) -> bool {
        matches!(self, Self::Write(write) if write.entries.is_empty() && write.snapshot.is_none())
    }

    pub(super) fn encode(&self, bytes: &mut Vec<u8>) {
        crate::framing::append(self, bytes);
    }

    /// Adds the record to `batch`, without copying keys or long runs.
    pub(super) fn add_to(self, batch: &mut Batch, shard: u32) {
        match self {
            _ if self.is_minor() => batch.minor_record(shard, |bytes| self.encode(bytes)),
            Self::Write(ref write) => {
                batch.sharing_record(shard, |pieces| append_sharing(&self, write.entries.runs(), pieces))
            }
            Self::Keys(Cow::Owned(chunk)) => batch.sharing_record(shard, |pieces| {
                pieces.copied().extend(Self::start_of_keys(chunk.len()));
                pieces.share(chunk.into());
            }),
            _ => batch.record(shard, |bytes| self.encode(bytes)),
        }
    }
}

/// The batch size for writing the first replicas.
const CREATE_BATCH_BYTES: usize = 1 << 20;

/// The initial state of a shard's replica. Every voter must be given the same state.
pub struct FirstReplica<Chunks = Vec<Vec<u8>>> {
    /// The shard's number.
    pub shard: u32,
    /// The initial members.
    pub voters: Vec<NodeId>,
    /// The initial keys, as snapshot chunks.
    pub chunks: Chunks,
    /// Whether the shard is made from a backup, even one that has no keys for it.
    pub is_restored: bool,
}

impl<Chunks> FirstReplica<Chunks> {
    /// The records that follow the keys.
    pub(super) fn installing_records(&self, history: HistoryId) -> Vec<Record<'static>> {
        let voters = self.voters.clone();
        let Stored { hard, committed_meta, entries, commit } =
            if self.is_restored { Stored::restored(history, voters) } else { Stored::initial(history, voters) };
        let write = Record::Write(Write { hard, snapshot: Some(committed_meta), after: commit, entries, commit });
        let watched = self.is_restored.then(|| Record::Keys(edkv_store::every_slot_watched().into()));
        watched.into_iter().chain([write]).collect()
    }
}

/// Writes replicas for [`Shard::recover`](super::Shard::recover) to start from, each as a committed snapshot of `history`. Never create a
/// replica again once its shard may have served.
pub fn create_replicas(
    log: &mut Log,
    history: HistoryId,
    replicas: impl IntoIterator<Item = FirstReplica<impl IntoIterator<Item = Vec<u8>>>>,
) -> edkv_log::Result<()> {
    let mut batch = Batch::new();
    for replica in replicas {
        let (shard, install) = (replica.shard, replica.installing_records(history));
        let keys = replica.chunks.into_iter().map(|chunk| Record::Keys(chunk.into()));
        for record in [Record::Begin].into_iter().chain(keys).chain(install) {
            if batch.len() >= CREATE_BATCH_BYTES {
                log.write([&batch])?;
                batch.clear();
                // Without this the segments grow oversized, and a tight disk could never free the first.
                log.maintenance().map_or(Ok(()), |maintenance| maintenance.run())?;
            }
            batch.record(shard, |bytes| record.encode(bytes));
        }
    }
    log.write([&batch])
}

/// The parameters for starting a replica.
#[derive(Clone, Debug)]
pub struct Start {
    /// The shard's number.
    pub shard: u32,
    /// This node.
    pub node: NodeId,
    /// The protocol's settings.
    pub config: Config,
    /// The log's finding about the disk, and a fresh seed.
    pub boot: Boot,
    /// The placement's secret for hashing keys. Without it, the replica has an order of its own until it starts again.
    pub hash_seed: Option<u64>,
}

/// Why a replica cannot be rebuilt from its records.
#[derive(Debug, thiserror::Error)]
pub enum RecoveryError {
    /// The checkpoint or the log could not be read.
    #[error(transparent)]
    Disk(#[from] edkv_log::Error),
    /// A record cannot be decoded.
    #[error("a record {0}")]
    Record(#[from] Undecodable),
    /// An entry, or a snapshot's keys, cannot be decoded.
    #[error(transparent)]
    Keys(#[from] DecodeError),
    /// A write does not continue the previous one.
    #[error(transparent)]
    Gap(#[from] Gap),
    /// A snapshot has no `Begin` record.
    #[error("a snapshot has no beginning")]
    MissingBegin,
    /// The records rest on those of a parent, which are gone.
    #[error("the records of its parent are missing")]
    MissingParent,
}

impl RecoveryError {
    /// Whether a newer build wrote the data, which is then not damaged.
    pub fn is_from_newer_build(&self) -> bool {
        matches!(self, Self::Record(_) | Self::Keys(_))
    }
}

/// A snapshot whose installing write has not been read yet, and may not exist.
enum Unfinished {
    Loading(Box<Store>),
    /// The replica already has keys, and memory may not fit both sets. So the snapshot's records, which follow the
    /// record with this number, are read again once the installing write is found.
    Deferred(usize),
}

struct Replay {
    stored: Stored,
    store: Store,
    unfinished: Option<Unfinished>,
    mandate: Option<Mandate>,
    fenced_for: Option<HistoryId>,
    seed: u64,
    /// The committed bytes to keep in the in-memory log. Older entries are applied during the replay.
    kept_bytes: u64,
    /// The size of the entries read since entries were last applied.
    recent_bytes: u64,
    /// Whether `stored` may hold a decision about a split. Only its [`Record::Decided`] lets the replay apply that.
    may_hold_decision: bool,
    /// The child of the last record, and its keys.
    child: Option<(u32, Store)>,
    /// See [`Record::BornOf`].
    lender: Option<u32>,
    /// The file that the first snapshot is from, until that has been installed.
    base: Option<Base>,
    /// The keys that are left out of that snapshot, since an increment follows.
    replaced: Option<Replaced>,
}

impl Replay {
    fn new(seed: u64, kept_bytes: u64) -> Self {
        Self {
            stored: Stored::default(),
            store: Store::new(seed),
            unfinished: None,
            mandate: None,
            fenced_for: None,
            seed,
            kept_bytes,
            recent_bytes: 0,
            may_hold_decision: false,
            child: None,
            lender: None,
            base: None,
            replaced: None,
        }
    }

    /// Replays the records of `shard`, or only those up to the birth of `child`.
    fn take_all(&mut self, log: &Recovered, shard: u32, child: Option<u32>) -> Result<(), RecoveryError> {
        self.base = log.base(shard);
        let preloaded = child.is_none().then(|| log.take_preloaded(shard)?.downcast().ok()).flatten();
        let needs_chunks = preloaded.map(|replay| *self = *replay).is_none();
        let chunks = || needs_chunks.then(|| log.chunks(shard)).into_iter().flatten();
        let records = || chunks().chain(log.records(shard)).enumerate();
        let mut again = None;
        for (number, record) in records() {
            let record = record?;
            let record = decode(&record)?;
            if let Record::Write(Write { snapshot: Some(_), .. }) = record
                && let Some(Unfinished::Deferred(begin)) = self.unfinished
            {
                self.reload(begin..number, again.get_or_insert_with(records))?;
            }
            if let Record::BornOf(parent) = record
                && self.unfinished.is_none()
            {
                let mut lender = Self::new(self.seed, 0);
                (parent < shard).then(|| lender.take_all(log, parent, Some(shard))).transpose()?;
                // Damage to the parent's files takes the child's keys too.
                let Some((_, store)) = lender.child else { return Err(RecoveryError::MissingParent) };
                self.unfinished = Some(Unfinished::Loading(store.into()));
            }
            self.take(number, record)?;
            if let Some((born, store)) = self.child.take_if(|(born, _)| Some(*born) != child)
                && child.is_none()
                && borrowed_from(log, born) == Some(shard)
            {
                let unfinished = Some(Unfinished::Loading(store.into()));
                log.add_preloaded(born, Box::new(Self { unfinished, ..Self::new(self.seed, self.kept_bytes) }));
            }
            if self.child.is_some() {
                break;
            }
        }
        // Finish the second pass: only its last record shows whether the earlier records were read correctly.
        Ok(again.into_iter().flatten().try_for_each(|(_, record)| record.map(drop))?)
    }

    /// Replaces the store with the keys in the records with these `numbers`.
    fn reload(
        &mut self,
        numbers: Range<usize>,
        records: impl Iterator<Item = (usize, edkv_log::Result<Vec<u8>>)>,
    ) -> Result<(), RecoveryError> {
        self.store = Store::new(self.seed);
        for (number, record) in records {
            let record = record?;
            if number == numbers.end {
                break;
            } else if numbers.contains(&number)
                && let Record::Keys(chunk) = decode(&record)?
            {
                self.store.load_chunk(&chunk)?;
            }
        }
        Ok(())
    }

    fn take(&mut self, number: usize, record: Record) -> Result<(), RecoveryError> {
        match record {
            Record::Begin if self.store.is_empty() => {
                self.unfinished = Some(Unfinished::Loading(Store::new(self.seed).into()))
            }
            Record::Begin => self.unfinished = Some(Unfinished::Deferred(number)),
            Record::Changed(changed) => {
                let base = std::mem::replace(&mut self.store, Store::new(self.seed));
                self.unfinished = Some(Unfinished::Loading(base.into_unchanged(&changed)?.into()));
            }
            Record::Keys(chunk) => match self.unfinished.as_mut().ok_or(RecoveryError::MissingBegin)? {
                Unfinished::Loading(store) => match &mut self.replaced {
                    Some(replaced) => store.load_chunk_of_base(&chunk, replaced)?,
                    None => store.load_chunk(&chunk)?,
                },
                Unfinished::Deferred(_) => {}
            },
            Record::Write(write) => {
                if write.snapshot.is_some()
                    && let Unfinished::Loading(store) = self.unfinished.take().ok_or(RecoveryError::MissingBegin)?
                {
                    self.store = *store;
                    match (self.base.take(), self.replaced.take()) {
                        (Some(base), Some(replaced)) => self.store.track_changes_beside(base.id(), replaced),
                        (Some(base), None) => self.store.track_changes(base.id()),
                        (None, _) => {}
                    }
                }
                let has_decision = validate_entries(&write.entries)?;
                self.recent_bytes += write.entries.size();
                self.stored.apply(write)?;
                self.may_hold_decision =
                    has_decision || (self.may_hold_decision && self.stored.entries.writes().any(Decision::is_in));
                if self.recent_bytes > self.kept_bytes / 4 && !self.may_hold_decision {
                    let (base, entries) = self.stored.take_committed(self.kept_bytes);
                    apply_all(&mut self.store, base, &entries);
                    self.recent_bytes = 0;
                }
            }
            Record::Mandate(mandate) => self.mandate = Some(mandate),
            Record::BornOf(parent) => self.lender = Some(parent),
            Record::Decided(index) => {
                let (base, entries) = self.stored.take_through(index);
                apply_all(&mut self.store, base, &entries);
                let decision = entries.writes().last().and_then(Decision::in_effect).ok_or(Gap(index))?;
                if let (Some(store), Decision::Split(split)) = (self.store.decide(decision), decision) {
                    self.child = Some((split.child, store));
                }
            }
            Record::Fence(_, history) => self.fenced_for = history,
            Record::NewHistory(write) => {
                apply_all(&mut self.store, self.stored.committed_meta.last().index, &self.stored.entries);
                self.stored.apply(write)?;
            }
        }
        Ok(())
    }
}

/// The parent whose files `shard` still borrows, if any. The parent's replay leaves the keys for such a shard. So recover
/// the parent first, or the shard loads another copy of the whole parent.
pub fn borrowed_from(log: &Recovered, shard: u32) -> Option<u32> {
    // The shard's own replay reports any error.
    let Record::BornOf(parent) = decode(&log.records(shard).next()?.ok()?).ok()? else { return None };
    log.chunks(shard).next().is_none().then_some(parent)
}

/// Replays a checkpoint for a [`Preload`](edkv_log::Preload), so that [`Shard::recover`](super::Shard::recover) reads only the later records.
/// `hash_seed` is the placement's, or else fresh. Any error is left for `Shard::recover` to meet and report, and so is the
/// whole checkpoint if memory runs out of room.
pub fn preload(hash_seed: u64, config: &Config, chunks: &mut Chunks, has_room: &dyn Fn() -> bool) -> Option<Preloaded> {
    let replaced = chunks.increment_start().iter().find_map(|chunk| match decode(chunk) {
        Ok(Record::Changed(changed)) => Replaced::new(&changed),
        _ => None,
    });
    let mut replay =
        Box::new(Replay { base: Some(chunks.base()), replaced, ..Replay::new(hash_seed, config.buffer_bytes) });
    while let Some(chunk) = chunks.next_chunk() {
        replay.take(0, decode(chunk).ok()?).ok()?;
        if matches!(replay.unfinished, Some(Unfinished::Deferred(_))) || !has_room() {
            return None;
        }
    }
    Some(replay)
}

/// Applies `entries`, which follow `base`, whether or not they have committed.
fn apply_all(store: &mut Store, base: Index, entries: &Entries) {
    let effects = entries.writes_after(base).map(|(index, effect)| (index.0, effect));
    store
        .commit_all(effects, &mut { Work::UNLIMITED })
        .unwrap_or_else(|error| panic!("cannot apply an entry after {base}: {error}"));
}

/// What a replica's records hold.
pub(super) struct Replayed {
    pub(super) stored: Stored,
    pub(super) store: Store,
    pub(super) mandate: Option<Mandate>,
    /// The history for which a recovery by an earlier build has stopped the replica.
    pub(super) fenced_for: Option<HistoryId>,
    /// The parent whose files the records rest on.
    pub(super) lender: Option<u32>,
    /// Whether those files are gone, so that the records must be forgotten.
    pub(super) is_orphan: bool,
}

impl Replayed {
    /// Replays the replica's records in `log`, if any, into a store with `hash_seed`.
    pub(super) fn read(start: &Start, hash_seed: u64, log: Option<&Recovered>) -> Result<Self, RecoveryError> {
        let (mut replay, mut is_orphan) = (Replay::new(hash_seed, start.config.buffer_bytes), false);
        if let Some(log) = log {
            match replay.take_all(log, start.shard, None) {
                Err(RecoveryError::MissingParent) => is_orphan = true,
                replayed => replayed?,
            }
            if let Some(hard) = replay.stored.hard.as_mut().filter(|hard| log.loss_spares(start.shard, hard.loss)) {
                hard.loss = start.boot.loss;
            }
        }
        let fenced_for = replay.fenced_for.filter(|&it| Some(it) != replay.stored.committed_meta.history());
        let Replay { stored, store, mandate, lender, .. } = replay;
        Ok(Self { stored, store, mandate, fenced_for, lender, is_orphan })
    }
}
