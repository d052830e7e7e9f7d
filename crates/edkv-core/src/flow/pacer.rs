//! The pacer: a bound on the bytes that one connection has on the way, while it carries large values.
//!
//! A narrow link has one queue, and lease probes wait in it behind whatever entries were sent before them. A limit on
//! entries cannot keep that queue short, because one large value can fill it for longer than a lease. So the bytes wait in
//! the sender instead. The listener [confirms](Confirmations) what it has read, and the sender keeps only as much
//! unconfirmed as arrives in under half a lease. Every connection aims for that delay, so the connections that share a
//! link do so together, with no state in common.
//!
//! The bound is on a stream of bytes, so it splits no batch, and knows nothing of shards. On an ordinary link it grows
//! far above what is sent. A connection with only small values is not paced: on a link that is short of packets,
//! confirmations would only lengthen the queue.

use std::collections::VecDeque;
use std::time::Duration;

use ed_raft::Time;

use super::tuning::{BATCH_INTERVAL, PIECE_BYTES};

/// The smallest window. A listener confirms half of this promptly, so a sender never waits in vain.
const FLOOR_BYTES: u64 = 2 * PIECE_BYTES;
/// The queue may be another's. No connection is held to a rate for which its leaders would leave.
const LEAST_BYTES_A_LEASE: u64 = 72 << 10;
/// One confirmation raises the window to at most this many times what was on the way.
const MOST_GROWTH: f64 = 8.0;
/// A connection is paced for this many leases after a large value.
const LEASES_OF_PACING: u32 = 10;
/// A delay that lasts for this many leases at the floor is not this connection's queue.
const LEASES_AT_THE_FLOOR: u32 = 5;
/// Other bytes are confirmed this often, which shows that the connection works.
const IDLE_INTERVAL: Duration = Duration::from_millis(250);

/// The sender's side. The counts are of bytes since the connection began.
#[derive(Debug)]
pub struct Pacer {
    sent: u64,
    confirmed: u64,
    /// Whether the listener has been told to confirm promptly, and (below) until when it should be.
    is_paced: bool,
    paced_until: Time,
    window: u64,
    /// The delay that no smaller window would shorten.
    distance: Duration,
    /// Since when every confirmation has been late, although the window is at its floor.
    late_since: Option<Time>,
    /// The writes that are not confirmed, oldest first. The window bounds them, or else the socket's buffer.
    writes: VecDeque<Write>,
}

#[derive(Clone, Copy, Debug)]
struct Write {
    end: u64,
    at: Time,
    /// [`Pacer::confirmed`] at that time.
    confirmed: u64,
}

impl Pacer {
    /// The pacer of a connection on which so many `bytes` have been sent and confirmed.
    pub fn after(bytes: u64) -> Self {
        Self {
            sent: bytes,
            confirmed: bytes,
            is_paced: false,
            paced_until: Time::ZERO,
            window: FLOOR_BYTES,
            distance: Duration::MAX,
            late_since: None,
            writes: VecDeque::new(),
        }
    }

    /// Call this before sending more frames, of which one may have a [large value](crate::replica::PeerMessage::is_large).
    /// If pacing begins or ends, returns what to [tell the listener](crate::Frame::Paced) ahead of those frames.
    pub fn review(&mut self, now: Time, has_large_value: bool, lease: Duration) -> Option<bool> {
        if has_large_value {
            self.paced_until = now + lease * LEASES_OF_PACING;
        }
        if self.is_paced == (now < self.paced_until) {
            return None;
        }
        // The earlier bytes have probably arrived, but would not be confirmed for a while.
        (self.is_paced, self.confirmed) = (!self.is_paced, self.sent);
        self.writes.clear();
        Some(self.is_paced)
    }

    /// How many more bytes may be sent now.
    pub fn room(&self) -> u64 {
        if self.is_paced { self.window.saturating_sub(self.sent - self.confirmed) } else { u64::MAX }
    }

    /// Records that `bytes` are being written to the connection.
    pub fn note_sent(&mut self, now: Time, bytes: u64) {
        self.sent += bytes;
        self.writes.push_back(Write { end: self.sent, at: now, confirmed: self.confirmed });
    }

    /// Records that the listener has `read` so many bytes in all.
    pub fn note_confirmed(&mut self, now: Time, read: u64, lease: Duration) {
        let newly = read.min(self.sent).saturating_sub(self.confirmed);
        self.confirmed += newly;
        while self.writes.pop_front_if(|it| it.end < self.confirmed).is_some() {}
        let Some(&write) = self.writes.front().filter(|_| newly > 0) else { return };
        self.distance = self.distance.min(now - write.at);
        if self.is_paced {
            self.adjust(now, write, newly, lease);
        }
    }

    /// Sets the window by the delay of `write`, of which some of the `newly` confirmed bytes were part.
    fn adjust(&mut self, now: Time, write: Write, newly: u64, lease: Duration) {
        let (delay, on_the_way) = (now - write.at, self.confirmed - write.confirmed);
        let allowed = self.distance + allowed_queue(on_the_way, self.distance, lease);
        let ratio = allowed.div_duration_f64(delay).min(MOST_GROWTH);
        // By Little's law, this many bytes would have taken as long as is allowed.
        let fitting = (on_the_way as f64 * ratio) as u64;
        let floor = FLOOR_BYTES.max((LEAST_BYTES_A_LEASE as f64 * delay.div_duration_f64(lease).min(1.0)) as u64);
        self.window = if delay > allowed {
            fitting.min(self.window).max(floor)
        } else if self.window < 2 * FLOOR_BYTES {
            // A small window is seldom confirmed whole.
            fitting.max(self.window + (newly.min(PIECE_BYTES) as f64 * (ratio - 1.0).min(1.0)) as u64)
        } else {
            fitting.max(self.window)
        };
        self.late_since = (delay > allowed && self.window == floor).then(|| self.late_since.unwrap_or(now));
        if self.late_since.take_if(|since| now - *since >= lease * LEASES_AT_THE_FLOOR).is_some() {
            // A queue that this connection shares must not grow by this rule, unless no lease is left to protect.
            (self.distance, self.window) =
                if delay > lease { (delay, 2 * self.window) } else { (delay.min(lease * 5 / 8), self.window) };
        }
    }
}

/// How long `bytes` may queue: half of what the `distance` leaves of a lease. That falls by an eighth for each doubling
/// above the floor, four times at most, so that the connection with the smaller share of a link gains on the others.
fn allowed_queue(bytes: u64, distance: Duration, lease: Duration) -> Duration {
    let doublings = (bytes as f64 / FLOOR_BYTES as f64).log2().clamp(0.0, 4.0);
    (lease.saturating_sub(distance) / 2).mul_f64(1.0 - doublings / 8.0).max(3 * BATCH_INTERVAL)
}

/// The listener's side: when to tell the sender how much has been read.
#[derive(Debug, Default)]
pub struct Confirmations {
    read: u64,
    confirmed: u64,
    read_at: Time,
    confirmed_at: Option<Time>,
    /// While the sender paces: how much had been confirmed when it began to.
    paced_from: Option<u64>,
}

impl Confirmations {
    /// Records a read of `bytes`.
    pub fn note_read(&mut self, now: Time, bytes: u64) {
        (self.read, self.read_at) = (self.read + bytes, now);
    }

    /// Takes back the last `bytes` of the last read, which will be read again.
    pub fn note_unread(&mut self, bytes: u64) {
        self.read -= bytes;
    }

    /// Records what the sender's [`Pacer::review`] returned.
    pub fn set_paced(&mut self, is_paced: bool) {
        self.paced_from = is_paced.then_some(self.confirmed);
    }

    /// When to [confirm](Self::confirm), unless another read comes first. A confirmation follows its read closely, or
    /// the wait would pass for a queue.
    pub fn due(&self) -> Time {
        match (self.read - self.confirmed, self.confirmed_at, self.paced_from) {
            (0, ..) => Time::NEVER,
            (_, None, _) => self.read_at,
            // The window grows with each of the first confirmations.
            (bytes @ PIECE_BYTES.., _, Some(from)) if bytes >= self.confirmed - from => self.read_at,
            (PIECE_BYTES.., Some(last), Some(_)) => self.read_at.max(last + BATCH_INTERVAL),
            (_, Some(last), _) if self.read_at - last >= IDLE_INTERVAL => self.read_at,
            _ => Time::NEVER,
        }
    }

    /// The count to send now.
    pub fn confirm(&mut self, now: Time) -> u64 {
        (self.confirmed, self.confirmed_at) = (self.read, Some(now));
        self.read
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LEASE: Duration = Duration::from_millis(200);

    /// Floods a link of `rate` bytes a millisecond for twenty seconds. After one, its round trip becomes `later_ms`.
    /// Returns the bytes a millisecond and the longest queue in milliseconds, both of the second half.
    fn flood(rate: u64, later_ms: u64) -> (u64, u64) {
        let (mut pacer, mut listener) = (Pacer::after(0), Confirmations::default());
        let (mut queue, mut answers, mut carried, mut longest) = (0, VecDeque::new(), 0, 0);
        for ms in 0..20_000 {
            let now = Time::ZERO + Duration::from_millis(ms);
            while let Some((_, read)) = answers.pop_front_if(|(at, _)| *at <= ms) {
                pacer.note_confirmed(now, read, LEASE);
            }
            pacer.review(now, true, LEASE).into_iter().for_each(|is_paced| listener.set_paced(is_paced));
            if let room @ 1.. = pacer.room() {
                pacer.note_sent(now, room);
                queue += room;
            }
            let bytes = rate.min(queue);
            queue -= bytes;
            if bytes > 0 {
                listener.note_read(now, bytes);
            }
            if now >= listener.due() {
                answers.push_back((ms + if ms < 1000 { 5 } else { later_ms }, listener.confirm(now)));
            }
            if ms >= 10_000 {
                (carried, longest) = (carried + bytes, longest.max(queue / rate));
            }
        }
        (carried / 10_000, longest)
    }

    #[test]
    fn a_link_of_any_speed_is_kept_full_with_a_short_queue() {
        for rate in [500, 1_000, 10_000, 1_000_000] {
            let (carried, queue_ms) = flood(rate, 5);
            assert!(carried == rate && queue_ms < 110, "{carried} of {rate}, with a queue of {queue_ms} ms");
        }
    }

    #[test]
    fn a_route_that_has_grown_longer_does_not_pass_for_a_queue() {
        for round_trip in [20, 40, 125] {
            let (carried, _) = flood(10_000, round_trip);
            assert!(carried > 9_000, "{carried} bytes a millisecond, with a round trip of {round_trip} ms");
        }
    }

    #[test]
    fn a_connection_is_paced_only_for_a_while_after_a_large_value() {
        let (mut pacer, at) = (Pacer::after(0), |leases| Time::ZERO + LEASE * leases);
        let reviews = [(0, false), (1, true), (10, false), (11, false)].map(|(leases, has_large_value)| {
            (pacer.review(at(leases), has_large_value, LEASE), pacer.room() < u64::MAX)
        });
        assert_eq!(reviews, [(None, false), (Some(true), true), (None, true), (Some(false), false)]);
    }
}
