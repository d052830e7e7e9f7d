//! The disk's space, as the threads share it.
//!
//! Workers report the size of each replica. The log thread turns those sizes into limits (`storage/space.rs`), and a
//! replica is given the limits each time its lock is taken.

use edkv_core::GroupTable;
use edkv_core::replica::{DiskLimits, DiskRoom};
use edkv_log::StateSize;
use edkv_wire::status::DiskStatus;
use parking_lot::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

pub(crate) struct DiskSpace {
    /// `None` if the node has no replica of the group.
    pub(crate) sizes: GroupTable<Mutex<Option<StateSize>>>,
    /// See [`edkv_log::Space::credit_bytes`].
    pub(crate) credit: AtomicU64,
    /// Since when the credit has been zero.
    paused_since: Mutex<Option<Instant>>,
    /// Each replica's equal part of [`edkv_log::Space::in_flight_bytes`].
    pub(crate) window: AtomicU64,
    pub(crate) is_short: AtomicBool,
    /// Read only while `is_short` is set, and written before that.
    pub(crate) room: Mutex<DiskRoom>,
    pub(crate) status: Mutex<DiskStatus>,
}

impl DiskSpace {
    pub(crate) fn new() -> Self {
        let (paused_since, is_short, room, status) = Default::default();
        Self {
            sizes: GroupTable::default(),
            credit: AtomicU64::new(u64::MAX),
            window: AtomicU64::new(u64::MAX),
            paused_since,
            is_short,
            room,
            status,
        }
    }

    pub(crate) fn note_size(&self, group: u32, size: Option<StateSize>) {
        *self.sizes[group].lock() = size;
    }

    /// The limits for a replica, when all replicas together have `unflushed` bytes of entries that are not on disk.
    #[inline]
    pub(crate) fn limits(&self, unflushed: u64, backlog: impl FnOnce() -> Option<Duration>) -> DiskLimits {
        let (is_short, window) = (self.is_short.load(Relaxed), self.window.load(Relaxed));
        let pause = (unflushed >= self.credit.load(Relaxed)).then(|| self.wait(backlog()));
        let room = if is_short { *self.room.lock() } else { DiskRoom::default() };
        DiskLimits { is_short, room, pause, window }
    }

    /// Sets the log's credit. Returns whether that has paused the log, or ended a pause.
    pub(crate) fn set_credit(&self, bytes: u64) -> bool {
        let mut since = self.paused_since.lock();
        *since = (bytes == 0).then(|| since.unwrap_or_else(Instant::now));
        (self.credit.swap(bytes, Relaxed) == 0) != (bytes == 0)
    }

    /// How long writes have waited for this disk: for a flush, whose `backlog` is so old, or for checkpoints to free the
    /// log. A paused log has no backlog, since it takes no writes.
    pub(crate) fn wait(&self, backlog: Option<Duration>) -> Duration {
        self.paused_since.lock().map(|since| since.elapsed()).max(backlog).unwrap_or_default()
    }

    pub(crate) fn status(&self) -> DiskStatus {
        *self.status.lock()
    }
}
