//! The log thread's periodic review of disk space.
//!
//! [`Log::review_space`] turns the replicas' sizes into limits on writing, and a list of checkpoints that would free
//! space. The limits are published in [`DiskSpace`](crate::state::DiskSpace).

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use edkv_core::replica::{DiskRoom, Shard, Urgency};
use edkv_log::{Log, Space};
use edkv_wire::status::DiskStatus;

use super::Storage;
use super::feed_space::FeedSpace;
use crate::clock;

/// The interval between reviews while the log is being written or reclaimed, and the interval otherwise.
const BUSY_REVIEW_EVERY: Duration = Duration::from_millis(20);
const IDLE_REVIEW_EVERY: Duration = Duration::from_millis(250);
/// The first interval, while the data may grow by [`AMPLE_BYTES`] and no checkpoint is due. Heavy writes bring reviews forward.
const AMPLE_REVIEW_EVERY: Duration = Duration::from_millis(100);
const AMPLE_BYTES: u64 = 1 << 30;
/// A review looks at every replica, so with many of them, reviews that no writes call for are this far apart for each.
const REVIEW_EVERY_PER_REPLICA: Duration = Duration::from_micros(250);
/// The node counts as idle when it has logged less than `IDLE_BYTES` in this time.
const IDLE_AFTER: Duration = Duration::from_secs(3);
const IDLE_BYTES: u64 = 1 << 20;
/// The disk counts as full until every review has found space for this long. Otherwise a disk at its limit would flap
/// with every write, and with every file that is counted twice while being deleted.
const FULL_FOR: Duration = Duration::from_secs(1);

pub(super) struct SpaceMonitor {
    storage: Storage,
    reviewed_at: Instant,
    review_every: Duration,
    /// The result of the last review.
    space: Space,
    /// When the log last finished writing another [`IDLE_BYTES`].
    busy_at: Instant,
    bytes_since_busy: u64,
    bytes_since_review: u64,
    /// When a review last found the disk full.
    full_at: Option<Instant>,
    feed_space: FeedSpace,
}

impl SpaceMonitor {
    pub(super) fn new(storage: Storage, feed_space: FeedSpace) -> Self {
        storage
            .replicas
            .each_group(|shard| storage.disk.note_size(shard.number(), Some(shard.state_size())))
            .for_each(drop);
        let now = Instant::now();
        Self {
            storage,
            reviewed_at: now,
            review_every: BUSY_REVIEW_EVERY,
            space: Space::default(),
            busy_at: now,
            bytes_since_busy: 0,
            bytes_since_review: 0,
            full_at: None,
            feed_space,
        }
    }

    /// The result of the last review.
    pub(super) fn space(&self) -> &Space {
        &self.space
    }

    /// How long the log thread may wait for records before the next review.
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

    /// Reviews the space if a review is due, and returns whether it has. `is_blocked` means that the last
    /// write failed for lack of space.
    pub(super) fn review(&mut self, log: &mut Log, is_blocked: bool) -> edkv_log::Result<bool> {
        let disk = self.storage.disk;
        // Review early near the limit, or when another program is taking the space.
        let is_pressed = self.bytes_since_review >= self.space.credit_bytes / 4 || log.has_used_reserve();
        if !is_pressed && !is_blocked && self.reviewed_at.elapsed() < self.review_every {
            return Ok(false);
        }
        let size_of = |group: u32| *disk.sizes.get(group)?.lock();
        let Some(space) = log.review_space(size_of, self.busy_at.elapsed() > IDLE_AFTER)? else { return Ok(false) };
        // A checkpoint must write two records to the log, so none can start while the log is blocked.
        let blocked = Space {
            growth_bytes: 0,
            is_full: true,
            passing_bytes: 0,
            left_bytes: 0,
            credit_bytes: 0,
            checkpoints_due: Vec::new(),
            checkpoints_wanted: Vec::new(),
            ..space.clone()
        };
        (self.space, self.reviewed_at) = (if is_blocked { blocked } else { space }, Instant::now());
        self.bytes_since_review = 0;
        self.storage.metrics.log_bytes.store(log.log_bytes(), Relaxed);
        self.storage.metrics.checkpoint_bytes.store(log.checkpoint_bytes(), Relaxed);
        self.publish();
        Ok(true)
    }

    fn publish(&mut self) {
        let Storage { disk, replicas, .. } = self.storage;
        let refuses = |group| replicas.try_with_shard(group, |it| it.lacks_disk_for_puts(clock::now())) == Some(true);
        let is_refusing = disk.is_short.load(Relaxed).then_some(|| disk.sizes.groups().any(refuses));
        replicas.set_disk_for_feeds(self.feed_space.review(&self.space, is_refusing, self.reviewed_at));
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
        let replicas = disk.sizes.groups().filter(|&group| disk.sizes[group].lock().is_some()).count() as u64;
        let is_ample = self.space.growth_bytes >= AMPLE_BYTES && self.space.work_per_byte == 0.0;
        let is_calm = is_ample && self.space.checkpoints_due.is_empty();
        let shortest = if is_calm { AMPLE_REVIEW_EVERY } else { BUSY_REVIEW_EVERY };
        self.review_every = shortest.max(REVIEW_EVERY_PER_REPLICA * replicas as u32).min(FULL_FOR);
        disk.window.store(self.space.in_flight_bytes / replicas.max(1), Relaxed);
        let Space { is_stuck, passing_bytes, left_bytes, .. } = self.space;
        *disk.room.lock() = DiskRoom { is_stuck, passing_bytes, left_bytes };
        let was_short = disk.is_short.swap(status.is_full, Relaxed);
        if disk.set_credit(self.space.credit_bytes) || was_short != status.is_full {
            disk.sizes.groups().for_each(|group| self.storage.workers.schedule(group, Urgency::Immediate));
        }
        for &group in &self.space.checkpoints_postponed {
            self.storage.replicas.with_shard(group, Shard::await_checkpoint);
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
