//! What the kernel says of a connection, and whether one connection is enough.

use std::time::Duration;

/// A plain connection is first looked at after so many bytes, and then (below) at this interval. The first look is early,
/// because what a plain connection has taken cannot be sent again.
const FIRST_LOOK_BYTES: usize = 4 << 10;
const LOOK_EVERY_BYTES: usize = 64 << 10;
/// The packets of a window that has collapsed.
pub(super) const COLLAPSED_WINDOW: u64 = 4;
/// A path is so short that it needs no bundle if such a window carries this many bytes a second.
const AMPLE_RATE: f64 = 50e6;
/// The headers of one segment and of its TLS record.
const HEADER_BYTES: u64 = 40;
/// Packets wait this long only on a path that is too narrow for what it is given.
const LONG_QUEUE: Duration = Duration::from_millis(25);

/// The state of one TCP connection's sending side.
#[derive(Clone, Copy, Debug, Default)]
pub struct Window {
    /// The congestion window, in packets.
    pub packets: u64,
    /// The packets that are on the way.
    pub in_flight: u64,
    /// The most bytes in a packet.
    pub packet_bytes: u64,
    /// The bytes that wait in the socket to be sent.
    pub unsent: u64,
    /// The bytes that the other end's kernel has acknowledged.
    pub acknowledged: u64,
    /// How long ago the last acknowledgement came, to within a tick of the kernel's clock.
    pub quiet_for: Duration,
    /// The bytes that have been written and not acknowledged.
    pub outstanding: u64,
    /// How many packets of data have been sent, counting repeats.
    pub transmissions: u64,
    /// How many packets have been sent again.
    pub retransmissions: u64,
    /// The bytes a second at which the algorithm would send.
    pub pacing_rate: u64,
    /// The smoothed round trip.
    pub round_trip: Duration,
    /// The shortest recent round trip.
    pub least_round_trip: Duration,
}

impl Window {
    /// How many more bytes fit in so many `windows`. A hundredth is left for the headers of segments and of TLS, since a
    /// byte too many would wait for a round trip.
    pub(super) fn room(&self, windows: u64) -> u64 {
        let used = self.in_flight + self.unsent.div_ceil(self.packet_bytes.max(1));
        let room = (self.packets * windows).saturating_sub(used) * self.packet_bytes;
        let room = room.saturating_sub((room / 100).max(HEADER_BYTES));
        // BBR's window is twice what its pace sends in a round trip, so there the pace says what would leave soon.
        let paced = (self.pacing_rate as f64 * self.round_trip.as_secs_f64()) as u64;
        if !(1..self.packets * self.packet_bytes).contains(&paced) {
            return room;
        }
        room.min((paced * windows / 2).max(self.packet_bytes).saturating_sub(self.unsent))
    }

    /// Whether packets wait in a queue on the path. More connections would only lengthen that.
    pub(super) fn has_queue(&self) -> bool {
        self.round_trip > 2 * self.least_round_trip + Duration::from_millis(1)
    }

    pub(super) fn has_long_queue(&self) -> bool {
        self.round_trip > 2 * self.least_round_trip + LONG_QUEUE
    }
}

/// Says when a plain connection should become a bundle.
pub struct Exposure {
    bytes_until_look: usize,
}

impl Default for Exposure {
    fn default() -> Self {
        Self { bytes_until_look: FIRST_LOOK_BYTES }
    }
}

impl Exposure {
    /// Counts `bytes` that are about to be written. Returns whether it is time to call [`Self::is_exposed`].
    pub fn count(&mut self, bytes: usize) -> bool {
        let left = self.bytes_until_look.checked_sub(bytes);
        self.bytes_until_look = left.unwrap_or(LOOK_EVERY_BYTES);
        left.is_none()
    }

    /// Whether a collapsed window would be narrow, and the window is apt to collapse. It is if a packet has been lost, or if the
    /// algorithm `drains` the path now and then, as BBR does. A path that is narrow anyway has no use for a bundle.
    pub fn is_exposed(window: &Window, drains: impl FnOnce() -> bool) -> bool {
        ((COLLAPSED_WINDOW * window.packet_bytes) as f64) < AMPLE_RATE * window.least_round_trip.as_secs_f64()
            && !window.has_long_queue()
            && (window.retransmissions > 0 || drains())
    }
}
