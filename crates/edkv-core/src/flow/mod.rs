//! Flow control: how fast a leader accepts writes, and how fast the leader sends entries. There is no I/O here.
//!
//! A sync waits for every earlier write in its shard, so syncs are quick only while queues are short. When replication
//! cannot keep up, writes must therefore wait at their clients. `docs/internals/flow-control.md` has the rules.
//!
//! - `load` estimates how much of a round trip was spent in queues.
//! - `limit` turns those estimates into a limit on the bytes in flight to a peer.
//! - `pacing` decides which followers writers wait for, besides a quorum.
//! - `fairness` decides which connections wait.
//! - `rounds`, `rota` and `packets` decide when entries are sent.
//! - `tails` is the node's budget for large writes, and `pacer` keeps a narrow link's queue short.
//! - `housekeeping` decides when expired keys are deleted.
//! - `scaler` decides how many event loops are in use.
//!
//! [`tuning`] has the base numbers. Several rules use multiples of a base number or of the lease.

mod fairness;
mod flushes;
mod housekeeping;
mod limit;
mod load;
mod pacer;
mod pacing;
mod packets;
mod rota;
mod rounds;
mod scaler;
mod tails;
pub mod tuning;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use ed_raft::{LinkTests, NodeId, Time};
use litemap::LiteMap;
use parking_lot::Mutex;

pub use self::fairness::{WriteRate, Writers};
pub use self::flushes::{Flushes, Haste};
pub(crate) use self::housekeeping::{Expiry, KEYS_IN_A_BATCH, Turns};
use self::limit::Limit;
pub use self::load::Load;
pub(crate) use self::load::{Sample, Traffic};
pub use self::pacer::{Confirmations, Pacer};
pub(crate) use self::pacing::{Bottleneck, Pacing};
pub(crate) use self::packets::Packets;
use self::rota::Rota;
pub use self::rounds::{Rounds, beat};
pub use self::scaler::{Scaler, Utilization};
pub use self::tails::TailBudget;
pub(crate) use self::tails::{TailShare, is_large};
use self::tuning::{AWAITED_STEP_BYTES, FAIR_STEP_BYTES, HOME_STEP_BYTES, MAX_TRANSFERS, PACKET_BYTES};

/// A node's tests of its links. Clones share them.
pub type SharedLinkTests = Arc<Mutex<LinkTests>>;

/// The limits on one replication thread's traffic to each peer. The thread's shards share these limits.
#[derive(Debug, Default)]
pub struct Limits {
    limits: LiteMap<(NodeId, Traffic), Limit>,
    pub(crate) pacing: Pacing,
    pub(crate) tails: TailBudget,
    pub(crate) link_tests: SharedLinkTests,
    pub(crate) expiry_turns: Turns,
    pub(crate) rota: Rota,
    /// The least limit on live entries. See [`TailBudget::least_share`].
    pub(crate) least_share: u64,
    /// For each peer, and for its voters and its learners apart: the count that the [`TransferPermit`]s share.
    transfers: LiteMap<(NodeId, bool), Arc<()>>,
}

/// Counts as one of a thread's [`MAX_TRANSFERS`] to a peer, until it is dropped.
pub(crate) struct TransferPermit {
    _count: Arc<()>,
}

impl Limits {
    /// The limits of one of a node's threads. They all share the node's budget for `tails`, and its `link_tests`.
    pub fn sharing(tails: TailBudget, link_tests: SharedLinkTests) -> Self {
        Self { tails, link_tests, ..Self::default() }
    }

    /// The limits of a thread that leads many busy shards, for a simulation that has few.
    pub fn as_with_many_leaders() -> Self {
        Self { rota: Rota::CROWDED, ..Self::default() }
    }

    /// Records a round trip to `peer`, which may be the shard's home. `most` is the largest limit that could have any
    /// effect.
    pub(crate) fn observe(&mut self, peer: NodeId, is_home: bool, sample: Sample, most: u64) {
        let is_awaited = self.pacing.is_bottleneck(sample.sent_at, peer);
        let step = if is_awaited { AWAITED_STEP_BYTES } else { FAIR_STEP_BYTES };
        let limit = self.limits.entry((peer, sample.traffic)).or_default();
        if sample.traffic == Traffic::CatchUp {
            limit.bytes.get_or_insert(PACKET_BYTES);
            limit.observe(sample, if is_home { HOME_STEP_BYTES } else { step }, u64::MAX);
            limit.bytes = limit.bytes.min(Some(most));
        } else {
            // While writers wait for another peer, this peer has no queue. That is no reason to raise the limit.
            let ceiling = limit.bytes.filter(|_| self.pacing.spares(sample.sent_at, peer));
            limit.observe(sample, step, most);
            limit.bytes = limit.bytes.into_iter().chain(ceiling).min();
        }
    }

    /// Lowers the limit for catching up after `peer` was silent. If a whole zone returns, many followers will catch up
    /// over the same link.
    pub(crate) fn slow_catch_up(&mut self, peer: NodeId, silence: Range<Time>, lease: Duration) {
        self.limits.entry((peer, Traffic::CatchUp)).and_modify(|limit| limit.decay(silence, lease));
    }

    /// Allows another snapshot to `peer`, if there is room for one. No peer can take another's permits, and a
    /// learner's copy, which may have a rate limit, cannot take a voter's.
    pub(crate) fn permit_transfer(&mut self, peer: NodeId, is_voter: bool) -> Option<TransferPermit> {
        let count = self.transfers.entry((peer, is_voter)).or_default();
        (Arc::strong_count(count) <= MAX_TRANSFERS).then(|| TransferPermit { _count: count.clone() })
    }

    /// The bytes that one snapshot may have in flight to `peer`. The thread's snapshots to it are guaranteed half of
    /// the live bytes that all shards have in flight to the busiest peer.
    pub(crate) fn snapshot_bytes(&self, peer: NodeId) -> u64 {
        let live = self.limits.iter().filter(|((_, traffic), _)| *traffic == Traffic::Live).map(|(_, it)| it.in_flight);
        let share = live.max().unwrap_or_default() / 2 / MAX_TRANSFERS as u64;
        self.bytes(peer, Traffic::CatchUp).unwrap_or_default().max(share)
    }

    /// The bytes that each shard may have in flight to `peer`, if there is a limit.
    pub(crate) fn bytes(&self, peer: NodeId, traffic: Traffic) -> Option<u64> {
        let limit = self.limits.get(&(peer, traffic)).and_then(|limit| limit.bytes);
        let limit = limit.map(|bytes| if traffic == Traffic::Live { bytes.max(self.least_share) } else { bytes });
        limit.or((traffic == Traffic::CatchUp).then_some(PACKET_BYTES))
    }

    /// The mean of the latest round trips of entries with which `peer` catches up.
    pub(crate) fn catch_up_round_trip(&self, peer: NodeId) -> Duration {
        self.limits.get(&(peer, Traffic::CatchUp)).map_or(Duration::ZERO, |limit| limit.round_trip)
    }

    /// The latest estimate of how long live entries queue on the way to `peer`.
    pub(crate) fn queue(&self, peer: NodeId) -> Duration {
        self.limits.get(&(peer, Traffic::Live)).map_or(Duration::ZERO, |limit| limit.queue)
    }
}
