//! A shard's part of [`Pacing`](crate::flow::Pacing): how much heavy writers may add for each follower that they wait for.
//!
//! A follower that keeps up gives *credit* for the room under its own limit, as a quorum does. A follower with a backlog
//! beyond that gives one byte for every three that its responses let through, so the backlog shrinks whatever the
//! bottleneck is. That holds for a snapshot too, so the log that the follower needs afterwards is still in memory.
//! A new home that the shard [drains for](Shard::drain_for_home) gives no credit.

use ed_raft::{FollowerState, NodeId};
use smallvec::SmallVec;

use super::{Now, Shard};
use crate::flow::{Bottleneck, Limits, Traffic};

/// A leader's credits, as of its last poll.
#[derive(Debug, Default)]
pub(super) struct Credits {
    /// The bytes that each paced-to follower allows. Light writers and large writes can take a credit below zero.
    bytes: SmallVec<[(NodeId, i64); 4]>,
}

impl Credits {
    /// A follower whose credit is used up, once so many more bytes have been `written`.
    pub(super) fn exhausted(&self, written: u64) -> Option<Bottleneck> {
        let least = self.bytes.iter().min_by_key(|(_, credit)| credit);
        least.filter(|(_, credit)| *credit <= written as i64).map(|&(id, _)| Bottleneck::Follower(id))
    }
}

impl Shard {
    /// The backlog at which writers wait for follower `id`, if they are paced to that follower.
    pub(super) fn paced_limit(&self, id: NodeId, limits: &Limits) -> Option<u64> {
        let can_keep_up = || self.replica.membership().is_voter(id) && self.short_disk_of(id).is_none();
        let limit = self.flow.limit.filter(|_| limits.pacing.applies_to(id) && can_keep_up())?;
        Some(limit.min(limits.bytes(id, Traffic::Live).unwrap_or(limit)))
    }

    /// The bytes that follower `id` may have in flight if writers are paced to it, and otherwise 0. This is more than
    /// writers may add, so that the follower gains. The quorum's limit has no say: it cannot grow while writers wait
    /// for the follower.
    pub(super) fn paced_share(&self, id: NodeId, limits: &Limits) -> u64 {
        self.paced_limit(id, limits).map_or(0, |limit| limits.bytes(id, Traffic::Live).unwrap_or(limit) * 3 / 2)
    }

    /// Ends a poll that found the followers as they were `before`, and so many bytes `written` since the last poll.
    pub(super) fn update_credits(
        &mut self,
        now: Now,
        before: &[(FollowerState, Traffic)],
        [written, committed]: [u64; 2],
        limits: &mut Limits,
    ) {
        let old = std::mem::take(&mut self.flow.credits);
        for (after, (before, _)) in self.replica.followers().zip(before) {
            let snapshot_bytes = self.take_snapshot_bytes(after.id);
            let sent = after.in_flight_bytes - before.in_flight_bytes + snapshot_bytes.unwrap_or(0);
            limits.pacing.count(now.time, after.id, sent, committed, self.replica.config());
            if self.flow.draining_for == Some(after.id) {
                self.flow.credits.bytes.push((after.id, 0));
                continue;
            }
            let Some(limit) = self.paced_limit(after.id, limits) else { continue };
            let credit = match after.unsent_bytes.map(|unsent| after.in_flight_bytes + unsent) {
                Some(backlog) if backlog < limit => (limit - backlog) as i64,
                // A follower whose snapshot has yet to begin could give no credit.
                None if snapshot_bytes.is_none() => continue,
                _ => {
                    let earlier = old.bytes.iter().find(|(id, _)| *id == after.id).map_or(0, |&(_, credit)| credit);
                    earlier + sent as i64 / 3 - written as i64
                }
            };
            self.flow.credits.bytes.push((after.id, credit));
        }
    }
}
