//! Checkpoints, which let the log reclaim a shard's earlier [records](super::records).
//!
//! A checkpoint begins and finishes under the shard's lock, and writes a marker to the log each time. In between, the
//! host writes the file without the lock, while the shard keeps serving.

use std::borrow::Cow;

use ed_raft::{Stored, Time, Write};
use edkv_log::{CheckpointWriter, Checkpoints};
use edkv_store::Snapshot;

use super::output::LogEntry;
use super::records::Record;
use super::{Life, Mandate, Shard, Urgency};

/// The most leases for which a replica refuses offers of snapshots, so that a checkpoint can begin.
const LEASES_TO_AWAIT_A_CHECKPOINT: u32 = 10;

impl Shard {
    /// Has the replica accept no further snapshot until a checkpoint has begun. A slow follower may need one snapshot
    /// after another, and its log would otherwise never be reclaimed.
    pub fn await_checkpoint(&mut self) {
        self.awaits_checkpoint_since = Some(self.clock.latest().time);
    }

    /// Whether a snapshot that was offered at `offered_at` must wait for a checkpoint. The end of the wait frees only later
    /// offers, since the leader may be about to give up this one.
    pub(super) fn awaits_checkpoint(&self, offered_at: Time) -> bool {
        let longest = self.replica.config().lease * LEASES_TO_AWAIT_A_CHECKPOINT;
        self.awaits_checkpoint_since.is_some_and(|since| offered_at - since < longest)
    }

    /// Logs the start of a checkpoint, and takes a cheap snapshot of the shard. Returns `None` while committed entries
    /// are unapplied, or while a snapshot is arriving, because the checkpoint would replace that snapshot's first
    /// records.
    pub fn begin_checkpoint(&mut self) -> Option<Checkpoint> {
        let is_lending = self.is_lending() && !mutant::on("checkpoint-a-lending-parent");
        if is_lending || self.incoming.is_some() || self.life.is_over() || !self.is_store_current() {
            return None;
        }
        (self.awaits_checkpoint_since, self.checkpoint_bytes) = (None, self.store.memory() as u64);
        self.gather_writes();
        let id = self.rng.u64(..);
        self.output.log.push(LogEntry::BeginCheckpoint { id });
        self.schedule(Urgency::Immediate);
        let (image, keys) = (self.replica.image(), self.store.snapshot());
        Some(Checkpoint {
            shard: self.number,
            instance: self.instance,
            id,
            image,
            mandate: self.life.logged(),
            keys,
            size: None,
        })
    }

    /// Logs that a [written](Checkpoint::write) checkpoint replaces the records before its start. If the write failed,
    /// logs that the checkpoint is abandoned. Returns false if the checkpoint's replica has been deleted. The host must
    /// then [discard](Checkpoint::discard) the checkpoint.
    pub fn finish_checkpoint(&mut self, checkpoint: &Checkpoint) -> bool {
        let Checkpoint { id, size, instance, .. } = *checkpoint;
        self.checkpoint_bytes = 0;
        let is_wanted = instance == self.instance && self.life() != Life::Deleted;
        if is_wanted {
            size.inspect(|_| self.splitting.note_own_files());
            self.output
                .log
                .push(size.map_or(LogEntry::AbandonCheckpoint { id }, |size| LogEntry::FinishCheckpoint { id, size }));
            self.schedule(Urgency::Immediate);
        }
        is_wanted
    }
}

/// A snapshot of a shard's whole state, to be written without the shard's lock.
pub struct Checkpoint {
    shard: u32,
    instance: u64,
    id: u64,
    image: Stored,
    mandate: Option<Mandate>,
    keys: Snapshot,
    size: Option<u64>,
}

impl Checkpoint {
    /// Writes the first state of a seeded replica. Returns the entries that make it the replica's only record.
    pub(super) fn write_first(
        (shard, id): (u32, u64),
        mandate: Mandate,
        (image, keys): (Stored, Snapshot),
        checkpoints: &Checkpoints,
    ) -> edkv_log::Result<Vec<LogEntry>> {
        let mut checkpoint = Self { shard, instance: 0, id, image, mandate: Some(mandate), keys, size: None };
        checkpoint.write(checkpoints).inspect_err(|_| checkpoints.discard(shard, id))?;
        let size = checkpoint.size.expect("it is written");
        Ok(vec![LogEntry::Forget, LogEntry::BeginCheckpoint { id }, LogEntry::FinishCheckpoint { id, size }])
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
        let mut file = checkpoints.create(self.shard, self.id)?;
        let mut chunk = Vec::new();
        self.mandate.map_or(Ok(()), |mandate| put(&mut file, Record::Mandate(mandate)))?;
        put(&mut file, Record::Begin)?;
        while self.keys.next_chunk(&mut chunk) {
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
