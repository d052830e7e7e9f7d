//! What a replica does when its node's disk, or another member's, is short of space.
//!
//! The node decides, with [`edkv_log::Log::review_space`]. A disk that is *short* is reported to the leader, which then
//! takes only writes that shrink the data. A log that is *paused* takes no data at all while checkpoints free it.

use std::time::Duration;

use edkv_log::StateSize;

use super::budget::REPORT_LEASES;
use super::{Now, Shard, Shortage};

/// The error for a write that some replica has no disk space for.
pub const DISK_FULL: &str = "DISKFULL a replica of this shard is short of disk space, so only writes that delete are \
                             taken; `edkv status` names the node";
/// A checkpoint takes no more than this for its headers and the membership, and this for each epoch.
const CHECKPOINT_OVERHEAD_BYTES: u64 = 512;
const EPOCH_BYTES: u64 = 32;

/// What a node's disk allows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DiskLimits {
    /// There is no room for more data.
    pub is_short: bool,
    /// There is no room for more log, until some has been flushed or reclaimed. It holds the age of the node's oldest
    /// unflushed write, or zero.
    pub pause: Option<Duration>,
    /// The most that a leader elsewhere should keep uncommitted. A follower cannot refuse what is needed for a commit.
    pub window: u64,
}

impl Default for DiskLimits {
    fn default() -> Self {
        Self { is_short: false, pause: None, window: u64::MAX }
    }
}

impl Shard {
    /// Sets the limits that hold until the next call.
    pub fn set_disk_limits(&mut self, limits: DiskLimits) {
        self.disk_limits = limits;
    }

    /// Keys take less on disk than in memory.
    pub(super) fn data_bytes(&self) -> u64 {
        let incoming = self.incoming.as_ref().map_or(0, |incoming| incoming.store.memory());
        let committed_meta =
            CHECKPOINT_OVERHEAD_BYTES + EPOCH_BYTES * self.replica.committed_meta().epochs().len() as u64;
        self.store.memory().max(incoming) as u64 + committed_meta
    }

    /// How large a checkpoint would be. Nothing counts as to come at a learner: if the shard does not fit, only its
    /// move is held up.
    pub fn state_size(&self) -> StateSize {
        let (data, replica) = (self.data_bytes(), &self.replica);
        let leader = replica.leader().filter(|_| replica.membership().is_voter(replica.id()));
        StateSize {
            data,
            to_come: leader.and_then(|it| self.reports.data_bytes_of(it)).map_or(0, |it| it.saturating_sub(data)),
            uncommitted: self.replica.uncommitted_bytes() + self.store.undo_memory() as u64,
            is_receiving: self.incoming.is_some(),
        }
    }

    /// Drops the snapshot that is arriving. The leader sends another once it has noticed.
    pub fn abandon_incoming_snapshot(&mut self) {
        self.output.garbage.extend(self.incoming.take().map(|incoming| Box::new(incoming) as _));
    }

    /// Whether this node or a voter is short of disk.
    pub(super) fn is_short_of_disk(&self, now: Now) -> bool {
        self.disk_limits.is_short || self.any_voter(now, |shortage| shortage.disk)
    }

    /// Whether a write must wait for this node's log, or until less is on its way to a voter with a small disk.
    pub(super) fn must_wait_for_disk(&self, now: Now) -> bool {
        let is_beyond = |window| self.replica.uncommitted_bytes() > window;
        self.disk_limits.pause.is_some() || self.any_voter(now, |shortage| shortage.disk_window.is_some_and(is_beyond))
    }

    /// A learner that is short of disk holds up only its own move.
    fn any_voter(&self, now: Now, has: impl Fn(Shortage) -> bool) -> bool {
        let is_voter = |id| self.replica.membership().member(id).is_some_and(|member| member.voter);
        let is_recent = |age| age < self.replica.config().lease * REPORT_LEASES;
        self.shortages(now).any(|(id, shortage, age)| has(shortage) && is_recent(age) && is_voter(id))
    }
}
