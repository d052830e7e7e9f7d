//! A connection, as the possible *heir* of watches that its client began on other connections.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use ed_raft::Time;

/// About what one slot takes in the map.
const BYTES_PER_SLOT: usize = 24;

/// Which [orphaned watches](super::Shard::judge_transaction) may still be those of a connection's client.
#[derive(Default)]
pub struct Heir {
    pub(super) connected_at: Time,
    /// When the present transaction arrived, if another node has forwarded it.
    forwarded_at: Option<Time>,
    /// The client has ended every watch that it had before this time.
    pub(super) unwatched_at: Option<Time>,
    /// The same for single slots, where a transaction has ended the watch. A cluster client has a watch for each node, so
    /// one transaction does not end them all. Each slot comes with its shard.
    settled: BTreeMap<(u32, u16), Time>,
    /// The digest of the last transaction that has failed as the repeat of an abort, and when it did.
    pub(super) last_repeat: Option<(u32, Time)>,
}

impl Heir {
    /// A new connection.
    pub fn new(connected_at: Time) -> Self {
        Self { connected_at, ..Self::default() }
    }

    /// The next transaction is that of a client which has been connected to another node since `connected_at`.
    pub fn stand_in(&mut self, connected_at: Time, now: Time) {
        (self.connected_at, self.forwarded_at) = (connected_at, Some(now));
    }

    /// Whether [`Self::stand_in`] has been called.
    pub fn is_stand_in(&self) -> bool {
        self.forwarded_at.is_some()
    }

    /// When the client connected.
    pub fn connected_at(&self) -> Time {
        self.connected_at
    }

    /// Another connection's watch may be the client's if it began before this time. A client that is forwarded may have a
    /// connection of its own to this node.
    pub(super) fn inherits_before(&self) -> Time {
        self.forwarded_at.unwrap_or(self.connected_at)
    }

    /// The client has sent `UNWATCH`.
    pub fn note_unwatch(&mut self, now: Time) {
        self.unwatched_at = Some(now);
    }

    /// Whether the client has ever sent `UNWATCH`.
    pub fn has_unwatched(&self) -> bool {
        self.unwatched_at.is_some()
    }

    /// A transaction has ended any watch that the client had in `slot` by this time.
    pub fn settle(&mut self, shard: u32, slot: u16, at: Time) {
        self.settled.entry((shard, slot)).and_modify(|latest| *latest = at.max(*latest)).or_insert(at);
    }

    /// When the client last ended any watch that it had in `slot`.
    pub fn settled_at(&self, shard: u32, slot: u16) -> Option<Time> {
        self.settled.get(&(shard, slot)).copied().max(self.unwatched_at)
    }

    /// The heap memory.
    #[inline]
    pub fn memory(&self) -> usize {
        self.settled.len() * BYTES_PER_SLOT
    }

    /// Whether the client has ended its watch in any of `slots` `since` then.
    pub(super) fn has_settled(&self, shard: u32, slots: RangeInclusive<u16>, since: Time) -> bool {
        let mut settled = self.settled.range((shard, *slots.start())..=(shard, *slots.end()));
        self.unwatched_at >= Some(since) || settled.any(|(_, &at)| at >= since)
    }
}
