//! Checkpoints, which let the log reclaim a shard's earlier [records](super::records).
//!
//! A checkpoint begins and finishes under the shard's lock, and writes a marker to the log each time. In between, the
//! host writes the file without the lock, while the shard keeps serving. The file is a *base*, which has all keys, or an
//! *increment*, which has those that have changed since the base.

use std::borrow::Cow;

use ed_raft::{Replica, Stored, Time, Write};
use edkv_log::{Base, CheckpointWriter, Checkpoints};
use edkv_store::{Increment, Snapshot, Store};
use edkv_wire::Version;

use super::Mandate;
use super::output::LogEntry;
use super::records::Record;

/// The most leases for which a replica refuses offers of snapshots, so that a checkpoint can begin.
const LEASES_TO_AWAIT_A_CHECKPOINT: u32 = 10;

/// What a replica knows of its next checkpoint, and of the one being written.
#[derive(Default)]
pub(super) struct Checkpointing {
    awaited_since: Option<Time>,
    bytes: u64,
}

impl Checkpointing {
    /// See [`Shard::await_checkpoint`](super::Shard::await_checkpoint).
    pub(super) fn await_next(&mut self, now: Time) {
        self.awaited_since = Some(now);
    }

    /// Whether a snapshot that was offered at `offered_at` must wait for a checkpoint. The end of the wait frees only later
    /// offers, since the leader may be about to give up this one.
    pub(super) fn delays_offer(&self, offered_at: Time, replica: &Replica) -> bool {
        let longest = replica.config().lease * LEASES_TO_AWAIT_A_CHECKPOINT;
        self.awaited_since.is_some_and(|since| offered_at - since < longest)
    }

    /// The size of the keys that a checkpoint keeps alive while it is written, whatever becomes of the store.
    pub(super) fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Returns the entry that begins `checkpoint`, whose keys take `bytes`.
    pub(super) fn begin(&mut self, checkpoint: &Checkpoint, bytes: u64) -> LogEntry {
        *self = Self { awaited_since: None, bytes };
        LogEntry::BeginCheckpoint { id: checkpoint.id }
    }

    /// Returns the entry that ends `checkpoint`, if that is of the replica `instance`.
    pub(super) fn finish(&mut self, checkpoint: &Checkpoint, instance: u64) -> Option<LogEntry> {
        let Checkpoint { id, size, base, .. } = *checkpoint;
        self.bytes = 0;
        let entry =
            size.map_or(LogEntry::AbandonCheckpoint { id }, |size| LogEntry::FinishCheckpoint { id, size, base });
        (checkpoint.instance == instance).then_some(entry)
    }
}

/// The keys of a checkpoint.
pub(super) enum Keys {
    All(Snapshot),
    ChangedSince(Base, Increment),
}

impl Keys {
    /// Takes an increment of `base` if the store can give one. Otherwise checkpoint `id` is a base, and the store tracks the
    /// changes that follow.
    pub(super) fn of(store: &mut Store, id: u64, base: Option<Base>, version: Version) -> Self {
        if version < Version::FOURTH {
            store.stop_tracking();
        } else if let Some((base, increment)) = base.and_then(|base| Some((base, store.increment(base.id())?))) {
            return Self::ChangedSince(base, increment);
        } else {
            store.track_changes(id);
        }
        Self::All(store.snapshot())
    }
}

/// A snapshot of a shard's state, to be written without the shard's lock.
pub struct Checkpoint {
    shard: u32,
    instance: u64,
    id: u64,
    image: Stored,
    mandate: Option<Mandate>,
    /// `None` once writing has begun.
    keys: Option<Keys>,
    base: Option<Base>,
    size: Option<u64>,
}

impl Checkpoint {
    pub(super) fn new(
        (shard, id): (u32, u64),
        instance: u64,
        mandate: Option<Mandate>,
        (image, keys): (Stored, Keys),
    ) -> Self {
        let base = if let Keys::ChangedSince(base, _) = keys { Some(base) } else { None };
        Self { shard, instance, id, image, mandate, keys: Some(keys), base, size: None }
    }

    /// Whether the checkpoint has only the keys that have changed since its base.
    pub fn is_increment(&self) -> bool {
        self.base.is_some()
    }

    /// Writes the first state of a seeded replica. Returns the entries that make it the replica's only record.
    pub(super) fn write_first(
        (shard, id): (u32, u64),
        mandate: Mandate,
        (image, keys): (Stored, Snapshot),
        checkpoints: &Checkpoints,
    ) -> edkv_log::Result<Vec<LogEntry>> {
        let mut checkpoint = Self::new((shard, id), 0, Some(mandate), (image, Keys::All(keys)));
        checkpoint.write(checkpoints).inspect_err(|_| checkpoints.discard(shard, id))?;
        let size = checkpoint.size.expect("it is written");
        Ok(vec![
            LogEntry::Forget,
            LogEntry::BeginCheckpoint { id },
            LogEntry::FinishCheckpoint { id, size, base: None },
        ])
    }

    /// Deletes the file, which the log will never hear of. This blocks.
    pub fn discard(self, checkpoints: &Checkpoints) {
        checkpoints.discard(self.shard, self.id);
    }

    /// Writes the file and flushes it. This blocks.
    pub fn write(&mut self, checkpoints: &Checkpoints) -> edkv_log::Result<()> {
        self.write_in_steps(checkpoints, |_| Ok(()))
    }

    /// Like [`write`](Self::write), and calls `after_step` with the size of each chunk of keys.
    pub fn write_in_steps(
        &mut self,
        checkpoints: &Checkpoints,
        mut after_step: impl FnMut(usize) -> edkv_log::Result<()>,
    ) -> edkv_log::Result<()> {
        let (mut file, begin, mut keys) = match self.keys.take().expect("a checkpoint is written once") {
            Keys::All(keys) => (checkpoints.create(self.shard, self.id)?, Record::Begin, keys),
            Keys::ChangedSince(base, increment) => {
                let (changed, keys) = increment.open();
                (checkpoints.create_increment(self.shard, self.id, base)?, Record::Changed(changed.into()), keys)
            }
        };
        let mut chunk = Vec::new();
        self.mandate.map_or(Ok(()), |mandate| put(&mut file, Record::Mandate(mandate)))?;
        put(&mut file, begin)?;
        while keys.next_chunk(&mut chunk) {
            put(&mut file, Record::Keys(Cow::Borrowed(&chunk)))?;
            after_step(chunk.len())?;
        }
        let mut put = |record| put(&mut file, record);
        let Stored { hard, committed_meta, entries, commit } = std::mem::take(&mut self.image);
        put(Record::Write(Write {
            hard,
            snapshot: Some(committed_meta),
            after: commit,
            entries: Default::default(),
            commit,
        }))?;
        // One record for each uncommitted run, because a full window may not fit in one record.
        let mut last = commit;
        for run in entries {
            let after = last;
            last = after + run.count();
            put(Record::Write(Write { hard: None, snapshot: None, after, entries: run.into(), commit }))?;
        }
        self.size = Some(file.finish()?);
        Ok(())
    }
}

/// Adds `record` to a checkpoint's file. Keys are copied only once.
pub(super) fn put(file: &mut CheckpointWriter, record: Record) -> edkv_log::Result<()> {
    if let Record::Keys(chunk) = &record {
        return file.write_parts(&[&Record::start_of_keys(chunk.len()), chunk]);
    }
    let mut bytes = Vec::new();
    record.encode(&mut bytes);
    file.write(&bytes)
}
