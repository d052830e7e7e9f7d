//! A replica's memory use, and its limits when the node is short of memory.
//!
//! The host sums the [`Usage`] of its replicas, and gives each replica a [`Budget`]. Without a budget, only the window
//! limits a replica.
//!
//! While a quorum has plenty of room, one node's full memory does no more harm than a dead node: a full leader hands
//! over, and a follower that the keys no longer fit is *left behind*. Otherwise the fullest member limits the keys. Nodes
//! that fill up together thus keep all their copies.

use ed_raft::{Entries, NodeId, Time};
use edkv_store::{Growth, OUT_OF_MEMORY};

use super::Gate;
use crate::replica::Shortage;

/// Over budget, writes may still add one part in so many of a shard's size to what its snapshots keep alive.
const LEEWAY_DIVISOR: usize = 64;
/// The least leeway of a shard that is larger than this. It covers the nodes of the table that one write copies.
const LEAST_LEEWAY_BYTES: usize = 64 << 10;
/// A node that could not take the largest value is full.
const FULL_BELOW_BYTES: u64 = edkv_wire::MAX_VALUE_BYTES as u64;
/// A node has plenty of room if its keys could grow by one part in so many.
const PLENTY_DIVISOR: u64 = 8;
/// A leader fills up before its followers do, and their reports lag. It gives them this many leases to report the same.
const LEASES_TO_STAY_FULL: u32 = 2;
const FOLLOWER_OUT_OF_MEMORY: &str = "OOM command not allowed when a follower's used memory > 'maxmemory'.";

/// A replica's memory use, in bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// The keys and values, and the changes that the feed keeps.
    pub keys: u64,
    /// The part of `keys` that the feed takes.
    pub feed: u64,
    /// The part of `keys` that defragmenting may free.
    pub slack: u64,
    /// On a leader, the entries that are speculative or unflushed, and their undo records.
    pub window: u64,
    /// In any role, the entries that are not on disk yet. A deleted replica will flush none.
    pub unflushed: u64,
    /// The entries kept for lagging followers, and for backups.
    pub retained: u64,
    /// The keys of an incoming snapshot, including those that have not arrived yet.
    pub incoming: u64,
    /// The same as `keys`, if the shard has other replicas. The keys would stay until a whole snapshot had arrived.
    pub replaceable: u64,
}

/// The current memory limits of one replica. Each `Option` is `None` while the node has enough memory. Otherwise most
/// limits are an equal share for each replica, so that a busy shard never blocks a quiet one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Budget {
    /// How many more bytes the node's keys may take.
    pub free_for_keys: u64,
    /// How many bytes durable keys may take beyond those.
    pub free_in_reserve: u64,
    /// The most that this node wants a feed to keep, whatever `feed.keep` says. While the shard says `OOM`, also the
    /// most that its feed holds.
    pub feed: u64,
    /// The shard's leader reduces the feed to this. The host sets this while the feeds together exceed their share of memory or disk.
    pub crowded_feed: Option<u64>,
    /// A write that would raise [`Usage::window`] above this is blocked.
    pub window: Option<u64>,
    /// Incoming entries that would raise [`Usage::unflushed`] above this are dropped. The leader resends them.
    pub unflushed: Option<u64>,
    /// [`Usage::retained`] is reduced to this.
    pub retained: Option<u64>,
    /// Writes are blocked, after a little leeway, while a snapshot of a shard larger than this is being read. The host
    /// sets this when the process exceeds its total budget, usually because snapshots keep old values alive.
    pub snapshot: Option<u64>,
    /// What the snapshots that arrive at the node may take between them, beside the keys that they will replace.
    pub free_for_snapshots: u64,
    /// How much of that is taken, by this replica too.
    pub incoming: u64,
}

impl Default for Budget {
    fn default() -> Self {
        let (window, unflushed, retained, snapshot) = Default::default();
        Self {
            free_for_keys: u64::MAX,
            free_in_reserve: 0,
            feed: u64::MAX,
            crowded_feed: None,
            window,
            unflushed,
            retained,
            snapshot,
            free_for_snapshots: u64::MAX,
            incoming: 0,
        }
    }
}

impl Budget {
    /// Whether the only limit on a client's command is `free_for_keys`, and some of that is left.
    #[inline]
    pub(crate) fn is_calm(&self) -> bool {
        self.free_for_keys > 0 && self.window.is_none() && self.retained.is_none() && self.snapshot.is_none()
    }
}

/// Which of the limits on leading a node has reached, if its keys may grow by `free` bytes.
pub(in crate::replica) fn fullness(free: u64) -> [bool; 3] {
    [1, FULL_BELOW_BYTES, 2 * FULL_BELOW_BYTES].map(|least| free < least)
}

impl Gate<'_> {
    /// See [`Usage::window`].
    pub(in crate::replica) fn window_bytes(&self) -> u64 {
        self.replica.log().log_bytes() - self.replica.log().retained_bytes() + self.store.undo_memory() as u64
    }

    /// See [`Usage::incoming`].
    pub(in crate::replica) fn incoming_bytes(&self) -> u64 {
        self.incoming.map_or(0, |it| it.expected_bytes.max(it.store.memory() as u64))
    }

    /// How much a write may grow the keys. A follower must apply every committed entry, so the leader also enforces the
    /// limits of the followers that it cannot spare.
    pub(super) fn growth(&self) -> Growth {
        if let Some(growth) = self.growth_on_disk() {
            return growth;
        }
        match (self.budget.free_for_keys, self.free_on_followers()) {
            (0, _) => Growth::Refused(OUT_OF_MEMORY),
            (_, 0) => Growth::Refused(FOLLOWER_OUT_OF_MEMORY),
            (own, theirs) => Growth::UpTo(own.min(theirs.saturating_sub(self.ledger.unreported.bytes())) as usize),
        }
    }

    /// The same as [`Self::growth`], for a write to durable keys. Each node must have room for it, in its reserve or not.
    #[cold]
    pub(in crate::replica) fn room_for_durable_keys(&self) -> usize {
        let free = |it: Shortage| Some(it.free_for_keys?.saturating_add(it.free_in_reserve));
        let theirs = self.needed_shortages().filter_map(free).min();
        let own = self.budget.free_for_keys.saturating_add(self.budget.free_in_reserve);
        own.min(theirs.unwrap_or(u64::MAX).saturating_sub(self.ledger.unreported.bytes())) as usize
    }

    /// Whether new keys get `OOM`.
    pub(in crate::replica) fn is_out_of_memory(&self) -> bool {
        self.budget.free_for_keys == 0 || self.free_on_followers() == 0
    }

    /// How much the keys may grow on the fullest follower that the group cannot spare.
    #[inline]
    fn free_on_followers(&self) -> u64 {
        self.needed_shortages().filter_map(|it| it.free_for_keys).min().unwrap_or(u64::MAX)
    }

    fn needed_shortages(&self) -> impl Iterator<Item = Shortage> {
        self.limiting_shortages().filter(|&(id, _)| !self.can_spare_memory_of(id)).map(|(_, it)| it)
    }

    /// The reports of the followers whose memory limits writes. A follower that has stopped storing the log is as good as
    /// dead: no delete could free its memory, and no write takes any.
    pub(super) fn limiting_shortages(&self) -> impl Iterator<Item = (NodeId, Shortage)> {
        self.shortages().filter(|&(id, _)| self.now < self.limits_memory_until(id))
    }

    /// When follower `id` will count as having stopped, unless it stores more of the log.
    pub(super) fn limits_memory_until(&self, id: NodeId) -> Time {
        self.replica.peers().advanced_at(id).map_or(Time::NEVER, |at| at + self.report_lifetime())
    }

    /// How much the keys may grow on member `id`, if there is a limit.
    fn free_for_keys(&self, id: NodeId) -> Option<u64> {
        if id == self.replica.id() {
            Some(self.budget.free_for_keys)
        } else {
            self.reports.shortage_of(id)?.free_for_keys
        }
    }

    /// Whether member `id` has plenty of room, judging by this shard's size and the node's number of replicas.
    fn has_plenty_of_memory(&self, id: NodeId) -> bool {
        self.free_for_keys(id)
            .is_none_or(|free| Some(self.store.memory() as u64) <= self.most_keys_with_plenty(id, free))
    }

    /// The largest size of this shard at which `free` bytes are plenty for member `id`, if they ever are.
    pub(super) fn most_keys_with_plenty(&self, id: NodeId, free: u64) -> Option<u64> {
        (free >= 2 * FULL_BELOW_BYTES)
            .then(|| free.saturating_mul(PLENTY_DIVISOR) / self.reports.replicas_of(id).max(1))
    }

    /// Whether the group can do without member `id`'s memory: a quorum has plenty, and is storing the log.
    fn can_spare_memory_of(&self, id: NodeId) -> bool {
        !self.has_plenty_of_memory(id) && self.has_quorum_that(|id| self.has_plenty_of_memory(id))
    }

    /// Whether follower `id` gets no entries, because the keys would not fit its memory.
    pub(super) fn is_left_behind_for_memory(&self, id: NodeId) -> bool {
        let most =
            self.free_for_keys(id).zip(self.reports.data_bytes_of(id)).map(|(free, data)| data.saturating_add(free));
        most.is_some_and(|most| self.data_bytes() > most) && self.can_spare_memory_of(id)
    }

    /// A follower's side of [`Self::is_left_behind_for_memory`]: whether its leader's keys would not fit here.
    pub(in crate::replica) fn lacks_memory_to_catch_up(&self) -> bool {
        let leaders = self.replica.leader().and_then(|id| self.reports.data_bytes_of(id));
        let most = self.data_bytes().saturating_add(self.budget.free_for_keys);
        self.incoming.is_none() && leaders.is_some_and(|bytes| bytes > most)
    }

    /// Whether member `id` should not lead, because another would take more keys. A leader stays until it is quite full.
    pub(in crate::replica) fn is_too_full_to_lead(&self, id: NodeId) -> bool {
        let least = if id == self.replica.id() { FULL_BELOW_BYTES } else { 2 * FULL_BELOW_BYTES };
        self.free_for_keys(id).is_some_and(|free| free < least) && self.can_spare_memory_of(id)
    }

    pub(super) fn too_full_since(&self) -> Option<Time> {
        let is_too_full = self.replica.leading().is_some() && self.is_too_full_to_lead(self.replica.id());
        is_too_full.then(|| self.ledger.too_full_since.unwrap_or(self.now))
    }

    /// Whether this leader should hand over to a replica that has more memory.
    pub(super) fn should_leave_full_memory(&self) -> bool {
        self.too_full_since().is_some_and(|since| self.now - since >= self.replica.config().lease * LEASES_TO_STAY_FULL)
    }

    /// The most bytes that a write may allocate. While a snapshot is being read, a write frees nothing. So over budget,
    /// writes proceed only as fast as the snapshot releases old values, and a slow follower's snapshot is abandoned.
    pub(super) fn memory_room(&self) -> usize {
        if self.awaits_reports() {
            return 0;
        }
        let room = self.budget.window.map_or(usize::MAX, |limit| limit.saturating_sub(self.window_bytes()) as usize);
        room.min(self.leeway().unwrap_or(usize::MAX))
    }

    /// What writes may still keep alive, if that is limited. Something else may have taken the node over its budget. A
    /// shard whose writes cost little then has no reason to stop them, or to give up a transfer.
    pub(super) fn leeway(&self) -> Option<usize> {
        self.keeps_too_much_alive().then(|| {
            let least = if self.store.memory() > LEAST_LEEWAY_BYTES { LEAST_LEEWAY_BYTES } else { 0 };
            least.max(self.store.memory() / LEEWAY_DIVISOR).saturating_sub(self.ledger.leeway_used)
        })
    }

    pub(in crate::replica) fn keeps_too_much_alive(&self) -> bool {
        self.budget.snapshot.is_some_and(|limit| self.store.memory() as u64 > limit) && self.store.has_snapshot()
    }

    /// Whether to accept a snapshot of `bytes`. Any number may arrive that fit beside the old keys. A single one need
    /// only fit once its old keys are gone, or a node that is just over its share could never catch up. A
    /// checkpoint of `checkpoint_bytes` that is being written counts as another snapshot.
    pub(in crate::replica) fn has_room_for_snapshot(&self, bytes: u64, checkpoint_bytes: u64) -> bool {
        let others = self.budget.incoming.saturating_sub(self.incoming_bytes()) + checkpoint_bytes;
        // Two stores of the same keys differ a little in size.
        let replaced = if others == 0 { self.data_bytes() / 8 * 9 } else { 0 };
        bytes.saturating_add(others).saturating_sub(replaced) <= self.budget.free_for_snapshots
    }

    /// Whether a follower must drop `entries`: its log is paused, or a checkpoint or its unflushed or unapplied backlog
    /// leaves no memory for them.
    pub(in crate::replica) fn has_no_room_for(&self, entries: &Entries, is_applied: bool) -> bool {
        let (replica, config) = (self.replica, self.replica.config());
        let would_pass = |held: u64, limit: u64| held + entries.size() > limit;
        let has_data = || entries.writes().next().is_some();
        // Unapplied entries count as retained, but cannot be freed.
        let is_far_behind = || {
            self.budget.retained.is_some_and(|limit| would_pass(replica.log().retained_bytes(), limit))
                || replica.log().log_bytes() > config.window.bytes.saturating_add(replica.log().buffer_bytes())
        };
        self.budget.unflushed.is_some_and(|limit| would_pass(replica.log().unflushed_bytes(), limit))
            || (!is_applied && is_far_behind())
            || ((self.disk_limits.pause.is_some() || self.keeps_too_much_alive()) && has_data())
    }
}
