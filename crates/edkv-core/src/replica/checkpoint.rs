//! Taking a checkpoint, so that the log can let go of a shard's earlier [records](super::records).
//!
//! It begins and finishes under the shard's lock, each time with a note in the log. In between, its file is written away
//! from the lock, while the shard goes on.

use std::borrow::Cow;

use ed_raft::{Stored, Write};
use edkv_log::Checkpoints;
use edkv_store::Snapshot;

use super::output::LogEntry;
use super::records::Record;
use super::{Fence, Shard, Urgency};

impl Shard {
    /// Notes in the log that a checkpoint begins, and takes the shard's state, at almost no cost. It cannot while a
    /// snapshot is arriving, since the checkpoint would replace the records of its first parts. Nor can it while
    /// committed entries wait to be applied.
    pub fn begin_checkpoint(&mut self) -> Option<Checkpoint> {
        if self.incoming.is_some() || self.is_halted() || !self.is_store_current() {
            return None;
        }
        self.gather_writes();
        let id = self.rng.u64(..);
        self.output.log.push(LogEntry::BeginCheckpoint { id });
        self.schedule(Urgency::Immediate);
        let (image, keys) = (self.replica.image(), self.store.snapshot());
        Some(Checkpoint { shard: self.number, instance: self.instance, id, image, fence: self.fence, keys, size: None })
    }

    /// Lets a checkpoint that has been [written](Checkpoint::write) take the place of the records before its beginning.
    /// One that could not be written is given up.
    pub fn finish_checkpoint(&mut self, checkpoint: &Checkpoint) {
        let Checkpoint { id, size, instance, .. } = *checkpoint;
        if instance == self.instance {
            self.output
                .log
                .push(size.map_or(LogEntry::AbandonCheckpoint { id }, |size| LogEntry::FinishCheckpoint { id, size }));
            self.schedule(Urgency::Immediate);
        }
    }
}

/// A shard's whole state at one moment, to be written out away from its lock.
pub struct Checkpoint {
    shard: u32,
    instance: u64,
    id: u64,
    image: Stored,
    fence: Fence,
    keys: Snapshot,
    size: Option<u64>,
}

impl Checkpoint {
    /// Writes the file and flushes it. This blocks.
    pub fn write(&mut self, checkpoints: &Checkpoints) -> edkv_log::Result<()> {
        let mut file = checkpoints.create(self.shard, self.id)?;
        let mut chunk = Vec::new();
        let mut put = |record: Record| file.write_with(|bytes| record.encode(bytes));

        put(Record::Fence(self.fence))?;
        put(Record::Begin)?;
        while self.keys.next_chunk(&mut chunk) {
            put(Record::Keys(Cow::Borrowed(&chunk)))?;
            // A thread with a put to answer may have been woken on this core.
            std::thread::yield_now();
        }
        let Stored { hard, committed_meta, entries, commit } = std::mem::take(&mut self.image);
        put(Record::Write(Write { hard, snapshot: Some(committed_meta), after: commit, entries: Vec::new(), commit }))?;
        // The uncommitted tail goes an entry at a time, because a full window need not fit in one record.
        for (before, entry) in (0..).zip(entries) {
            put(Record::Write(Write {
                hard: None,
                snapshot: None,
                after: commit + before,
                entries: vec![entry],
                commit,
            }))?;
        }
        self.size = Some(file.finish()?);
        Ok(())
    }
}
