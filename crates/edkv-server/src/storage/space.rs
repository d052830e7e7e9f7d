//! What a node's threads tell each other about its disk's space.
//!
//! The replication workers say how large each shard is. The log thread has [`Log::review_space`] turn that into
//! limits, which a shard is given whenever its lock is taken.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use edkv_core::replica::{Shard, Urgency};
use edkv_log::{Log, Space};
use edkv_wire::status::DiskStatus;

use super::Storage;

/// How often the space is reviewed while the log is written to or reclaimed, and how often otherwise.
const BUSY_REVIEW_EVERY: Duration = Duration::from_millis(20);
const IDLE_REVIEW_EVERY: Duration = Duration::from_millis(250);
/// A node is idle when it has taken this long to log so much.
const IDLE_AFTER: Duration = Duration::from_secs(3);
const IDLE_BYTES: u64 = 1 << 20;
/// A disk at its limit can seem to change state with every write, and a file that is being deleted can count twice. So
/// a disk stays full until every review has found room for this long.
const FULL_FOR: Duration = Duration::from_secs(1);

/// The log thread's part.
pub(super) struct SpaceMonitor {
    storage: Storage,
    reviewed_at: Instant,
    /// The last review's findings.
    space: Space,
    /// When the log last completed [`IDLE_BYTES`], and how much it has written since.
    busy_at: Instant,
    bytes_since_busy: u64,
    /// How much it has written since the last review.
    bytes_since_review: u64,
    /// When a review last found the disk full.
    full_at: Option<Instant>,
}

impl SpaceMonitor {
    pub(super) fn new(storage: Storage) -> Self {
        storage
            .replicas
            .each_group(|shard| storage.disk.note_size(shard.number(), Some(shard.state_size())))
            .for_each(drop);
        let now = Instant::now();
        Self {
            storage,
            reviewed_at: now,
            space: Space::default(),
            busy_at: now,
            bytes_since_busy: 0,
            bytes_since_review: 0,
            full_at: None,
        }
    }

    /// How long the log thread may wait for something to write.
    pub(super) fn max_wait(&self) -> Duration {
        let is_reclaiming = !self.space.checkpoints_due.is_empty() || self.space.credit_bytes == 0;
        if is_reclaiming { BUSY_REVIEW_EVERY } else { IDLE_REVIEW_EVERY }
    }

    pub(super) fn note_written(&mut self, bytes: usize) {
        self.bytes_since_review += bytes as u64;
        self.bytes_since_busy += bytes as u64;
        if self.bytes_since_busy >= IDLE_BYTES {
            (self.busy_at, self.bytes_since_busy) = (Instant::now(), 0);
        }
    }

    /// Reviews the space if that is due, and returns the shards to checkpoint. `is_blocked` means that the last write
    /// found no room at all.
    pub(super) fn review(&mut self, log: &mut Log, is_blocked: bool) -> edkv_log::Result<Option<Vec<u32>>> {
        let disk = self.storage.disk;
        // Near the limit, and when another program takes the space, figures that are milliseconds old are too old.
        let is_pressed = self.bytes_since_review >= self.space.credit_bytes / 4 || log.has_used_reserve();
        if !is_pressed && !is_blocked && self.reviewed_at.elapsed() < BUSY_REVIEW_EVERY {
            return Ok(None);
        }
        let size_of = |group: u32| *disk.sizes.get(group as usize)?.lock();
        let Some(space) = log.review_space(size_of, self.busy_at.elapsed() > IDLE_AFTER)? else { return Ok(None) };
        // A checkpoint needs two entries in the log.
        let blocked =
            Space { growth_bytes: 0, is_full: true, credit_bytes: 0, checkpoints_due: Vec::new(), ..space.clone() };
        (self.space, self.reviewed_at) = (if is_blocked { blocked } else { space }, Instant::now());
        self.bytes_since_review = 0;
        self.storage.metrics.log_bytes.store(log.log_bytes(), Relaxed);
        self.storage.metrics.checkpoint_bytes.store(log.checkpoint_bytes(), Relaxed);
        self.publish();
        Ok(Some(self.space.checkpoints_due.clone()))
    }

    fn publish(&mut self) {
        let (disk, Space { total_bytes, free_bytes, used_bytes, reserved_bytes, growth_bytes, .. }) =
            (self.storage.disk, &self.space);
        if self.space.is_full {
            self.full_at = Some(self.reviewed_at);
        }
        let status = DiskStatus {
            total_bytes: *total_bytes,
            free_bytes: *free_bytes,
            used_bytes: *used_bytes,
            reserved_bytes: *reserved_bytes,
            growth_bytes: *growth_bytes,
            is_full: self.full_at.is_some_and(|at| self.reviewed_at - at < FULL_FOR),
        };
        *disk.status.lock() = status;
        let replicas = disk.sizes.iter().filter(|size| size.lock().is_some()).count() as u64;
        disk.window.store(self.space.in_flight_bytes / replicas.max(1), Relaxed);
        let was_short = disk.is_short.swap(status.is_full, Relaxed);
        let was_paused = disk.credit.swap(self.space.credit_bytes, Relaxed) == 0;
        if was_short != status.is_full || (was_paused && self.space.credit_bytes > 0) {
            (0..disk.sizes.len() as u32).for_each(|group| self.storage.workers.schedule(group, Urgency::Immediate));
        }
        for &group in &self.space.snapshots_to_abandon {
            self.storage.replicas.with_shard(group, Shard::abandon_incoming_snapshot);
        }
        if status.is_full != was_short {
            if status.is_full {
                tracing::warn!(free_bytes, used_bytes, "{}", DiskStatus::ADVICE);
            } else {
                tracing::info!(free_bytes, used_bytes, "the disk has room again");
            }
        }
    }
}
