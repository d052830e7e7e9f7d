//! A replica's behaviour when its own node, or another member's, is short of disk space.
//!
//! The node decides, with [`edkv_log::Log::review_space`]. A *paused* log accepts no data until checkpoints have freed
//! space. A *short* disk is reported to the leader.
//!
//! While a quorum has room, short disks do no more harm than dead nodes: a short leader hands over, and a short follower
//! is *left behind*, unless catching up would shrink its data or let a removed replica be deleted. Otherwise the leader
//! accepts only writes that shrink the data, and sends those to short followers too. Either way a short follower is sent
//! only what it has room for, so that it can always take the snapshot that follows enough deletes.

use std::time::Duration;

use ed_raft::{FollowerState, Index, NodeId, Time};
use edkv_log::StateSize;
use edkv_store::Growth;
use serde::{Deserialize, Serialize};

use super::Gate;

/// The error for a write that no quorum has disk space for.
pub const DISK_FULL: &str = "DISKFULL too few replicas of this shard have disk space, so only writes that delete are \
                             taken; `edkv status` names the nodes";
/// On a short leader, writes wait at most this many leases for a handover. Then deletes are taken again.
const LEASES_TO_AWAIT_A_HANDOVER: u32 = 15;
/// A stuck disk keeps this last room for deletes of keys, and for writes that free (below) so many times what they log.
const LAST_BYTES: u64 = 4 << 20;
const LAST_BYTES_REPAID_TIMES: u32 = 1 << 10;
/// Enough of those writes would use up any room, so this much of it is only for deletes of keys.
const VERY_LAST_BYTES: u64 = 1 << 20;
/// So would deletes of enough small keys, so this much is only for those of large keys, and for `FLUSHALL`.
const FINAL_BYTES: u64 = 128 << 10;
/// Upper bounds on a checkpoint's size: for its headers and membership, and (below) for each epoch.
const CHECKPOINT_OVERHEAD_BYTES: u64 = 512;
const EPOCH_BYTES: u64 = 32;

/// What a short disk can still take, for all of its node's replicas together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskRoom {
    /// See [`edkv_log::Space::is_stuck`].
    pub is_stuck: bool,
    /// See [`edkv_log::Space::passing_bytes`].
    pub passing_bytes: u64,
    /// See [`edkv_log::Space::left_bytes`].
    pub left_bytes: u64,
}

/// What a write must free on a stuck disk, in order of strictness.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Price {
    /// So many bytes for each byte that it logs, unless it only deletes keys.
    Times(u32),
    /// Only deletes of large keys, or of all keys, are taken.
    Final,
}

impl DiskRoom {
    fn price(self) -> Option<Price> {
        self.is_stuck.then_some(match self.left_bytes {
            ..FINAL_BYTES => Price::Final,
            FINAL_BYTES..VERY_LAST_BYTES => Price::Times(u32::MAX),
            VERY_LAST_BYTES..LAST_BYTES => Price::Times(LAST_BYTES_REPAID_TIMES),
            LAST_BYTES.. => Price::Times(1),
        })
    }

    /// New data are stored in the log and in a checkpoint, and need room for the checkpoint after that.
    fn fits_entries(self, bytes: u64) -> bool {
        bytes <= if self.is_stuck { self.left_bytes } else { self.passing_bytes } / 3
    }

    /// Whether a snapshot of `new` bytes may replace `old` bytes. One that [`repays`] its room may use the room
    /// that is kept for checkpoints.
    fn fits_snapshot(self, old: u64, new: u64) -> bool {
        new.saturating_add(new.saturating_sub(old).saturating_mul(2)) <= self.passing_bytes
            || (repays(old, new) && new <= self.left_bytes / 3)
    }
}

/// Whether a snapshot of `new` bytes in place of `old` frees as much as it logs.
fn repays(old: u64, new: u64) -> bool {
    new <= old / 2
}

/// The times that a leader's decisions about short disks depend on.
#[derive(Clone, Copy)]
pub(super) struct DiskWatch {
    /// Since when this leader has been short of disk while a quorum had room.
    pub(super) leaving_since: Option<Time>,
    /// The commit index, and since when later entries have waited for it to advance.
    pub(super) commit_wait: Option<(Index, Time)>,
    /// When a write last got [`DISK_FULL`].
    pub(super) refused_at: Option<Time>,
}

/// What a leader sends to a follower.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Supply {
    /// Entries, or else a snapshot.
    Any,
    /// Entries, but no snapshot.
    Entries,
    /// A snapshot, because the entries would not fit.
    Snapshot,
    /// Only heartbeats: the follower is left behind.
    Nothing,
}

/// The limits that the node's disk space imposes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DiskLimits {
    /// There is no room for more data.
    pub is_short: bool,
    /// What the disk can still take if it is short.
    pub room: DiskRoom,
    /// Set while the log has no room until a flush or a reclamation. Holds how long the node has waited for either.
    pub pause: Option<Duration>,
    /// The most bytes that a remote leader should keep uncommitted. A follower cannot refuse entries that a commit
    /// needs.
    pub window: u64,
}

impl Default for DiskLimits {
    fn default() -> Self {
        Self { is_short: false, room: DiskRoom::default(), pause: None, window: u64::MAX }
    }
}

impl DiskLimits {
    /// Whether the disk puts no limit on a client's command.
    #[inline]
    pub(crate) fn is_calm(&self) -> bool {
        !self.is_short && self.pause.is_none()
    }
}

impl Gate<'_> {
    /// An upper bound on the size of the committed state on disk. Keys take less space on disk than in memory.
    pub(in crate::replica) fn data_bytes(&self) -> u64 {
        let incoming = self.incoming.map_or(0, |incoming| incoming.store.memory());
        let committed_meta =
            CHECKPOINT_OVERHEAD_BYTES + EPOCH_BYTES * self.replica.committed_meta().epochs().len() as u64;
        self.store.memory().max(incoming) as u64 + committed_meta
    }

    /// The size that a checkpoint would have. A learner reserves nothing for data still to come: if the shard does not
    /// fit, only the move is delayed.
    pub(in crate::replica) fn state_size(&self) -> StateSize {
        let (data, replica) = (self.data_bytes(), self.replica);
        let leader = replica.leader().filter(|_| replica.membership().is_voter(replica.id()));
        StateSize {
            data,
            to_come: leader.and_then(|it| self.reports.data_bytes_of(it)).map_or(0, |it| it.saturating_sub(data)),
            uncommitted: self.replica.log().uncommitted_bytes() + self.store.undo_memory() as u64,
            is_receiving: self.incoming.is_some(),
            smaller_snapshot: self
                .incoming
                // The report at the start of the transfer may be older than the deletes.
                .and_then(|it| Some(self.reports.data_bytes_of(it.from)?.max(it.store.memory() as u64)))
                .filter(|&bytes| repays(data, bytes)),
            ..StateSize::default()
        }
    }

    /// The room that member `id` last reported, if its disk was short.
    pub(in crate::replica) fn short_disk_of(&self, id: NodeId) -> Option<DiskRoom> {
        self.reports.shortage_of(id)?.disk
    }

    /// Whether a majority of the voters have room, and are storing the log.
    fn has_quorum_with_room(&self) -> bool {
        self.has_quorum_that(|_| true)
    }

    /// The same, of the voters that are also `fit`.
    pub(super) fn has_quorum_that(&self, fit: impl Fn(NodeId) -> bool) -> bool {
        let longest = self.report_lifetime();
        let has_room = |id| match self.replica.peers().advanced_at(id) {
            Some(at) => self.short_disk_of(id).is_none() && self.now - at < longest,
            None => !self.disk_limits.is_short,
        };
        self.replica.membership().is_majority(|member| has_room(member.id) && fit(member.id))
    }

    /// Whether a leader has just refused a write because no quorum has disk space.
    pub(in crate::replica) fn lacks_disk_for_puts(&self) -> bool {
        self.ledger.disk_watch.refused_at.is_some_and(|at| self.now - at < self.report_lifetime())
            && !self.has_quorum_with_room()
    }

    /// Whether this replica should hand over to one that has room.
    fn should_leave_short_disk(&self) -> bool {
        self.disk_limits.is_short && self.replica.leading().is_some() && self.has_quorum_with_room()
    }

    /// Whether this leader should hand over to a replica that has more disk or memory.
    pub(in crate::replica) fn should_leave_for_room(&self) -> bool {
        self.should_leave_short_disk() || self.should_leave_full_memory()
    }

    /// Whether a handover to `id` would take the lead from a disk with room, or from a quorum of such, to a short one,
    /// or to a node whose memory is full.
    pub(in crate::replica) fn is_too_short_to_lead(&self, id: NodeId) -> bool {
        (self.short_disk_of(id).is_some() && (!self.disk_limits.is_short || self.has_quorum_with_room()))
            || self.is_too_full_to_lead(id)
    }

    /// What the disk and the memory of `follower` let this leader send.
    fn supply(&self, follower: &FollowerState) -> Supply {
        // A voter with room may be of no use: its disk has hung, or it has yet to be admitted.
        let longest = self.report_lifetime();
        let is_stalled = self.ledger.disk_watch.commit_wait.is_some_and(|(_, since)| self.now - since >= longest);
        if !is_stalled && self.is_left_behind_for_memory(follower.id) {
            return Supply::Nothing;
        }
        let Some(room) = self.short_disk_of(follower.id) else { return Supply::Any };
        let (theirs, ours) = (self.reports.data_bytes_of(follower.id).unwrap_or(0), self.data_bytes());
        let is_needed = self.replica.membership().is_voter(follower.id) && (is_stalled || !self.has_quorum_with_room());
        if !is_needed && ours >= theirs && !self.deletion.waits_for(self.replica, follower) {
            return Supply::Nothing;
        }
        // A stuck disk never frees the log, so it takes only the entries that cannot commit without it.
        let fits_entries = self.backlog(follower).is_some_and(|bytes| room.fits_entries(bytes));
        match (fits_entries && (is_needed || !room.is_stuck), room.fits_snapshot(theirs, ours)) {
            (true, _) => Supply::Entries,
            (false, true) => Supply::Snapshot,
            (false, false) => Supply::Nothing,
        }
    }

    /// The size of the committed entries that `follower` has not been sent, if those are still in memory.
    fn backlog(&self, follower: &FollowerState) -> Option<u64> {
        follower.unsent_bytes.map(|bytes| bytes.saturating_sub(self.replica.log().uncommitted_bytes()))
    }

    /// The most bytes of entries that the disk and the memory of `follower` allow in flight.
    pub(in crate::replica) fn limit_in_flight(&self, follower: &FollowerState) -> Option<u64> {
        let window = self.reports.shortage_of(follower.id)?.disk_window.map(|bytes| bytes.max(1));
        match self.supply(follower) {
            // A backlog may fill the disk too. A follower may have more in flight than writers may add, so that it gains.
            Supply::Any => window.map(|bytes| bytes.saturating_mul(2)),
            Supply::Entries => window,
            Supply::Snapshot | Supply::Nothing => Some(0),
        }
    }

    /// Whether follower `id` may be sent a snapshot, if it needs one.
    pub(in crate::replica) fn may_send_snapshot(&self, id: NodeId) -> bool {
        let follower = self.replica.followers().find(|it| it.id == id);
        follower.is_some_and(|it| matches!(self.supply(&it), Supply::Any | Supply::Snapshot))
    }

    /// Whether a snapshot must wait for another shard's. A short disk's room is enough for only one at a time.
    pub(in crate::replica) fn awaits_disk_for_snapshot(&self) -> bool {
        self.disk_limits.is_short && self.budget.incoming > self.incoming_bytes()
    }

    /// The [`DiskWatch`], brought up to date.
    pub(super) fn watch_disks(&self) -> DiskWatch {
        let DiskWatch { leaving_since, commit_wait, refused_at } = self.ledger.disk_watch;
        let commit = self.replica.committed_meta().last().index;
        let is_waiting = self.replica.leading().is_some() && !self.replica.log().is_all_committed();
        DiskWatch {
            leaving_since: self.should_leave_short_disk().then(|| leaving_since.unwrap_or(self.now)),
            commit_wait: is_waiting.then(|| commit_wait.filter(|it| it.0 == commit).unwrap_or((commit, self.now))),
            refused_at,
        }
    }

    /// Each follower whose disk is short, whether it is sent entries, and the most entries to retain if it needs a
    /// snapshot instead. The protocol sends a snapshot only once the entries are gone.
    pub(in crate::replica) fn short_followers(&self) -> Vec<(NodeId, bool, Option<u64>)> {
        let describe = |follower: FollowerState| {
            let supply = self.supply(&follower);
            let most_retained = self.backlog(&follower).and_then(|bytes| bytes.checked_sub(1));
            (follower.id, supply == Supply::Entries, most_retained.filter(|_| supply == Supply::Snapshot))
        };
        self.replica.followers().filter(|it| self.short_disk_of(it.id).is_some()).map(describe).collect()
    }

    /// Whether writes wait for the handover from a short disk, after which they will be taken.
    fn awaits_handover(&self) -> bool {
        let waited = self.ledger.disk_watch.leaving_since.map_or(Duration::ZERO, |since| self.now - since);
        waited < self.replica.config().lease * LEASES_TO_AWAIT_A_HANDOVER && self.should_leave_short_disk()
    }

    /// The limit on writes, if this node's disk is short, or a disk that a commit needs.
    pub(super) fn growth_on_disk(&self) -> Option<Growth> {
        let own = Some(self.disk_limits.room).filter(|_| self.disk_limits.is_short && !self.awaits_handover());
        let voters = self.shortages().filter(|&(id, it)| it.disk.is_some() && self.replica.membership().is_voter(id));
        let needed = voters.filter(|_| !self.has_quorum_with_room());
        let theirs = needed.map(|(id, shortage)| shortage.disk?.price().filter(|_| self.is_sent_entries(id)));
        let price = own.map(DiskRoom::price).into_iter().chain(theirs).max()?;
        Some(match price {
            None => Growth::MustShrink(DISK_FULL),
            Some(Price::Times(times)) => Growth::MustRepay(DISK_FULL, times),
            Some(Price::Final) => Growth::OnlyLargeDeletes(DISK_FULL, LAST_BYTES_REPAID_TIMES),
        })
    }

    fn is_sent_entries(&self, id: NodeId) -> bool {
        self.replica.followers().any(|it| it.id == id && self.supply(&it) == Supply::Entries)
    }

    /// Whether a write must wait: the local log is paused, the lead is leaving a short disk, or the tail exceeds the
    /// disk window of a voter that has room or that a commit needs.
    pub(super) fn must_wait_for_disk(&self) -> bool {
        let is_waited_for = |id| {
            self.replica.membership().is_voter(id)
                && (self.short_disk_of(id).is_none() || (!self.has_quorum_with_room() && self.is_sent_entries(id)))
        };
        let is_beyond = |window| self.replica.log().uncommitted_bytes() > window;
        self.disk_limits.pause.is_some()
            || (self.disk_limits.is_short && self.awaits_handover())
            || self.shortages().any(|(id, shortage)| shortage.disk_window.is_some_and(is_beyond) && is_waited_for(id))
    }
}
