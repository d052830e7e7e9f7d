//! Bringing up a follower that is behind, within the host's memory and bandwidth.
//!
//! A follower catches up from the entries that are kept for it, and otherwise from a snapshot. The host shares its memory and
//! its links among many groups, so it says how much each may keep and have in flight. It also carries the snapshots.

use super::Replica;
use crate::role::Role;
use crate::{Index, NodeId, SnapshotMeta};

/// Sets what is kept and sent for followers that are behind. See [`Replica::catch_up`].
pub struct CatchUp<'a> {
    pub(super) replica: &'a mut Replica,
}

impl CatchUp<'_> {
    /// On a leader, limits the `bytes` in flight to follower `id`, until the next call or the end of the term.
    /// [`Config::in_flight_bytes`](crate::Config::in_flight_bytes) applies too, unless a very busy group raises that to `most`. Four times `most` are
    /// then kept for the follower if it lags.
    pub fn limit_in_flight(self, id: NodeId, bytes: Option<u64>, most: Option<u64>) {
        if let Role::Leader(leader) = &mut self.replica.role {
            leader.limit_in_flight(id, bytes.unwrap_or(u64::MAX), most.unwrap_or(0));
        }
    }

    /// Keeps the entries after `after` for a reader of the host's, as for a lagging follower, or with `None` for no reader.
    /// The reader is in no quorum, and slows no write. Followers keep the same entries, and go on from them if they lead.
    pub fn keep_for_reader(self, after: Option<Index>) {
        self.replica.core.reader = after;
    }

    /// Frees [retained](crate::LogView::retained_bytes) entries beyond `bytes`, for a host that is short of memory. A follower
    /// that needed them gets a snapshot.
    pub fn limit_retained(self, bytes: u64) {
        self.replica.core.log.forget_beyond(self.replica.last_retained(), bytes);
    }

    /// Keeps so many `bytes` for a lagging follower beyond [`Config::buffer_bytes`](crate::Config::buffer_bytes), for a host whose snapshot is large.
    pub fn extend_buffer(self, bytes: u64) {
        self.replica.core.extra_buffer_bytes = bytes;
    }

    /// Begins a snapshot transfer. The host sends the result, with its current committed state of about `bytes` bytes,
    /// to the follower's [`install`](Replica::install).
    ///
    /// # Panics
    ///
    /// If there is a committed entry to apply.
    pub fn begin_snapshot(self, to: NodeId, bytes: u64) -> Option<SnapshotMeta> {
        assert!(self.replica.core.log.is_applied(), "the host's state is behind the committed metadata");
        let (leader, core) = self.replica.as_leader_mut().ok()?;
        leader.begin_snapshot(core, to, bytes)
    }

    /// Reports that follower `id` has stored the first `chunks` of the snapshot that it is being sent.
    pub fn note_chunks_stored(self, id: NodeId, chunks: u64) {
        if let Ok((leader, _)) = self.replica.as_leader_mut() {
            leader.note_chunks_stored(id, chunks);
        }
    }

    /// Cancels the transfer to `id`. [`snapshots_wanted`](crate::LeaderView::snapshots_wanted) will name that follower again.
    pub fn abandon_snapshot(self, id: NodeId) {
        if let Ok((leader, _)) = self.replica.as_leader_mut() {
            leader.abandon_snapshot(id);
        }
    }
}
