//! Flow control: how fast a leader takes writes, and how fast it sends them. There is no I/O here.
//!
//! A sync waits for every write that its shard took before it. So syncs are quick only while queues are short, and
//! a write that replication cannot keep up with must wait at its client.
//!
//! 1. A replication thread keeps a *limit* for each peer, on the bytes that one shard may have in flight. Once in each
//!    round trip it estimates for how long those bytes queued, and scales the limit so that the next bytes will queue for
//!    [`TARGET_QUEUE`].
//! 2. There is no limit until a queue has stood for an [`INTERVAL`]. A hiccup delays no write.
//! 3. While a shard's uncommitted tail is at the limit of a quorum, its writers wait. In an overload they also wait for
//!    any other voter that is at least half as fast: see `Pacing`. Otherwise one slow follower delays nobody.
//! 4. A connection that writes less than the others does not wait: see [`WriteRate`].
//! 5. Catching up has a limit of its own, which starts at the least, and falls at a shorter queue. But a follower may
//!    always have half as much again as the tail in flight, so it gains on its leader.
//! 6. Heartbeats and votes have a connection of their own, and none of this delays them.
//! 7. A follower whose answers are overdue is sent fewer packets: see `Packets`.
//!
//! The base numbers are in [`tuning`]. Several rules use multiples of those, written beside the rule.

mod fairness;
mod limit;
mod load;
mod pacing;
mod packets;
mod rounds;
mod scaler;
pub mod tuning;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use ed_raft::{NodeId, Time};

pub use self::fairness::WriteRate;
pub(crate) use self::fairness::Writers;
use self::limit::Limit;
pub use self::load::Load;
pub(crate) use self::load::{Sample, Traffic};
pub(crate) use self::pacing::{Bottleneck, Pacing};
pub(crate) use self::packets::Packets;
pub use self::rounds::Rounds;
pub use self::scaler::{Scaler, Utilization};
#[cfg(doc)]
use self::tuning::{INTERVAL, TARGET_QUEUE};
use self::tuning::{MAX_TRANSFERS, PACKET_BYTES};

/// The limits on one replication thread's traffic to each peer. All the thread's shards share them.
#[derive(Debug, Default)]
pub struct Limits {
    limits: BTreeMap<(NodeId, Traffic), Limit>,
    pub(crate) pacing: Pacing,
}

impl Limits {
    /// Takes in a round trip to `peer`. No shard ever has more than `most` bytes in flight.
    pub(crate) fn observe(&mut self, peer: NodeId, sample: Sample, most: u64) {
        let limit = self.limits.entry((peer, sample.traffic)).or_default();
        if sample.traffic == Traffic::CatchUp {
            limit.bytes.get_or_insert(PACKET_BYTES);
            limit.observe(sample, u64::MAX);
            limit.bytes = limit.bytes.min(Some(most));
        } else {
            // Writers that wait for another peer leave this one no queue, so its limit would grow for nothing.
            let ceiling = limit.bytes.filter(|_| self.pacing.spares(sample.sent_at, peer));
            limit.observe(sample, most);
            limit.bytes = limit.bytes.into_iter().chain(ceiling).min();
            let live = self.limits.iter().filter(|((_, traffic), _)| *traffic == Traffic::Live);
            self.pacing.round_trip = live.map(|(_, limit)| limit.round_trip).min().unwrap_or_default();
        }
    }

    /// Trusts less how fast `peer` could catch up before a `silence`. It may be back together with its whole zone.
    pub(crate) fn slow_catch_up(&mut self, peer: NodeId, silence: Range<Time>, lease: Duration) {
        self.limits.entry((peer, Traffic::CatchUp)).and_modify(|limit| limit.decay(silence, lease));
    }

    /// The bytes that one snapshot may have in flight to `peer`. Few shards send one at a time, so their guaranteed share
    /// is taken from all the thread's shards: together, half as much as the live entries to another peer.
    pub(crate) fn snapshot_bytes(&self, peer: NodeId) -> u64 {
        let live = self.limits.iter().filter(|((_, traffic), _)| *traffic == Traffic::Live).map(|(_, it)| it.in_flight);
        let share = live.max().unwrap_or_default() / 2 / MAX_TRANSFERS as u64;
        self.bytes(peer, Traffic::CatchUp).unwrap_or_default().max(share)
    }

    /// The bytes that each shard may have in flight to `peer`, if there is a limit.
    pub(crate) fn bytes(&self, peer: NodeId, traffic: Traffic) -> Option<u64> {
        let limit = self.limits.get(&(peer, traffic)).and_then(|limit| limit.bytes);
        limit.or((traffic == Traffic::CatchUp).then_some(PACKET_BYTES))
    }

    /// The queue that live entries last met on the way to `peer`.
    pub(crate) fn queue(&self, peer: NodeId) -> Duration {
        self.limits.get(&(peer, Traffic::Live)).map_or(Duration::ZERO, |limit| limit.queue)
    }
}
