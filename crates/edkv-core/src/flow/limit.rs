//! The controller: a limit on bytes in flight, scaled once in each round trip so that queues stay at the target.

use std::ops::Range;
use std::time::Duration;

use ed_raft::Time;

use super::load::{Sample, Traffic};
use super::tuning::{INTERVAL, PACKET_BYTES, TARGET_QUEUE};

/// The most bytes that one shard may have in flight to a peer. All shards have the same limit, so a busy shard cannot
/// take a quiet shard's share of the link.
#[derive(Clone, Debug, Default)]
pub(super) struct Limit {
    /// `None` while there is no limit.
    pub(super) bytes: Option<u64>,
    /// The time spent in queues, averaged over the samples of the last adjustment.
    pub(super) queue: Duration,
    pub(super) round_trip: Duration,
    /// The bytes in flight, summed over those samples.
    pub(super) in_flight: u64,
    /// Since when every sample has queued for over twice the target.
    queued_since: Option<Time>,
    /// The longest `queue` since then.
    peak: Duration,
    adjusted_at: Time,
    /// When a shard last had at least half of the limit in flight.
    used_at: Time,
    /// The samples since the last adjustment.
    sum: Sum,
    /// The end of the last silence that lowered the limit. Every shard reports the same silence, which counts once.
    silent_until: Time,
}

/// Samples added up, with each time weighted by its bytes.
#[derive(Clone, Copy, Debug, Default)]
struct Sum {
    bytes: f64,
    round_trip: f64,
    queue: f64,
    most_in_flight: u64,
}

impl Limit {
    /// Records one round trip. An adjustment adds `step`. A limit that has grown to `most` is removed.
    pub(super) fn observe(&mut self, sample: Sample, step: u64, most: u64) {
        let (bytes, answered_at) = (sample.in_flight as f64, sample.sent_at + sample.round_trip);
        self.queued_since = (sample.queue > 2 * TARGET_QUEUE).then(|| self.queued_since.unwrap_or(answered_at));
        self.sum = Sum {
            bytes: self.sum.bytes + bytes,
            round_trip: self.sum.round_trip + bytes * sample.round_trip.as_secs_f64(),
            queue: self.sum.queue + bytes * sample.queue.as_secs_f64(),
            most_in_flight: self.sum.most_in_flight.max(sample.in_flight),
        };
        // Only entries sent after the last adjustment show the effect of that adjustment.
        if sample.sent_at >= self.adjusted_at {
            self.adjust(answered_at, sample, step, most);
        }
    }

    /// Divides the limit by four for each `lease` of the peer's `silence` after the first. An outage thus resets the
    /// limit, while a short stall of a busy machine changes little.
    pub(super) fn decay(&mut self, silence: Range<Time>, lease: Duration) {
        if silence.start >= self.silent_until {
            let halvings = (silence.end - silence.start).saturating_sub(lease).div_duration_f32(lease / 2) as u32;
            let bytes = self.bytes.map(|bytes| PACKET_BYTES.max(bytes.unbounded_shr(halvings)));
            *self = Self { bytes, silent_until: silence.end, ..Self::default() };
        }
    }

    /// Whether the queue has lasted for an [`INTERVAL`] without losing a quarter. A queue that drains is what a hiccup has
    /// left. The writers then offer less than can be carried, and a limit would only move the queue to them.
    fn review_queue(&mut self, now: Time) -> bool {
        self.peak = self.queued_since.map_or(Duration::ZERO, |_| self.peak.max(self.queue));
        let has_lasted = self.queued_since.is_some_and(|since| now - since >= INTERVAL);
        let is_draining = self.queue < self.peak * 3 / 4;
        if has_lasted && is_draining {
            (self.queued_since, self.peak) = (Some(now), self.queue);
        }
        has_lasted && !is_draining
    }

    fn adjust(&mut self, now: Time, sample: Sample, step: u64, most: u64) {
        let Sample { traffic, slow_flushes, shortest, .. } = sample;
        let Sum { bytes, round_trip, queue, most_in_flight } = std::mem::take(&mut self.sum);
        (self.adjusted_at, self.queue) = (now, Duration::from_secs_f64(queue / bytes.max(1.0)));
        (self.in_flight, self.round_trip) = (bytes as u64, Duration::from_secs_f64(round_trip / bytes.max(1.0)));
        // By Little's law, the bytes in flight times this ratio would have queued for exactly the target.
        let ratio =
            ((round_trip - queue + bytes * (TARGET_QUEUE + slow_flushes).as_secs_f64()) / round_trip).clamp(0.0, 4.0);
        let is_standing = self.review_queue(now);
        if self.bytes.is_none_or(|limit| 2 * most_in_flight >= limit) {
            self.used_at = now;
        }
        // The samples are noisy, so an existing limit is scaled only by the square root of the ratio.
        let next = match self.bytes {
            None if is_standing => most_in_flight as f64 * ratio,
            None => return,
            // A limit far above the bytes in flight holds nothing back, so the decrease starts from those bytes.
            Some(limit) if ratio < 1.0 => limit.min(2 * most_in_flight) as f64 * ratio.sqrt(),
            // With long round trips the ratio is near 1, which is too slow for a limit that starts at its minimum.
            Some(limit) if traffic == Traffic::CatchUp && self.queue < TARGET_QUEUE * 3 / 4 => {
                limit as f64 * ratio.max(2.0).sqrt()
            }
            // A short lull in a flood does not show that more would fit. The limit grows only after a longer lull.
            Some(limit) if now > self.used_at && now - self.used_at < 3 * INTERVAL => limit as f64,
            // On a long route the ratio is near 1 too. A round trip near the shortest shows that there is room.
            Some(limit) => limit as f64 * ratio.max(1.5 * shortest.div_duration_f64(self.round_trip).min(1.0)).sqrt(),
        };
        self.bytes = Some(PACKET_BYTES.max(next as u64 + step)).filter(|&limit| limit < most);
    }
}
