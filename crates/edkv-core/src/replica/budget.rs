//! What a replica takes of its node's memory, and what it does when the node has none to spare.
//!
//! The host adds up the [`Usage`] of all its replicas, and gives each a [`Budget`]. A replica whose host gives none
//! has no limits but its window.

use ed_raft::{AppendEntries, Body, Entry, Message, Payload};
use edkv_store::{Growth, OUT_OF_MEMORY};

use super::{DISK_FULL, Now, Shard};

/// For how many leases a member's report holds. A member that went down while it was full must not stop writes for good.
pub(super) const REPORT_LEASES: u32 = 5;
const FOLLOWER_OUT_OF_MEMORY: &str = "OOM command not allowed when a follower's used memory > 'maxmemory'.";

/// The bytes that a replica holds. Entries can share memory with keys, and then count twice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// Its keys.
    pub keys: u64,
    /// As a leader, the entries that are speculative or not yet on its disk, and their undo records.
    pub window: u64,
    /// In any role, the entries that are not yet on its disk.
    pub unflushed: u64,
    /// The entries that it keeps for followers that lag.
    pub retained: u64,
    /// The keys so far of a snapshot that is arriving.
    pub incoming: u64,
}

/// The limits on one replica, for now. Each `Option` is `None` while the node has plenty. Most are then the replica's
/// equal part, so that a shard that takes little is never held up by one that takes much.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Budget {
    /// By how much the node's keys may still grow.
    pub free_for_keys: u64,
    /// A write that would take [`Usage::window`] past this is blocked.
    pub window: Option<u64>,
    /// Entries that would take [`Usage::unflushed`] past this are dropped, as a network might drop them. The leader
    /// sends them again.
    pub unflushed: Option<u64>,
    /// [`Usage::retained`] is reduced to this.
    pub retained: Option<u64>,
    /// While a snapshot of more keys than this is being read, writes are blocked. It is set when the process holds more
    /// than all its shares should, for which the usual reason is the old versions that snapshots keep alive.
    pub snapshot: Option<u64>,
    /// Whether a snapshot may begin to arrive in place of keys that the replica has.
    pub may_receive_snapshot: bool,
}

impl Default for Budget {
    fn default() -> Self {
        let (window, unflushed, retained, snapshot) = Default::default();
        Self { free_for_keys: u64::MAX, window, unflushed, retained, snapshot, may_receive_snapshot: true }
    }
}

impl Shard {
    /// The memory that it holds.
    pub fn usage(&self) -> Usage {
        let retained = self.replica.retained_bytes();
        Usage {
            keys: self.store.memory() as u64,
            window: self.leading.map_or(0, |_| self.replica.log_bytes() - retained + self.store.undo_memory() as u64),
            unflushed: self.replica.unflushed_bytes(),
            retained,
            incoming: self.incoming.as_ref().map_or(0, |incoming| incoming.store.memory() as u64),
        }
    }

    /// Sets the limits that hold until the next call.
    pub fn set_budget(&mut self, budget: Budget) {
        self.budget = budget;
        if let Some(bytes) = budget.retained {
            self.replica.limit_retained(bytes);
        }
    }

    /// By how much a write may make the keys grow. A follower must apply whatever commits, so its leader refuses for it.
    pub(super) fn growth(&self, now: Now) -> Growth {
        if self.is_short_of_disk(now) {
            return Growth::MustShrink(DISK_FULL);
        }
        let longest = self.replica.config().lease * REPORT_LEASES;
        let current = self.shortages(now).filter(|&(_, _, age)| age < longest);
        let followers_free = current.filter_map(|(_, shortage, _)| shortage.free_for_keys).min().unwrap_or(u64::MAX);
        match (self.budget.free_for_keys, followers_free) {
            (0, _) => Growth::Refused(OUT_OF_MEMORY),
            (_, 0) => Growth::Refused(FOLLOWER_OUT_OF_MEMORY),
            (own, theirs) => Growth::UpTo(own.min(theirs) as usize),
        }
    }

    /// The most that a write may allocate. While a snapshot is read, a write frees nothing. So if the budget is
    /// exceeded, writes go at the pace at which the snapshot lets go of old versions.
    pub(super) fn memory_room(&self) -> usize {
        if self.budget.snapshot.is_some_and(|limit| self.store.memory() as u64 > limit) && self.store.has_snapshot() {
            return 0;
        }
        self.budget.window.map_or(usize::MAX, |limit| limit.saturating_sub(self.usage().window) as usize)
    }

    /// Turns an append into a heartbeat, if the disk or the store is so far behind that there is no memory for the
    /// entries, or if the log is paused.
    pub(super) fn drop_excess_entries(&self, message: &mut Message) {
        let Body::AppendEntries(AppendEntries { entries, .. }) = &mut message.body else { return };
        let would_pass = |held: u64, limit: u64| held + entries.iter().map(Entry::size).sum::<u64>() > limit;
        let has_data = || entries.iter().any(|entry| matches!(entry.payload, Payload::Data(_)));
        // Entries that are not yet applied count as retained, but cannot be given up.
        let retained = self.budget.retained.filter(|_| !self.is_store_current());
        if self.budget.unflushed.is_some_and(|limit| would_pass(self.replica.unflushed_bytes(), limit))
            || retained.is_some_and(|limit| would_pass(self.replica.retained_bytes(), limit))
            || (self.disk_limits.pause.is_some() && has_data())
        {
            entries.clear();
        }
    }
}
