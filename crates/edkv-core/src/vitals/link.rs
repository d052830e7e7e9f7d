//! The link to one peer: its round trip, its lost packets, and the peer's latest reading.

use std::sync::Arc;
use std::time::Duration;

use ed_raft::{Backoff, Time};

use super::reading::{FEWEST_RESENT, Packets, Path, Reading};
use super::{Peer, Pulse};

/// A round trip counts for this many leases. So does a peer's reading, once this node has stepped aside.
const LEASES_FRESH: u32 = 3;
/// After this many leases, two clocks may have drifted too far to show which way a delay lies.
const LEASES_OF_DRIFT: u32 = 50;
/// Two readings' round trips differ by less than this on a path that is long, and has no queue.
const STEADY: Duration = Duration::from_millis(1);
/// A follower sends few packets. So a node that has stepped aside judges its losses by this many readings.
const READINGS_OF_LOSS: usize = 5;
/// An idle link loses too few packets to show a fault. So it is vouched for by about so many of its latest, however old.
const PACKETS_REMEMBERED: f32 = 400.0;

#[derive(Default)]
pub(super) struct Link {
    pub(super) peer: Arc<Peer>,
    asked_at: Time,
    /// Since when a question has waited for any answer.
    unanswered_since: Option<Time>,
    backoff: Backoff,
    /// The shortest round trip ever, which is the link's own length.
    usual: Option<Duration>,
    latest: Option<Trip>,
    /// The shortest since the last reading.
    best: Option<Trip>,
    /// The shortest in the last reading.
    best_before: Option<Duration>,
    /// The latest that took about the usual time.
    calm: Option<Trip>,
    heard: Option<(Time, Reading)>,
    /// The packets that have been sent and resent: in all, and at each of the last readings, oldest first.
    packets: [u64; 2],
    packets_read: [[u64; 2]; READINGS_OF_LOSS],
    /// The same two counts, scaled down to [`PACKETS_REMEMBERED`] after each reading.
    packets_remembered: [f32; 2],
}

/// One round trip.
#[derive(Clone, Copy)]
struct Trip {
    took: Duration,
    ended: Time,
    /// When the answer left, by the peer's clock.
    answered: Time,
}

impl Link {
    pub(super) fn is_needed(&self) -> bool {
        Arc::strong_count(&self.peer) > 1
    }

    /// Whether the link has yet to be timed.
    pub(super) fn is_new(&self) -> bool {
        self.usual.is_none()
    }

    pub(super) fn note_packets(&mut self, sent: u64, resent: u64) {
        self.packets = [sent, resent];
    }

    /// A question, unless it would only add to a queue. One that `is_extra` waits for the answer to the last.
    pub(super) fn ask(&mut self, now: Time, lease: Duration, is_extra: bool, reading: Reading) -> Option<Pulse> {
        let delay = self.latest.map_or(Duration::ZERO, |it| it.took).max(self.silence(now));
        let may_ask = !(is_extra && self.unanswered_since.is_some()) && self.backoff.take_turn(now, delay, lease);
        may_ask.then(|| {
            self.asked_at = now;
            self.unanswered_since.get_or_insert(now);
            Pulse { asked: now, answered: None, usual: self.usual, reading }
        })
    }

    pub(super) fn silence(&self, now: Time) -> Duration {
        self.unanswered_since.map_or(Duration::ZERO, |since| now - since)
    }

    /// Returns the answer to a question.
    pub(super) fn hear(&mut self, now: Time, lease: Duration, pulse: Pulse, own: Reading) -> Option<Pulse> {
        // A reading that has waited in a queue may be from before a fault that its sender shares.
        let stamp = pulse.answered.unwrap_or(pulse.asked);
        let calm = self.calm.filter(|it| stamp >= it.answered && now - it.ended < lease * LEASES_OF_DRIFT);
        self.heard = Some((calm.map_or(now, |it| now.min(it.ended + (stamp - it.answered))), pulse.reading));
        self.usual = self.usual.into_iter().chain(pulse.usual).min();
        let Some(answered) = pulse.answered else {
            return Some(Pulse { asked: pulse.asked, answered: Some(now), usual: self.usual, reading: own });
        };
        // An answer to an earlier process may bear any time.
        if pulse.asked <= self.asked_at.min(now) {
            let trip = Trip { took: now - pulse.asked, ended: now, answered };
            self.unanswered_since = Some(self.asked_at).filter(|&latest| pulse.asked < latest);
            self.usual = Some(self.usual.map_or(trip.took, |usual| usual.min(trip.took)));
            self.best = self.best.filter(|best| best.took < trip.took).or(Some(trip));
            self.latest = Some(trip);
        }
        None
    }

    pub(super) fn peers_reading(&self, now: Time, lease: Duration, is_aside: bool) -> Option<Reading> {
        let oldest = if is_aside { lease * LEASES_FRESH } else { lease * 7 / 4 };
        self.heard.filter(|&(at, _)| now - at <= oldest).map(|(_, reading)| reading)
    }

    /// The link's state since the last call. A silent link has none, since its peer may be down.
    /// An answer may have `waited` so long for this node to read it.
    pub(super) fn read(&mut self, now: Time, lease: Duration, is_aside: bool, waited: Duration) -> Option<Path> {
        let (remembered, packets) = (self.remember_loss(), self.read_packets(is_aside));
        let best = self.best.map(|it| it.took);
        let before = std::mem::replace(&mut self.best_before, best);
        let is_steady = best.zip(before).is_some_and(|(best, before)| best.abs_diff(before) < STEADY);
        let trip = self.best.take().or(self.latest).filter(|it| now - it.ended <= lease * LEASES_FRESH)?;
        let usual = self.usual.unwrap_or_default();
        let added = trip.took.saturating_sub(usual);
        if added < lease / 40 {
            self.calm = Some(trip);
        }
        let calm = self.calm.filter(|it| now - it.ended < lease * LEASES_OF_DRIFT);
        let added_inbound = calm.map(|it| (trip.ended - it.ended).saturating_sub(trip.answered - it.answered));
        // More than all of the delay shows that the peer's clock has begun again.
        let is_inbound = added_inbound.is_some_and(|it| it > (added / 4).min(lease / 16) + waited && it <= trip.took);
        let (silence, loss) = (self.silence(now), packets.loss(FEWEST_RESENT));
        let lasting_loss = loss.max(remembered);
        Some(Path {
            round_trip: trip.took,
            silence,
            usual,
            is_inbound,
            is_steady,
            packets,
            remembered,
            loss,
            lasting_loss,
        })
    }

    /// Adds the packets since the last reading to those remembered. Returns the part of all that had to be sent again.
    fn remember_loss(&mut self) -> f32 {
        let new = |which: usize| self.packets[which].saturating_sub(self.packets_read[READINGS_OF_LOSS - 1][which]);
        let [sent, resent] = [0, 1].map(|which| self.packets_remembered[which] + new(which) as f32);
        self.packets_remembered = [sent, resent].map(|count| count * PACKETS_REMEMBERED / sent.max(PACKETS_REMEMBERED));
        if resent > 1.0 { resent / sent.max(resent) } else { 0.0 }
    }

    /// The packets that this reading judges.
    fn read_packets(&mut self, is_aside: bool) -> Packets {
        let before = self.packets_read[if is_aside { 0 } else { READINGS_OF_LOSS - 1 }];
        self.packets_read[0] = self.packets;
        self.packets_read.rotate_left(1);
        let [sent, resent] = [0, 1].map(|which| self.packets[which].saturating_sub(before[which]));
        Packets { sent, resent }
    }
}
