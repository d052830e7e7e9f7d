//! Recovery from a backup, or to an empty shard. The keys arrive as a [snapshot transfer](super::snapshot_transfer)
//! from the replica's own node, and the last step [begins a history](super::new_history).
//!
//! Every step is idempotent, and requires the replica to be [fenced](super::fence) for `generation`.

use ed_raft::Term;

use super::records::Record;
use super::snapshot_transfer::CHUNKS_IN_FLIGHT;
use super::{Now, Shard, SnapshotChunk, StepError, TransferId, Urgency};

impl Shard {
    /// The first step. A replica that has data is superseded, and returns `Busy` until the host has saved that data.
    pub fn begin_restore(&mut self, now: Now, generation: Term) -> Result<(), StepError> {
        self.fenced_for(generation)?;
        if self.replica.committed_meta().history().is_some() || self.is_halted() {
            self.supersede(now);
            return Err(StepError::Busy);
        }
        if self.chunks_restored(generation).is_err() {
            let (me, transfer) = (self.replica.id(), TransferId(generation.0));
            self.expect_chunks(now, me, transfer, 0);
            self.receive_chunk(now, me, transfer, 0, SnapshotChunk::Begin);
            self.schedule(Urgency::Immediate);
        }
        Ok(())
    }

    /// Adds the chunk of keys that follows `before` earlier chunks. Returns `Busy` if the disk is behind.
    pub fn restore_keys(&mut self, now: Now, generation: Term, before: u64, keys: &[u8]) -> Result<(), StepError> {
        if !edkv_store::version_of(keys).is_ok_and(|version| version <= self.cluster_version) {
            return Err(StepError::Interrupted);
        }
        let number = before.saturating_add(1);
        if self.chunks_restored(generation)? == number {
            let incoming = self.incoming.as_mut().expect("it has parts");
            if number >= incoming.reported + CHUNKS_IN_FLIGHT {
                incoming.progressed_at = now.time;
                return Err(StepError::Busy);
            }
            let counted = self.usage().incoming;
            self.receive_chunk(
                now,
                self.replica.id(),
                TransferId(generation.0),
                number,
                SnapshotChunk::Keys(keys.to_vec()),
            );
            self.schedule(Urgency::Immediate);
            // A leader says how large its snapshot is. A backup's size in memory shows only as it arrives.
            if self.budget.incoming.saturating_sub(counted) + self.usage().incoming > self.budget.free_for_snapshots {
                self.abandon_incoming_snapshot();
                return Err(StepError::NoMemory);
            }
        }
        if self.chunks_restored(generation)? > number { Ok(()) } else { Err(StepError::Interrupted) }
    }

    /// Begins the history with the restored keys, if all the `chunks` have arrived.
    pub fn finish_restore(&mut self, now: Now, generation: Term, chunks: u64) -> Result<(), StepError> {
        if !self.has_begun(generation) {
            if self.chunks_restored(generation)? - 1 != chunks {
                return Err(StepError::Interrupted);
            }
            let history = self.fenced_for(generation)?;
            self.store = self.incoming.take().expect("it has parts").store;
            self.begin_history(now, history, Record::Write);
        }
        Ok(())
    }

    fn chunks_restored(&self, generation: Term) -> Result<u64, StepError> {
        self.fenced_for(generation)?;
        let incoming = self.incoming.as_ref().filter(|it| it.transfer == TransferId(generation.0) && !self.is_halted());
        incoming.map(|incoming| incoming.received).ok_or(StepError::Interrupted)
    }
}
