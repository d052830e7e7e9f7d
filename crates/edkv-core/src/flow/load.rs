//! Estimating how much of a round trip was spent in queues.
//!
//! A long round trip does not prove that there is a queue. The network may jitter, a disk may be slow, or other
//! programs may have the processor, and making writers wait would shorten none of those delays. So a delay counts as a
//! queue only as far as a busy node explains the delay, or as far as the delay exceeds plausible jitter.

use std::time::Duration;

use ed_raft::Time;
use serde::{Deserialize, Serialize};

use super::tuning::{BATCH_INTERVAL, FLUSH_BYTES, INTERVAL, SHORTEST_BATCH, TARGET_QUEUE};

/// How busy a node is. A leader and its followers report their nodes' loads to each other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    /// An upper bound on how long work has queued in the node.
    busy: Duration,
    /// The part of `busy` that one batch may explain, and that is no queue.
    burst: Duration,
    /// The delay in the node that fewer writes would not shorten.
    latency: Duration,
    /// The part of `latency` that exceeds twice the target. It is subtracted from delays, so that a slow disk is not
    /// mistaken for a queue.
    slow_flushes: Duration,
    /// Whether nobody has lately waited for the thread's shards, so that their followers may [put off](super::Flow::put_off_flush) flushes.
    pub is_unawaited: bool,
}

impl Load {
    /// The load of a node whose replication has had no rest for `awake`, and whose last flush wrote `bytes` and took
    /// `flush`. Clients may fill all the rest of a thread's time, and that is no queue of entries.
    pub fn new(awake: Duration, flush: Duration, bytes: u64) -> Self {
        let latency = flush.mul_f64(FLUSH_BYTES as f64 / bytes.max(FLUSH_BYTES) as f64);
        // An entry may wait for one flush to end, and then for its own.
        let slow_flushes = (2 * latency).saturating_sub(2 * TARGET_QUEUE);
        Self { busy: awake + 2 * (flush - latency), latency: 2 * latency, slow_flushes, ..Self::default() }
    }

    /// Like [`Self::new`], for a thread whose core is full. Entries come in a burst every [`BATCH_INTERVAL`], and a thread
    /// that finishes each burst before the next keeps up. A limit would only divide the same puts into more rounds.
    pub fn saturated(awake: Duration, flush: Duration, bytes: u64) -> Self {
        Self { burst: awake.min(BATCH_INTERVAL), ..Self::new(awake, flush, bytes) }
    }

    /// Like [`Self::new`], for a thread that uses little processor time. Such a thread stays awake only for small
    /// tasks, or because other programs have the processor, so `awake` counts as latency.
    pub fn starved(awake: Duration, flush: Duration, bytes: u64) -> Self {
        let disk = Self::new(Duration::ZERO, flush, bytes);
        Self { latency: disk.latency + awake, ..disk }
    }

    /// For how long work has lately waited in the node, even within one batch.
    pub(super) fn busy(self) -> Duration {
        self.busy
    }

    /// An upper bound on the node's queue.
    fn queue(self) -> Duration {
        self.busy.saturating_sub(self.burst)
    }

    /// About how long a new write waits for the disk, if flushes are slow.
    pub(crate) fn slow_flushes(self) -> Duration {
        self.slow_flushes
    }

    /// The least time between two rounds that a client waits for. The time grows with the load, because each round has
    /// a fixed cost.
    pub fn sync_interval(self) -> Duration {
        self.busy.clamp(SHORTEST_BATCH, TARGET_QUEUE / 2)
    }
}

/// What kind of entries a follower is being sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Traffic {
    /// Entries that have yet to commit.
    #[default]
    Live,
    /// Entries that have committed without this follower, or a snapshot.
    CatchUp,
}

/// One round trip, from sending an append until the follower reports the append as flushed.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Sample {
    pub(super) traffic: Traffic,
    pub(super) sent_at: Time,
    /// The shard's bytes in flight to the follower, including this append. All these bytes arrived within the round
    /// trip.
    pub(super) in_flight: u64,
    pub(super) round_trip: Duration,
    /// The follower's shortest round trip.
    pub(super) shortest: Duration,
    pub(super) queue: Duration,
    /// The delay that the follower's slow disk may have added. It is added to the target, or else the limit could
    /// hardly grow.
    pub(super) slow_flushes: Duration,
}

impl Sample {
    /// Begins to time an append.
    pub(crate) fn begin(now: Time, traffic: Traffic, in_flight: u64) -> Self {
        let (round_trip, shortest, queue, slow_flushes) = Default::default();
        Self { traffic, sent_at: now, in_flight, round_trip, shortest, queue, slow_flushes }
    }

    /// Ends the timing. `shortest` is the follower's shortest response time so far.
    pub(crate) fn end(self, now: Time, shortest: Duration, leader: Load, follower: Load) -> Self {
        let round_trip = (now - self.sent_at).max(Duration::from_nanos(1));
        let delay = round_trip.saturating_sub(shortest);
        // The queue is overestimated for catching up, so that its limit falls before the limit on live entries does.
        let (jitter, margin) = match self.traffic {
            Traffic::Live => (INTERVAL, Duration::ZERO),
            Traffic::CatchUp => (INTERVAL / 4, TARGET_QUEUE / 2),
        };
        let in_network = delay.saturating_sub(leader.latency + follower.latency + jitter);
        let in_nodes = delay.saturating_sub(follower.slow_flushes).min(leader.queue() + follower.queue());
        Self {
            round_trip,
            shortest: shortest.min(round_trip),
            queue: in_nodes.max(in_network) + margin,
            slow_flushes: follower.slow_flushes,
            ..self
        }
    }
}
