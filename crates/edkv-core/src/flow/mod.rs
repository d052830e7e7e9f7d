//! Flow control: how fast a leader accepts writes, and how fast the leader sends entries. There is no I/O here.
//!
//! A sync waits for every earlier write in its shard, so syncs are quick only while queues are short. When replication
//! cannot keep up, writes must therefore wait at their clients. `docs/internals/flow-control.md` has the rules.
//!
//! A replica knows only its thread's [`Flow`], which has the rules behind it:
//!
//! - `load` estimates how much of a round trip was spent in queues.
//! - `limit` turns those estimates into a limit on the bytes in flight to a peer.
//! - `pacing` decides which followers writers wait for, besides a quorum.
//! - `catching_up` decides which shards bring a follower up to date, and how fast.
//! - `fairness` decides which connections wait.
//! - `rounds`, `beat`, `rota` and `packets` decide when entries are sent, and `flushes` when they are stored.
//! - `tails` is the node's budget for large writes, and `pacer` keeps a narrow link's queue short.
//! - `starvation` gives a turn to a write that other shards leave no memory.
//! - `housekeeping` decides when expired keys are deleted.
//! - `scaler` decides how many event loops are in use.
//!
//! [`tuning`] has the base numbers. Several rules use multiples of a base number or of the lease.

mod beat;
mod catching_up;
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
mod starvation;
mod tails;
pub mod tuning;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use ed_raft::{Config, LinkChecks, NodeId, Time};
use fastrand::Rng;
use litemap::LiteMap;
use parking_lot::Mutex;

pub use self::beat::{Beat, Nearest};
use self::catching_up::CatchingUp;
pub(crate) use self::catching_up::{Need, Place, Request};
pub use self::fairness::{WriteRate, Writers};
use self::flushes::Flushes;
pub use self::flushes::Haste;
pub(crate) use self::housekeeping::{Expiry, KEYS_IN_A_BATCH, Turns};
use self::limit::Limit;
pub use self::load::Load;
pub(crate) use self::load::{Sample, Traffic};
pub use self::pacer::{Confirmations, Pacer};
pub(crate) use self::pacing::Bottleneck;
use self::pacing::Pacing;
pub(crate) use self::packets::Packets;
use self::rota::Rota;
pub use self::rounds::Rounds;
pub use self::scaler::{Scaler, Utilization};
pub(crate) use self::starvation::Starved;
pub use self::tails::TailBudget;
pub(crate) use self::tails::{TailShare, is_large};
use self::tuning::{
    AWAITED_STEP_BYTES, FAIR_STEP_BYTES, HOME_STEP_BYTES, MAX_CATCHING_UP, MAX_TRANSFERS, MOST_SHARES, PACKET_BYTES,
};

/// A node's tests of its links. Clones share them.
pub type SharedLinkChecks = Arc<Mutex<LinkChecks>>;

/// The flow control of one replication thread, which the thread's shards share.
///
/// *Observations* go in, by the `note_` methods. Out come *allowances*, of bytes and of snapshots, and the *times* of
/// the next round, deletion and flush.
#[derive(Debug, Default)]
pub struct Flow {
    limits: LiteMap<(NodeId, Traffic), Limit>,
    /// The least limit on live entries. See [`TailBudget::least_share`].
    least_share: u64,
    pacing: Pacing,
    tails: TailBudget,
    catching_up: CatchingUp,
    rota: Rota,
    expiry_turns: Turns,
    flushes: Flushes,
    nearest: Nearest,
    pub(crate) link_checks: SharedLinkChecks,
}

impl Flow {
    /// The flow of one of a node's threads. They all share the node's budget for `tails`, and its `link_checks`.
    pub fn sharing(tails: TailBudget, link_checks: SharedLinkChecks) -> Self {
        Self { tails, link_checks, ..Self::default() }
    }

    /// The flow of a thread that leads many busy shards, for a simulation that has few.
    pub fn as_with_many_leaders() -> Self {
        Self { rota: Rota::CROWDED, ..Self::default() }
    }
}

/// Observations.
impl Flow {
    /// Begins a leader's round. Its writers may have `waited_for` something since its last.
    pub(crate) fn note_round(
        &mut self,
        now: Time,
        waited_for: Option<Bottleneck>,
        is_memory_short: bool,
        config: &Config,
    ) {
        if is_memory_short {
            self.tails.note_short_memory(now, config);
        }
        self.least_share = self.tails.least_share(now, config);
        if let Some(bottleneck) = waited_for {
            self.pacing.note_wait(now, bottleneck, config);
        }
    }

    /// Records a round trip to `peer`, which may be the shard's home. `most` is the largest limit that could have any
    /// effect.
    pub(crate) fn note_round_trip(&mut self, peer: NodeId, is_home: bool, sample: Sample, most: u64) {
        self.nearest.note(sample.sent_at, sample.shortest);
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

    /// Records the bytes that one shard has `sent` to `peer`, and has `committed`, since its last round.
    pub(crate) fn note_progress(&mut self, now: Time, peer: NodeId, sent: u64, committed: u64, config: &Config) {
        self.pacing.count(now, peer, sent, committed, config);
    }

    /// Lowers the limit for catching up after `peer` was silent. If a whole zone returns, many followers will catch up
    /// over the same link.
    pub(crate) fn note_silence(&mut self, peer: NodeId, silence: Range<Time>, lease: Duration) {
        self.limits.entry((peer, Traffic::CatchUp)).and_modify(|limit| limit.decay(silence, lease));
    }

    /// Records who may be waiting for the flushes of a shard that was just polled.
    #[inline]
    pub(crate) fn note_haste(&mut self, now: Time, haste: Haste) {
        self.flushes.note(now, haste);
    }

    /// Records that somebody on this node waited for a round at `time`.
    pub(crate) fn note_awaited(&mut self, time: Time) {
        self.flushes.note_wait(time);
    }
}

/// Allowances.
impl Flow {
    /// The bytes that each shard may have in flight to `peer`, if there is a limit.
    pub(crate) fn bytes(&self, peer: NodeId, traffic: Traffic) -> Option<u64> {
        let limit = self.limits.get(&(peer, traffic)).and_then(|limit| limit.bytes);
        let limit = limit.map(|bytes| if traffic == Traffic::Live { bytes.max(self.least_share) } else { bytes });
        limit.or((traffic == Traffic::CatchUp).then_some(PACKET_BYTES))
    }

    /// The bytes that one snapshot may have in flight to `peer`. The thread's snapshots to it are guaranteed half of
    /// the live bytes that all shards have in flight to the busiest peer.
    pub(crate) fn snapshot_bytes(&self, peer: NodeId) -> u64 {
        let live = self.limits.iter().filter(|((_, traffic), _)| *traffic == Traffic::Live).map(|(_, it)| it.in_flight);
        let share = live.max().unwrap_or_default() / 2 / MAX_TRANSFERS as u64;
        self.bytes(peer, Traffic::CatchUp).unwrap_or_default().max(share)
    }

    /// Takes or keeps a `place` in the queue for catching up. Returns whether the shard has a permit.
    pub(crate) fn ask_for_permit(&mut self, now: Time, request: Request, place: &mut Option<Place>) -> bool {
        self.catching_up.ask(now, request, place)
    }

    /// Whether some shard waits for a permit to send `peer` what it has `need` of.
    pub(crate) fn has_queue_for(&self, peer: NodeId, need: Need) -> bool {
        self.catching_up.waiting_for(peer, need) > 0
    }

    /// How many shards' [bytes](Self::bytes) a shard with a permit may have in flight: its own, and some of those that wait.
    pub(crate) fn shares_of_a_permit(&self, peer: NodeId, need: Need) -> u64 {
        (1 + self.catching_up.waiting_for(peer, need) / MAX_CATCHING_UP).min(MOST_SHARES) as u64
    }

    /// A new leader's part of the node's budget for large writes.
    pub(crate) fn share_of_tails(&self, shard: u32) -> TailShare {
        TailShare::new(&self.tails, shard)
    }

    /// Whether some writer has had to wait within the last lease.
    pub(crate) fn is_overloaded(&self, now: Time) -> bool {
        self.pacing.is_overloaded(now)
    }

    /// Whether heavy writers wait for `peer`, and not only for a quorum.
    pub(crate) fn is_paced_to(&self, peer: NodeId) -> bool {
        self.pacing.applies_to(peer)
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

/// Times.
impl Flow {
    /// The next turn of a leader that has just had a round. See [`Rota::book`].
    pub(crate) fn book_turn(&mut self, now: Time, last_round: Time, config: &Config, rng: &mut Rng) -> Time {
        self.rota.book(now, last_round, config, rng)
    }

    /// Charges a step of catching up, of so many `bytes` to `peer`. Returns when the shard may take its next. The thread's
    /// `load` slows the steps, unless writers wait for them.
    pub(crate) fn spend_step(&mut self, now: Time, peer: NodeId, bytes: u64, load: Load) -> Time {
        self.catching_up.spend(now, bytes, if self.is_paced_to(peer) { Duration::ZERO } else { load.busy() })
    }

    /// Call after each round. Returns the shards that have been given a permit to catch up, which are due at once.
    pub fn take_called(&mut self) -> Vec<u32> {
        self.catching_up.take_called()
    }

    /// The thread's turns at deleting expired keys, which each leader's [`Expiry`] takes.
    pub(crate) fn expiry_turns(&mut self) -> &mut Turns {
        &mut self.expiry_turns
    }

    /// What the node's [`Beat`] needs to know of this thread's round trips.
    pub fn nearest(&self) -> Nearest {
        self.nearest
    }

    /// See [`Load::is_unawaited`].
    pub(crate) fn is_unawaited(&self, now: Time) -> bool {
        self.flushes.is_unawaited(now)
    }

    /// Call after each round, with the `bytes` of the thread's records. Returns until when to keep them, if at all.
    pub fn put_off_flush(&mut self, now: Time, bytes: usize, beat: Duration) -> Option<Time> {
        self.flushes.put_off(now, bytes, beat)
    }
}
