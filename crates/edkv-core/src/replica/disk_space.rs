//! A replica's behaviour when its own node, or another member's, is short of disk space.
//!
//! The node decides, with [`edkv_log::Log::review_space`]. A *short* disk is reported to the leader, which then accepts
//! only writes that shrink the data. A *paused* log accepts no data until checkpoints have freed space.

use std::time::Duration;

use edkv_log::StateSize;

use super::budget::REPORT_LEASES;
use super::{Now, Shard, Shortage};

/// The error for a write that some replica has no disk space for.
pub const DISK_FULL: &str = "DISKFULL a replica of this shard is short of disk space, so only writes that delete are \
                             taken; `edkv status` names the node";
/// Upper bounds on a checkpoint's size: for its headers and membership, and (below) for each epoch.
const CHECKPOINT_OVERHEAD_BYTES: u64 = 512;
const EPOCH_BYTES: u64 = 32;

/// The limits that the node's disk space imposes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DiskLimits {
    /// There is no room for more data.
    pub is_short: bool,
    /// Set while the log has no room until a flush or a reclamation. Holds the age of the node's oldest unflushed
    /// write, or zero.
    pub pause: Option<Duration>,
    /// The most bytes that a remote leader should keep uncommitted. A follower cannot refuse entries that a commit
    /// needs.
    pub window: u64,
}

impl Default for DiskLimits {
    fn default() -> Self {
        Self { is_short: false, pause: None, window: u64::MAX }
    }
}

impl Shard {
    /// Sets the disk limits, which apply until the next call.
    pub fn set_disk_limits(&mut self, limits: DiskLimits) {
        self.disk_limits = limits;
    }

    /// An upper bound on the size of the committed state on disk. Keys take less space on disk than in memory.
    pub(super) fn data_bytes(&self) -> u64 {
        let incoming = self.incoming.as_ref().map_or(0, |incoming| incoming.store.memory());
        let committed_meta =
            CHECKPOINT_OVERHEAD_BYTES + EPOCH_BYTES * self.replica.committed_meta().epochs().len() as u64;
        self.store.memory().max(incoming) as u64 + committed_meta
    }

    /// The size that a checkpoint would have. A learner reserves nothing for data still to come: if the shard does not
    /// fit, only the move is delayed.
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

    /// Drops the incoming snapshot. The leader sends another after its timeout.
    pub fn abandon_incoming_snapshot(&mut self) {
        self.output.garbage.extend(self.incoming.take().map(|incoming| Box::new(incoming) as _));
    }

    /// Whether this node or a voter is short of disk.
    pub(super) fn is_short_of_disk(&self, now: Now) -> bool {
        self.disk_limits.is_short || self.any_voter(now, |shortage| shortage.disk)
    }

    /// Whether a write must wait, because the local log is paused or the tail exceeds a voter's disk window.
    pub(super) fn must_wait_for_disk(&self, now: Now) -> bool {
        let is_beyond = |window| self.replica.uncommitted_bytes() > window;
        self.disk_limits.pause.is_some() || self.any_voter(now, |shortage| shortage.disk_window.is_some_and(is_beyond))
    }

    /// Whether any voter recently reported such a shortage. Learners are ignored: a full learner delays only its own
    /// move.
    fn any_voter(&self, now: Now, has: impl Fn(Shortage) -> bool) -> bool {
        let is_voter = |id| self.replica.membership().member(id).is_some_and(|member| member.is_voter());
        let is_recent = |age| age < self.replica.config().lease * REPORT_LEASES;
        self.shortages(now).any(|(id, shortage, age)| has(shortage) && is_recent(age) && is_voter(id))
    }
}
