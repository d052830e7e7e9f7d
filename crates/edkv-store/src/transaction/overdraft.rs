//! The memory beyond the limit: the little that a consumer group may borrow, and the reserve for durable keys.
//!
//! A group records each entry that it gives out, until the entry is acknowledged. If a full node refused those records,
//! the backlog that filled it could never be worked off. But a pending entry may take more than the entry itself, so the
//! loan is bounded. Whatever frees memory, such as an acknowledgement, repays it.
//!
//! Whoever fills a node, the writes that money rests on should go on. So a transaction that the limit would refuse may use
//! the reserve, if every key that it changes is a durable key. Otherwise any write could bring a durable key along.

use super::{GROWTH_SLACK, Growth, Transaction};
use crate::durable_keys::Matcher;
use crate::effect::{Change, Kind, decode};
use crate::work::Work;

/// How much a shard may owe: one part in so many of its size, or so many bytes if that is more.
#[derive(Clone, Copy)]
pub(crate) struct Overdraft {
    part: usize,
    least_bytes: usize,
}

impl Overdraft {
    /// For `XREADGROUP`.
    pub(crate) const FOR_READS: Self = Self { part: 64, least_bytes: 64 << 10 };
    /// Higher, so that the entries of a dead consumer can be claimed although they have used up the overdraft for reads.
    pub(crate) const FOR_CLAIMS: Self = Self { part: 32, least_bytes: 512 << 10 };
}

/// A transaction's claim on the reserve.
#[derive(Clone, Copy, Default)]
pub(super) struct Reserve<'a> {
    /// By how much durable keys may grow the data, or 0.
    room: usize,
    /// The rule that the keys must match. A durable user's keys need match none.
    pub(super) rule: Option<&'a Matcher>,
}

impl Transaction<'_> {
    /// Runs `write`, which gives entries to a consumer. The memory limit does not refuse it while the overdraft is below
    /// `limit`. One command may pass that, so that no `COUNT` is refused for good.
    pub(crate) fn on_overdraft<T>(&mut self, limit: Overdraft, write: impl FnOnce(&mut Self) -> T) -> T {
        let is_for_memory = matches!(self.context.growth, Growth::UpTo(_) | Growth::Refused(_));
        let may_borrow = is_for_memory && self.overdraft() < limit.least_bytes.max(self.memory_at_start / limit.part);
        let (before, result) = (self.growth, write(self));
        if may_borrow && self.growth > before {
            self.overdrawn += self.growth.abs_diff(before);
            self.growth = before;
        }
        result
    }

    /// The keyspace's overdraft, if the transaction were kept as it is.
    pub(super) fn overdraft(&self) -> usize {
        (self.keyspace.overdraft + self.overdrawn).saturating_add_signed(self.growth.min(0))
    }

    /// Lets durable keys grow the data by `room` bytes, in place of the limit on memory in [`Growth`]. Call this before
    /// [`Self::act_for`].
    pub fn open_reserve(&mut self, room: usize) {
        if self.durable_keys.is_some() && matches!(self.context.growth, Growth::UpTo(_) | Growth::Refused(_)) {
            self.reserve = Reserve { room, rule: self.durable_keys };
        }
    }

    /// Whether the transaction may take `bytes` by using the reserve.
    #[cold]
    pub(super) fn fits_reserve(&self, bytes: usize) -> bool {
        let (Reserve { room, rule }, mut work) = (self.reserve, Work::LIMIT);
        let mut changes = decode::<Change>(&self.scratch.effect).filter(|(change, _)| change.kind != Kind::Once);
        // The transaction drops its rule at the first durable key. A write that changes no key still logs its id.
        let has_met_durable_key = self.durable_keys.is_none();
        room > 0
            && bytes.saturating_sub(GROWTH_SLACK) <= room
            && has_met_durable_key
            && rule.is_none_or(|rule| changes.all(|(change, _)| rule.matches(change.key, &mut work)))
    }
}
