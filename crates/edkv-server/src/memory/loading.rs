//! What a start may spend on being quick. The clients' share is free until the node serves, so the loading threads take
//! their buffers from it, and the log is kept in the rest.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use super::Memory;

/// The memory that loading one replica needs beyond its keys: one record, and either the buffers of its checkpoint or the
/// entries that are not yet applied.
const BYTES_PER_REPLAY: u64 = 12 << 20;

/// The keys' share, and the two for a copy and for the windows. So a full node still reads its checkpoints only once.
const PRELOADED_SIXTEENTHS: u64 = 11;

/// Exists while the node loads its data, and so while no put waits for any thread.
pub(crate) struct Loading<'a> {
    memory: &'a Memory,
    /// How many replicas are loaded side by side.
    pub(crate) threads: usize,
    /// The bytes of the log that are kept. They are not the allocator's, but count as heap, and not as fragmentation.
    kept: AtomicU64,
}

impl<'a> Loading<'a> {
    /// There are at least two threads, so that one can compute while the other waits for the device.
    pub(super) fn new(memory: &'a Memory, cores: usize) -> Self {
        (memory.allocator.set_loading)(true);
        let threads = cores.max(2).min((memory.shares().clients / BYTES_PER_REPLAY) as usize);
        Self { memory, threads, kept: AtomicU64::new(0) }
    }

    /// Takes `bytes` for a part of the log, if they are free.
    pub(crate) fn keep_log(&self, bytes: u64) -> bool {
        let most = self.memory.shares().clients.saturating_sub(self.threads as u64 * BYTES_PER_REPLAY);
        let is_kept =
            self.kept.try_update(Relaxed, Relaxed, |kept| Some(kept + bytes).filter(|&it| it <= most)).is_ok();
        if is_kept {
            self.memory.allocator.gauges.heap.fetch_add(bytes as i64, Relaxed);
        }
        is_kept
    }

    /// Whether there is room for checkpoints that are loaded ahead of their records. Those are dropped again if the records
    /// of other shards need the room.
    pub(crate) fn has_room_to_preload(&self) -> bool {
        let keys = self.memory.heap_bytes().saturating_sub(self.kept.load(Relaxed));
        keys < self.memory.limit() / 16 * PRELOADED_SIXTEENTHS
    }
}

impl Drop for Loading<'_> {
    fn drop(&mut self) {
        self.memory.allocator.gauges.heap.fetch_sub(*self.kept.get_mut() as i64, Relaxed);
        (self.memory.allocator.set_loading)(false);
    }
}
