//! Whether a follower *stores*. A follower whose disk is hung or full still answers, and so keeps its leader's lease, but
//! is of no more use to a commit than a dead one.
//!
//! So a follower is judged by what it has flushed. Handovers, membership changes, shutdowns and write-offs all ask here.
//! Only time in which the follower answers appends counts against it: a silence, or a queue in its link, says nothing of its disk.

use std::collections::BTreeMap;
use std::time::Duration;

use super::progress::Progress;
use crate::raft_core::RaftCore;
use crate::{Config, Index, NodeId, Term, Time};

/// A follower that has owed a flush for this many leases no longer counts as storing.
const LEASES_FOR_A_FLUSH: u32 = 5;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Storing {
    /// How long the follower has answered appends, lacked entries, and stored nothing.
    owed_for: Duration,
    /// The most chunks of one snapshot that the follower has stored since its log last grew. A snapshot that is begun
    /// again and again is no progress.
    chunks: u64,
}

impl Storing {
    /// Notes a response that shows no new flush, and came `elapsed` after the one before.
    pub(super) fn note_owing(&mut self, elapsed: Duration, config: &Config) {
        self.owed_for += elapsed.min(config.lease);
    }

    /// Notes that the follower has stored the first `chunks` of a snapshot.
    pub(super) fn note_chunks(&mut self, chunks: u64) {
        if chunks > self.chunks {
            *self = Self { owed_for: Duration::ZERO, chunks };
        }
    }

    pub(super) fn chunks(self) -> u64 {
        self.chunks
    }

    pub(super) fn has_stopped(self, config: &Config) -> bool {
        self.owed_for >= config.lease * LEASES_FOR_A_FLUSH
    }
}

/// For how long each follower that has stopped storing has owed a flush, over all the terms that this replica has led.
/// Otherwise a lead that keeps moving would put off a write-off for ever. At most one record for each member.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Arrears(BTreeMap<NodeId, Debt>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Debt {
    /// The follower's flushed index, and its chunks of a snapshot. Any change ends the debt.
    stored: (Index, u64),
    /// The latest term that has added to `total`, and the part from the terms before it.
    term: Term,
    earlier: Duration,
    total: Duration,
}

impl Arrears {
    pub(super) fn review(&mut self, id: NodeId, progress: &Progress, term: Term, config: &Config) {
        let stored = (progress.flushed, progress.storing.chunks);
        if progress.storing.has_stopped(config) {
            let known = self.0.get(&id).filter(|it| it.stored == stored);
            let earlier = known.map_or(Duration::ZERO, |it| if it.term == term { it.earlier } else { it.total });
            self.0.insert(id, Debt { stored, term, earlier, total: earlier + progress.storing.owed_for });
        } else if self.0.get(&id).is_some_and(|it| stored > it.stored) {
            self.0.remove(&id);
        }
    }

    pub(super) fn retain(&mut self, is_member: impl Fn(&NodeId) -> bool) {
        self.0.retain(|id, _| is_member(id));
    }

    /// Whether the follower has stored nothing for as long as a voter may be silent.
    pub(super) fn is_due_for_write_off(&self, id: NodeId, storing: Storing, config: &Config) -> bool {
        storing.has_stopped(config)
            && self.0.get(&id).zip(config.write_off_after).is_some_and(|(debt, after)| debt.total >= after)
    }
}

/// An entry that had not committed when a follower began to retire. A voter that flushes the entry has a disk that still works.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct DiskCheck {
    pub(super) index: Index,
    pub(super) since: Time,
}

impl DiskCheck {
    /// Whether the leader's own disk has taken as long as a follower's may.
    pub(super) fn has_leader_failed(self, core: &RaftCore, now: Time) -> bool {
        core.disk.flushed() < self.index && now - self.since >= core.config.lease * LEASES_FOR_A_FLUSH
    }
}
