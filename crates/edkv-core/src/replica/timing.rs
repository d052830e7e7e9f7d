//! Time between a shard and its host. A shard reads no clock and sets no timer: the host passes in [`Now`], and the shard answers
//! with the [`Urgency`] of its next poll.

use ed_raft::Time;

/// Both of the host's clocks, read together.
#[derive(Clone, Copy, Debug)]
pub struct Now {
    /// The monotonic clock, for leases and timeouts. It runs through a suspend. Readings from different threads may
    /// arrive out of order.
    pub time: Time,
    /// The node's wall clock. It may be wrong or jump, so keys expire by [`Shard::wall_time`](super::Shard::wall_time) instead.
    pub unix_ms: u64,
}

impl Now {
    #[inline]
    pub(super) fn monotonic_ms(self) -> u64 {
        self.time.0 / 1_000_000
    }
}

/// How soon the host should call [`Shard::poll_ready`](super::Shard::poll_ready).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    /// By the deadline that the last call returned.
    #[default]
    Idle,
    /// There may be writes to replicate, but no client is waiting for them.
    Writes,
    /// There are writes to replicate, and a consumer of the feed is waiting for them.
    Followed,
    /// There are so many writes to replicate that a larger batch would be no cheaper. Nobody need be waiting.
    Full,
    /// A client is waiting for a round trip to a majority.
    Awaited,
    /// Another replica is waiting for a response.
    Immediate,
}
