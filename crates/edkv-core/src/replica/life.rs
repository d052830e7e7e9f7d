//! A replica's life cycle, which follows from the placement.
//!
//! A replica runs only while the placement names its history, and has that history open. Replicas never compare
//! histories with each other.
//!
//! A placement can go back, if a node loses its file, and a closed history must not run again. So a replica logs each
//! [`Mandate`] that a recovery gives it. The freshness marker covers the log, and the replica waits while the node's
//! placement is older than the logged one.

use ed_raft::HistoryId;
use edkv_cluster::{ClusterId, History, Placement};
use edkv_store::DecodeError;
use serde::{Deserialize, Serialize};

use super::Kinship;

/// What a replica may do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Life {
    /// The replica takes part in its group. In every other state it ignores its peers, and sends nothing.
    #[default]
    Active,
    /// A recovery has closed the replica's history. The replica keeps its keys, which may become the seed.
    Closed,
    /// The node's placement is older than one that the replica has acted on.
    AwaitsPlacement,
    /// The node's placement lacks the id that its cluster file names, or that of a later refounding.
    AwaitsId,
    /// The placement names another history. The host saves the keys, and starts the replica again, from a seed or empty.
    Replaced,
    /// The replica has moved away. This is final.
    Deleted,
    /// A leader has sent a change that only a newer build can read. This is final.
    Unreadable(DecodeError),
}

impl Life {
    /// What an operator must know of a replica in this state.
    pub(super) fn problem(self) -> Option<&'static str> {
        Some(match self {
            Self::Active | Self::Deleted | Self::Unreadable(_) => return None,
            Self::Closed => {
                "a recovery has closed it, and has not finished; if none is running, run `edkv recover` again"
            }
            Self::AwaitsPlacement => {
                "this node has lost its latest placement, and must get it from another: start or reconnect the missing nodes"
            }
            Self::AwaitsId => {
                "this node's cluster lacks the `id` in its cluster file, or that of the cluster which the machine was in \
                 last, so the node neither serves nor votes: check the disk, and connect the node to the recovered nodes. \
                 To go on with this disk, take out any such `id`, delete `*.member` in --runtime-dir and --state-dir (by \
                 default, beside the cluster file), and restart the node"
            }
            Self::Replaced => "the shard has a new history, so this replica's keys are being set aside",
        })
    }
}

/// What one cluster's placement says of a group's history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mandate {
    /// The cluster. Revisions of different clusters have no order.
    pub cluster: ClusterId,
    /// The cluster's first id, which is the first history of every group.
    pub first_id: ClusterId,
    /// The history that may run.
    pub history: History,
}

impl Mandate {
    /// What `placement` says of `group`.
    pub fn of(placement: &Placement, group: u32) -> Self {
        Self { cluster: placement.cluster_id, first_id: placement.first_id(), history: placement.group(group).history }
    }
}

/// What a replica's log holds, as far as its life depends on that.
#[derive(Clone, Copy)]
pub(super) struct Holding {
    pub(super) history: Option<HistoryId>,
    /// Whether a build before cluster version 3 began the history, and never gave it all its voters.
    pub(super) lacks_voters: bool,
    pub(super) kinship: Kinship,
}

#[derive(Default)]
pub(super) struct LifeCycle {
    life: Life,
    /// The history whose messages the replica accepts, if the placement names one.
    named: Option<HistoryId>,
    /// The last mandate that was given to the log.
    logged: Option<Mandate>,
    /// The number of mandates given to the log, and (below) how many of them are on disk.
    stored: u32,
    flushed: u32,
}

impl LifeCycle {
    /// `logged` is the last mandate in the replica's log.
    pub(super) fn new(logged: Option<Mandate>) -> Self {
        Self { logged, ..Self::default() }
    }

    /// For a replica that takes the place of a [replaced](Life::Replaced) one. The caller logs `mandate`.
    pub(super) fn anew(mandate: Mandate) -> Self {
        Self { logged: Some(mandate), stored: 1, ..Self::default() }
    }

    pub(super) fn life(&self) -> Life {
        self.life
    }

    pub(super) fn is_active(&self) -> bool {
        self.life == Life::Active
    }

    /// Whether the replica stores nothing more. Until then it takes checkpoints, or it would keep the log from being
    /// reclaimed.
    pub(super) fn is_over(&self) -> bool {
        matches!(self.life, Life::Deleted | Life::Unreadable(_))
    }

    /// Moves to a final state, unless the replica is in one.
    pub(super) fn end(&mut self, life: Life) {
        if !self.is_over() {
            self.life = life;
        }
    }

    /// Follows the placement. Returns whether the caller must log `mandate`.
    pub(super) fn follow(&mut self, mandate: Mandate, awaits_id: bool, holding: Holding) -> bool {
        if self.is_over() {
            return false;
        }
        self.named = mandate.history.id.map(|id| HistoryId(id.0));
        self.life = match () {
            () if awaits_id => Life::AwaitsId,
            () if holding.kinship == Kinship::Ahead => Life::AwaitsPlacement,
            () if holding.kinship == Kinship::Stray => Life::Replaced,
            () if self.logged_version(mandate.cluster) > mandate.history.revision => Life::AwaitsPlacement,
            () if self.is_replaced(mandate, holding) => Life::Replaced,
            () if mandate.history.is_closed() && !mutant::on("run-a-closed-history") => Life::Closed,
            () if self.named.is_none() && holding.lacks_voters => Life::Closed,
            () if holding.kinship == Kinship::Bereft => Life::Closed,
            () => Life::Active,
        };
        // A group that no recovery has touched logs nothing.
        let is_news = self.logged.map_or(mandate.history.revision > 0, |logged| logged != mandate);
        let must_log = is_news && matches!(self.life, Life::Active | Life::Closed);
        if must_log {
            (self.logged, self.stored) = (Some(mandate), self.stored + 1);
        }
        must_log
    }

    /// An empty replica is replaced too, since the new history may have a seed for it.
    fn is_replaced(&self, mandate: Mandate, holding: Holding) -> bool {
        let expected = self.logged.and_then(|logged| logged.history.id).unwrap_or(mandate.first_id);
        self.named.is_some_and(|named| named != holding.history.unwrap_or(HistoryId(expected.0)))
    }

    /// The latest version of the placement of `cluster` that the replica is known to have acted on.
    pub(super) fn logged_version(&self, cluster: ClusterId) -> u64 {
        let logged = self.logged.filter(|logged| logged.cluster == cluster && !mutant::on("let-a-placement-go-back"));
        logged.map_or(0, |logged| logged.history.revision)
    }

    /// Whether a sender with this history may reach the protocol. An empty replica would otherwise join any history.
    pub(super) fn admits(&self, sender: Option<HistoryId>) -> bool {
        sender.zip(self.named).is_none_or(|(theirs, named)| theirs == named)
    }

    /// The mandate for a checkpoint to keep.
    pub(super) fn logged(&self) -> Option<Mandate> {
        self.logged
    }

    /// The logged mandate, once it is on disk.
    pub(super) fn on_disk(&self) -> Option<Mandate> {
        self.logged.filter(|_| self.flushed == self.stored || mutant::on("seed-before-the-close-is-flushed"))
    }

    /// The count for a flush token to carry.
    pub(super) fn stored(&self) -> u32 {
        self.stored
    }

    pub(super) fn note_flushed(&mut self, stored: u32) {
        self.flushed = self.flushed.max(stored);
    }
}
