//! What a host may tune.

use std::time::Duration;

/// The timings and bounds of one replica. The defaults suit round trips of up to about 20 ms.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Config {
    /// For how long a leader asks its followers not to vote. Members may differ in it, and it may change at any time.
    pub lease: Duration,
    /// How often a leader asks for an answer, and a candidate for a vote.
    pub heartbeat: Duration,
    /// The least time that a campaign is given. Replicas that are freed together start theirs within half of it, at random.
    pub stagger: Duration,
    /// Whether this replica campaigns before the others, because the host would rather see it lead.
    pub preferred: bool,
    /// The bound on speculation.
    pub window: Window,
    /// The most entry bytes in one message or write, unless a single entry is larger.
    pub batch_bytes: u64,
    /// The most entry bytes sent to a follower that it has not yet flushed.
    pub in_flight_bytes: u64,
    /// The most committed bytes kept in memory for a follower that lags. Beyond that it gets a snapshot.
    pub buffer_bytes: u64,
}

/// A leader takes no write that would carry its uncommitted tail past any of these bounds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Window {
    /// The age of the oldest entry: the longest span of acknowledgements that one failure can erase.
    pub age: Duration,
    /// The number of entries.
    pub entries: u64,
    /// Their size. A write that is larger than this by itself is taken only when it will be alone in the tail.
    pub bytes: u64,
}

impl Config {
    /// The longest lease that a follower grants. It would have to wait out a longer one at its next start too.
    pub const MAX_LEASE: Duration = Duration::from_secs(60);

    /// For how long lease probes may stand in for heartbeats, or a leader that nobody seems able to replace may wait for a
    /// quorum. One that has stopped working must lose the lead in the end.
    pub(crate) fn longest_lapse(&self) -> Duration {
        self.lease * 10
    }

    /// The size of a [probe](crate::Body::HealthProbe).
    pub fn probe_bytes(&self) -> u64 {
        self.batch_bytes
    }

    /// The least that counts as progress in a stop. It is more than gets through a link that passes only heartbeats.
    pub(crate) fn trickle_bytes(&self) -> u64 {
        self.probe_bytes() / 64 + 1
    }

    /// How soon a probe must be acknowledged.
    pub(crate) fn probe_limit(&self) -> Duration {
        self.lease * 5 / 2
    }

    /// How long a leader that could be replaced goes on without a quorum's answer, or any waits for its successor.
    pub(crate) fn patience(&self) -> Duration {
        self.lease + self.lease / 2
    }
}

impl Default for Config {
    fn default() -> Self {
        Self {
            lease: Duration::from_millis(200),
            heartbeat: Duration::from_millis(25),
            stagger: Duration::from_millis(50),
            preferred: false,
            window: Window::default(),
            batch_bytes: 256 << 10,
            in_flight_bytes: 2 << 20,
            buffer_bytes: 4 << 20,
        }
    }
}

impl Default for Window {
    fn default() -> Self {
        Self { age: Duration::from_millis(250), entries: 50_000, bytes: 16 << 20 }
    }
}
