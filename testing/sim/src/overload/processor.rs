//! The processor of a node's replication thread: one queue for its peers' packets and its own rounds.

use std::time::Duration;

use ed_raft::Time;
use edkv_core::flow::tuning::{SHORTEST_BATCH, TARGET_UTILIZATION};
use edkv_core::flow::{Load, Utilization};

use super::network::Queue;

#[derive(Default)]
pub(super) struct Processor {
    /// A round costs as much as an empty packet. Without a rate, work takes no time.
    pub(super) queue: Queue,
    /// The part of a core that other programs take. The node's work is slow for it, but the node does not count as busy.
    pub(super) stolen: f32,
    utilization: Utilization,
    awake_since: Time,
    /// For how long it worked before its last rest.
    previous_spell: Duration,
}

impl Processor {
    /// When the work on so many `bytes`, which arrives at `now`, is done.
    pub(super) fn work(&mut self, now: Time, bytes: u64) -> Time {
        if self.queue.rate.is_none() {
            return now;
        }
        let free_at = self.queue.empty_at;
        if now - free_at >= SHORTEST_BATCH {
            (self.previous_spell, self.awake_since) = (free_at - self.awake_since, now);
        }
        let done_at = self.queue.pass(now, bytes);
        self.utilization = self.utilization.followed_by(0.0, free_at.max(now)).followed_by(1.0 - self.stolen, done_at);
        done_at
    }

    /// The load that the server would report, after a flush of `bytes` that took `flush`.
    pub(super) fn load(&self, now: Time, (flush, bytes): (Duration, u64)) -> Load {
        let awake = self.previous_spell.max(self.queue.empty_at.min(now) - self.awake_since);
        let load = if self.utilization.as_of(now) > TARGET_UTILIZATION { Load::saturated } else { Load::starved };
        load(awake, flush, bytes)
    }
}
