//! The records that wait for the log thread. Everything submitted during one flush goes into the next (group commit).
//!
//! A node that has a [beat](edkv_core::flow::Beat) flushes once in each, halfway between two rounds.

use ed_raft::Time;
use edkv_core::replica::FlushToken;
use edkv_log::Batch;
use parking_lot::{Condvar, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use crate::clock;

#[derive(Default)]
pub(crate) struct LogQueue {
    pending: Mutex<Pending>,
    changed: Condvar,
}

/// Bounded by the [budget](edkv_core::replica::Budget): while the disk lags, leaders block writes and followers drop
/// entries.
#[derive(Default)]
struct Pending {
    batch: Batch,
    tokens: Vec<(u32, FlushToken)>,
    /// When the oldest record in `batch` was submitted.
    waiting_since: Option<Instant>,
    /// When the oldest record of the flush in progress was submitted.
    flushing_since: Option<Instant>,
    /// The duration and the bytes of the last flush.
    last_flush: (Duration, u64),
    beat: Duration,
    /// The earliest time for the next flush.
    flush_at: Time,
}

impl LogQueue {
    /// Moves `batch` and `tokens` into the queue. After the flush, each token goes back to its shard's worker.
    pub(crate) fn submit(&self, batch: &mut Batch, tokens: &mut Vec<(u32, FlushToken)>, beat: Duration) {
        if !batch.is_empty() {
            let mut pending = self.pending.lock();
            pending.waiting_since.get_or_insert_with(Instant::now);
            pending.beat = beat;
            pending.batch.append(batch);
            pending.tokens.append(tokens);
            drop(pending);
            self.changed.notify_one();
        }
    }

    /// The duration and the bytes of the last flush.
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

    /// Waits up to `max_wait` for records, and swaps them into `batch` and `tokens`, which must be empty.
    pub(crate) fn take(&self, batch: &mut Batch, tokens: &mut Vec<(u32, FlushToken)>, max_wait: Duration) {
        let mut pending = self.pending.lock();
        pending.flushing_since = None;
        let pause = pending.flush_at - clock::boot_time();
        MutexGuard::unlocked(&mut pending, || std::thread::sleep(pause));
        self.changed.wait_while_for(&mut pending, |pending| pending.batch.is_empty(), max_wait);
        pending.flushing_since = pending.waiting_since.take();
        let (now, half) = (clock::boot_time(), pending.beat / 2);
        pending.flush_at = now + ((now + half).next_multiple_of(pending.beat) - (now + half));
        std::mem::swap(&mut pending.batch, batch);
        std::mem::swap(&mut pending.tokens, tokens);
    }
}
