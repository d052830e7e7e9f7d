//! The limit on the bytes in flight to one follower.
//!
//! A longer round trip does not prove a queue: the network may jitter, or a disk may be slow, and holding writers back
//! would then shorten nothing. So a delay counts only as far as a [busy](Load) node accounts for it, or as far as it
//! exceeds what jitter could.

use std::time::Duration;

use ed_raft::{FollowerState, Index, Time};
use serde::{Deserialize, Serialize};

use super::tuning::{FAIR_STEP_BYTES, FLUSH_BYTES, INTERVAL, PACKET_BYTES, SYNC_INTERVAL, TARGET_QUEUE};

/// How busy a node is. It is part of each replica's report to its leader.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    /// The longest that work can have queued in the node.
    pub busy: Duration,
    /// How long a flush takes that has not queued.
    pub flush: Duration,
}

impl Load {
    /// The load of a node whose replication thread has had no rest for `awake`, and whose last flush, of `bytes`, took
    /// `flush`.
    pub fn new(awake: Duration, flush: Duration, bytes: u64) -> Self {
        let latency = flush.mul_f64(FLUSH_BYTES as f64 / bytes.max(FLUSH_BYTES) as f64);
        Self { busy: awake + 2 * (flush - latency), flush: latency }
    }

    /// The least time between two rounds that somebody waits for. A busy node cannot spare the time for many small ones.
    pub fn sync_interval(self) -> Duration {
        self.busy.clamp(SYNC_INTERVAL, TARGET_QUEUE / 2)
    }
}

/// One append whose round trip is being timed.
#[derive(Clone, Copy, Debug)]
struct Timed {
    last: Index,
    sent_at: Time,
    /// The bytes in flight when it was sent, its own included. They all arrive within its round trip.
    in_flight: u64,
}

/// The flow of entries to one follower.
#[derive(Clone, Debug, Default)]
pub(crate) struct Stream {
    /// `None` while the stream is open.
    limit: Option<u64>,
    timed: Option<Timed>,
    /// Since when every round trip has met a queue.
    queued_since: Option<Time>,
    /// Whether the follower had not been sent all that was committed, when the stream last sent.
    is_behind: bool,
    /// The last estimate.
    queue: Duration,
}

impl Stream {
    pub(crate) fn limit(&self) -> Option<u64> {
        self.limit
    }

    pub(crate) fn is_behind(&self) -> bool {
        self.is_behind
    }

    pub(crate) fn queue(&self) -> Duration {
        self.queue
    }

    /// Returns the bytes that may be in flight after the next round, given the leader's `commit` index and `tail`.
    pub(crate) fn before_sending(&mut self, follower: &FollowerState, commit: Index, tail: u64) -> Option<u64> {
        self.is_behind = follower.sent < commit;
        if self.is_behind {
            self.limit.get_or_insert(PACKET_BYTES);
        }
        self.limit.map(|limit| limit.max(2 * tail))
    }

    /// Times what has just been sent, unless an earlier append is still being timed.
    pub(crate) fn after_sending(&mut self, now: Time, follower: &FollowerState, was_sent: Index) {
        // After a rewind, the answer would be to another append.
        self.timed.take_if(|timed| was_sent < timed.last);
        if follower.sent > was_sent {
            self.timed.get_or_insert(Timed { last: follower.sent, sent_at: now, in_flight: follower.in_flight_bytes });
        }
    }

    /// Adjusts the limit, if the follower has flushed the append that was timed. At `most` bytes, the stream opens.
    pub(crate) fn on_answer(&mut self, now: Time, follower: &FollowerState, loads: [Load; 2], most: u64) {
        let Some(timed) = self.timed.take_if(|timed| follower.flushed >= timed.last) else { return };
        let round_trip = (now - timed.sent_at).max(Duration::from_nanos(1));
        self.queue = self.estimate_queue(round_trip.saturating_sub(follower.round_trip), loads);

        let has_queue = self.queue > 2 * TARGET_QUEUE;
        self.queued_since = has_queue.then(|| self.queued_since.unwrap_or(now));
        let is_standing = self.queued_since.is_some_and(|since| now - since >= INTERVAL);
        let Some(limit) = self.limit.or(is_standing.then_some(timed.in_flight)) else { return };

        // By Little's law, so many bytes in flight would have met just the target.
        let ratio = (round_trip.saturating_sub(self.queue) + TARGET_QUEUE).div_duration_f64(round_trip).min(2.0);
        let scale = |bytes: u64| (bytes as f64 * ratio) as u64;
        let next = match ratio < 1.0 {
            // A limit that was not reached caused no queue, and one that was passed is still taking effect.
            true => limit.min(scale(limit.clamp(timed.in_flight, 2 * timed.in_flight))),
            false => scale(limit),
        };
        self.limit = Some(PACKET_BYTES.max(next + FAIR_STEP_BYTES)).filter(|&next| next < most || self.is_behind);
        self.limit = self.limit.map(|limit| limit.min(most.max(PACKET_BYTES)));
    }

    /// How much of `delay`, beyond the shortest round trip, was a queue. Catching up overestimates, and so yields.
    fn estimate_queue(&self, delay: Duration, [leader, follower]: [Load; 2]) -> Duration {
        let (jitter, margin) =
            if self.is_behind { (INTERVAL / 4, TARGET_QUEUE / 2) } else { (INTERVAL, Duration::ZERO) };
        // An entry may wait for one flush to end, and then for its own.
        let in_network = delay.saturating_sub(2 * follower.flush + jitter);
        delay.min(leader.busy + follower.busy).max(in_network) + margin
    }
}
