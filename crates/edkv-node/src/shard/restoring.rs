//! Restoring a backup: a [transfer](super::transfer) from the replica's own node, which ends by
//! [refounding](super::refounding) the shard. The replica goes on as it was until that last step.

use ed_raft::{History, Term};
use edkv_store::Store;

use super::records::Record;
use super::transfer::{Incoming, PARTS_IN_FLIGHT};
use super::{Now, Part, Shard, TransferId, Urgency};

/// Why a step of a restore was not taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RestoreError {
    /// Take the same step again in a moment.
    #[error("the replica is not ready for more")]
    Busy,
    /// Begin again.
    #[error("the restore stalled, or a snapshot took its place")]
    Interrupted,
    /// No store can have written that chunk.
    #[error("that is not a chunk of keys")]
    Malformed,
}

impl Shard {
    /// The first step.
    pub fn begin_restore(&mut self, now: Now) -> Result<TransferId, RestoreError> {
        if self.is_halted() {
            return Err(RestoreError::Busy);
        }
        let (me, transfer) = (self.replica.id(), TransferId(self.rng.u64(..)));
        self.expect_parts(now, me, transfer);
        self.receive_part(now, me, transfer, 0, Part::Begin);
        self.stir(Urgency::News);
        Ok(transfer)
    }

    /// Takes the next chunk of keys, if the disk has kept up.
    pub fn restore_keys(&mut self, now: Now, transfer: TransferId, chunk: &[u8]) -> Result<(), RestoreError> {
        let incoming = self.restoring(transfer)?;
        let (me, number) = (incoming.from, incoming.received);
        if number >= incoming.reported + PARTS_IN_FLIGHT {
            incoming.progressed_at = now.time;
            return Err(RestoreError::Busy);
        }
        self.receive_part(now, me, transfer, number, Part::Keys(chunk.to_vec()));
        self.stir(Urgency::News);
        if self.restoring(transfer)?.received > number { Ok(()) } else { Err(RestoreError::Malformed) }
    }

    /// Puts those keys in the place of its own, and refounds the shard in a term later than `after`.
    pub fn finish_restore(&mut self, now: Now, transfer: TransferId, after: Term) -> Result<History, RestoreError> {
        let restored = std::mem::replace(&mut self.restoring(transfer)?.store, Store::new(0));
        self.incoming = None;
        self.output.garbage.push(Box::new(std::mem::replace(&mut self.store, restored)));
        Ok(self.begin_history(now, after, Record::Write))
    }

    fn restoring(&mut self, transfer: TransferId) -> Result<&mut Incoming, RestoreError> {
        let is_halted = self.is_halted();
        self.incoming.as_mut().filter(|it| it.transfer == transfer && !is_halted).ok_or(RestoreError::Interrupted)
    }
}
