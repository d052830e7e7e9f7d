//! The records that wait for the log thread. Everything submitted during one flush goes into the next (group commit).

use edkv_core::replica::FlushToken;
use edkv_log::Batch;
use parking_lot::{Condvar, Mutex};
use std::time::{Duration, Instant};

#[derive(Default)]
pub(crate) struct LogQueue {
    pending: Mutex<Pending>,
    changed: Condvar,
}

/// Bounded by the [budget](edkv_core::replica::Budget): while the disk is behind, leaders hold writes and followers drop entries.
#[derive(Default)]
struct Pending {
    batch: Batch,
    tokens: Vec<(u32, FlushToken)>,
    /// When the first of `batch` was submitted.
    waiting_since: Option<Instant>,
    /// The same of the batch that the log thread has taken, until it is on disk.
    flushing_since: Option<Instant>,
    /// How long the last flush took, and its size.
    last_flush: (Duration, u64),
}

impl LogQueue {
    /// Takes the contents of `batch`. Each token goes back to its shard's worker once they are on disk.
    pub(crate) fn submit(&self, batch: &mut Batch, tokens: &mut Vec<(u32, FlushToken)>) {
        if !batch.is_empty() {
            let mut pending = self.pending.lock();
            pending.waiting_since.get_or_insert_with(Instant::now);
            pending.batch.append(batch);
            pending.tokens.append(tokens);
            drop(pending);
            self.changed.notify_one();
        }
    }

    /// How long the last flush took, and its size.
    pub(crate) fn last_flush(&self) -> (Duration, u64) {
        self.pending.lock().last_flush
    }

    pub(crate) fn note_flush(&self, took: Duration, bytes: u64) {
        self.pending.lock().last_flush = (took, bytes);
    }

    /// The age of the oldest submission that is not on disk.
    pub(crate) fn backlog(&self) -> Option<Duration> {
        let pending = self.pending.lock();
        pending.flushing_since.or(pending.waiting_since).map(|since| since.elapsed())
    }

    /// Waits up to `max_wait` for something to flush, and swaps it for the empty `batch` and `tokens`.
    pub(crate) fn take(&self, batch: &mut Batch, tokens: &mut Vec<(u32, FlushToken)>, max_wait: Duration) {
        let mut pending = self.pending.lock();
        pending.flushing_since = None;
        self.changed.wait_while_for(&mut pending, |pending| pending.batch.is_empty(), max_wait);
        pending.flushing_since = pending.waiting_since.take();
        std::mem::swap(&mut pending.batch, batch);
        std::mem::swap(&mut pending.tokens, tokens);
    }
}
