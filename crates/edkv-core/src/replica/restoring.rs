//! A recovery from a backup, or from nothing: a [transfer](super::snapshot_transfer) from the replica's own node, which ends by
//! [beginning a history](super::new_history). Every step may be repeated, and needs the replica to be
//! [fenced](super::fence) for `generation`.

use ed_raft::Term;

use super::records::Record;
use super::snapshot_transfer::CHUNKS_IN_FLIGHT;
use super::{Now, Shard, SnapshotChunk, StepError, TransferId, Urgency};

impl Shard {
    /// The first step. A replica that holds anything is superseded, and is busy until its host has saved its keys.
    pub fn begin_restore(&mut self, now: Now, generation: Term) -> Result<(), StepError> {
        self.fenced_for(generation)?;
        if self.replica.committed_meta().history().is_some() || self.is_halted() {
            self.supersede(now);
            return Err(StepError::Busy);
        }
        if self.chunks_restored(generation).is_err() {
            let (me, transfer) = (self.replica.id(), TransferId(generation.0));
            self.expect_chunks(now, me, transfer);
            self.receive_chunk(now, me, transfer, 0, SnapshotChunk::Begin);
            self.schedule(Urgency::Immediate);
        }
        Ok(())
    }

    /// Takes the chunk of keys that follows `before` others, if the disk has kept up.
    pub fn restore_keys(&mut self, now: Now, generation: Term, before: u64, keys: &[u8]) -> Result<(), StepError> {
        let number = before.saturating_add(1);
        if self.chunks_restored(generation)? == number {
            let incoming = self.incoming.as_mut().expect("it has parts");
            if number >= incoming.reported + CHUNKS_IN_FLIGHT {
                incoming.progressed_at = now.time;
                return Err(StepError::Busy);
            }
            self.receive_chunk(
                now,
                self.replica.id(),
                TransferId(generation.0),
                number,
                SnapshotChunk::Keys(keys.to_vec()),
            );
            self.schedule(Urgency::Immediate);
        }
        if self.chunks_restored(generation)? > number { Ok(()) } else { Err(StepError::Interrupted) }
    }

    /// Begins the history with those keys, if it has all of the `chunks`.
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
