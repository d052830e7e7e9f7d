//! Estimating how much of a round trip was spent in queues.
//!
//! A longer round trip does not prove a queue: the network may jitter, a disk may be slow, or other programs may have
//! the processor. Holding writers back would then shorten nothing. So a delay counts only as far as a busy node accounts
//! for it, or as far as it exceeds what jitter could.

use std::time::Duration;

use ed_raft::Time;
use serde::{Deserialize, Serialize};

use super::tuning::{FLUSH_BYTES, INTERVAL, SHARED_TARGET_QUEUE, SHORTEST_BATCH, TARGET_QUEUE};

/// How busy a node is. It is part of each replica's report to its leader.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    /// The longest that work can have queued in the node.
    busy: Duration,
    /// The delay in the node that fewer writes would not shorten.
    latency: Duration,
    /// The part of `latency` by which the disk alone would make a queue seem to stand. It never counts as a queue.
    slow_flushes: Duration,
    /// Whether clients run on the replication thread.
    is_shared: bool,
}

impl Load {
    /// The load of a node whose replication thread has had no rest for `awake`, and whose last flush, of `bytes`, took
    /// `flush`.
    pub fn new(awake: Duration, flush: Duration, bytes: u64) -> Self {
        let latency = flush.mul_f64(FLUSH_BYTES as f64 / bytes.max(FLUSH_BYTES) as f64);
        // An entry may wait for one flush to end, and then for its own.
        let slow_flushes = (2 * latency).saturating_sub(2 * TARGET_QUEUE);
        Self { busy: awake + 2 * (flush - latency), latency: 2 * latency, slow_flushes, is_shared: false }
    }

    /// The same for a thread that has processor time to spare. If it has had no rest, that was for small pieces of work, or
    /// because other programs kept it waiting.
    pub fn starved(awake: Duration, flush: Duration, bytes: u64) -> Self {
        let disk = Self::new(Duration::ZERO, flush, bytes);
        Self { latency: disk.latency + awake, ..disk }
    }

    /// The same load, on a thread that also runs clients or on one that does not.
    pub fn shared(self, is_shared: bool) -> Self {
        Self { is_shared, ..self }
    }

    fn target_queue(self) -> Duration {
        if self.is_shared { SHARED_TARGET_QUEUE } else { TARGET_QUEUE }
    }

    /// The least time between two rounds that somebody waits for. A busy node cannot spare the time for many small ones.
    pub fn sync_interval(self) -> Duration {
        self.busy.clamp(SHORTEST_BATCH, self.target_queue() / 2)
    }
}

/// What kind of entries a follower is being sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Traffic {
    /// Entries that have yet to commit.
    #[default]
    Live,
    /// Entries that have committed without it, or a snapshot.
    CatchUp,
}

/// One round trip, from sending an append until the follower's word that it is flushed.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Sample {
    pub(super) traffic: Traffic,
    pub(super) sent_at: Time,
    /// The shard's bytes in flight to that follower, the append's included. All of them arrived within the round trip.
    pub(super) in_flight: u64,
    pub(super) round_trip: Duration,
    pub(super) queue: Duration,
    /// The queue that a limit between these two nodes aims for.
    pub(super) target: Duration,
    /// What the follower's slow disk may have added. A limit may leave as much queue again, or it could hardly grow.
    pub(super) slow_flushes: Duration,
}

impl Sample {
    /// Begins to time an append.
    pub(crate) fn begin(now: Time, traffic: Traffic, in_flight: u64) -> Self {
        let (round_trip, queue, target, slow_flushes) = Default::default();
        Self { traffic, sent_at: now, in_flight, round_trip, queue, target, slow_flushes }
    }

    /// Ends it. `shortest` is the least time that the follower has ever taken to answer.
    pub(crate) fn end(self, now: Time, shortest: Duration, leader: Load, follower: Load) -> Self {
        let round_trip = (now - self.sent_at).max(Duration::from_nanos(1));
        let delay = round_trip.saturating_sub(shortest);
        let target = leader.target_queue().max(follower.target_queue());
        // Catching up overestimates its queue, and so yields to live entries.
        let (jitter, margin) = match self.traffic {
            Traffic::Live => (INTERVAL, Duration::ZERO),
            Traffic::CatchUp => (INTERVAL / 4, target / 2),
        };
        let in_network = delay.saturating_sub(leader.latency + follower.latency + jitter);
        let in_nodes = delay.saturating_sub(follower.slow_flushes).min(leader.busy + follower.busy);
        Self {
            round_trip,
            queue: in_nodes.max(in_network) + margin,
            target,
            slow_flushes: follower.slow_flushes,
            ..self
        }
    }
}
