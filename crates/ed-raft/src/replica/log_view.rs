//! The log as the host sees it. Each entry moves from right to left:
//!
//! ```text
//!  forgotten | applied, and kept for followers | committed | speculative |
//!            ^ last_forgotten                  ^ last_applied            ^ Replica::last
//! ```
//!
//! The disk has a mark of its own, [`LogView::last_flushed`], since a quorum can commit an entry that this disk lacks.

use super::Replica;
use crate::{Entries, Index};

/// The entries in memory, and how far they are flushed, committed and applied. See [`Replica::log`].
#[derive(Clone, Copy)]
pub struct LogView<'a> {
    pub(super) replica: &'a Replica,
}

impl<'a> LogView<'a> {
    /// The committed writes that the host has not applied, in order. Call [`applied`](Replica::applied) after applying
    /// them.
    pub fn unapplied(self) -> impl Iterator<Item = (Index, &'a [u8])> + Clone {
        self.replica.core.log.unapplied()
    }

    /// Those of them up to `last`.
    #[inline]
    pub fn unapplied_through(self, last: Index) -> impl Iterator<Item = (Index, &'a [u8])> + Clone {
        self.replica.core.log.unapplied_through(last)
    }

    /// The last entry that is applied, or that a snapshot has replaced.
    pub fn last_applied(self) -> Index {
        self.replica.core.log.applied()
    }

    /// Whether every committed write is applied. Until then the host must serve no client.
    pub fn is_applied(self) -> bool {
        self.replica.core.log.is_applied()
    }

    /// The entry before the first that is in memory.
    pub fn last_forgotten(self) -> Index {
        self.replica.core.log.base().index
    }

    /// The committed entries after `after`, if they are in memory: as many as fit in `bytes`, but at least one.
    pub fn committed_after(self, after: Index, bytes: u64) -> Option<Entries> {
        let log = &self.replica.core.log;
        let through = if mutant::on("relay-what-is-speculative") { log.last().index } else { log.commit() };
        (after >= log.base().index).then(|| log.batch(after, through, bytes))
    }

    /// The entries that are not known to be committed.
    pub fn uncommitted(self) -> Entries {
        let log = &self.replica.core.log;
        log.batch(log.commit(), log.last().index, u64::MAX)
    }

    /// The last entry that is on this replica's disk.
    pub fn last_flushed(self) -> Index {
        self.replica.core.disk.flushed()
    }

    /// Whether a snapshot has replaced the log, and is not on disk yet. The disk then still holds the earlier log, which
    /// may go further than [`last_flushed`](Self::last_flushed).
    #[cfg(feature = "test-hooks")]
    pub fn is_installing(self) -> bool {
        self.replica.core.disk.flushed() < self.replica.core.log.base().index
    }

    /// Whether the whole log is known to be committed.
    pub fn is_all_committed(self) -> bool {
        self.replica.last() == self.replica.committed_meta().last()
    }

    /// Whether no client waits for any uncommitted entry. A leader may then [step down](Replica::step_down) at once.
    pub fn has_nothing_to_save(self) -> bool {
        self.replica.core.has_nothing_to_save()
    }

    /// The last index that a receipt may name. It covers every write, and a [`Release`](crate::Release) covers it.
    #[inline]
    pub fn last_shown(self) -> Index {
        self.replica.core.log.last_shown()
    }

    /// The size of the entries in memory.
    pub fn log_bytes(self) -> u64 {
        self.replica.core.log.bytes(Index(0), self.replica.last().index)
    }

    /// The size of the committed and flushed entries that are kept only for lagging followers.
    pub fn retained_bytes(self) -> u64 {
        self.replica.core.log.bytes(Index(0), self.replica.last_retained())
    }

    /// The size of the entries that are not on this replica's disk yet.
    pub fn unflushed_bytes(self) -> u64 {
        self.replica.core.log.bytes(self.replica.core.disk.flushed(), self.replica.last().index)
    }

    /// The size of the entries that are not known to be committed.
    pub fn uncommitted_bytes(self) -> u64 {
        self.replica.core.log.bytes(self.replica.core.log.commit(), self.replica.last().index)
    }

    /// The most committed bytes that are kept for a lagging follower.
    pub fn buffer_bytes(self) -> u64 {
        self.replica.core.buffer_bytes()
    }
}
