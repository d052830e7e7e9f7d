//! A replica's settings.

use std::time::Duration;

/// The timeouts and limits of one replica. The defaults suit round trips of up to about 20 ms.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Config {
    /// How long a leader asks its followers not to vote. Members may have different values, and may change them at any
    /// time.
    pub lease: Duration,
    /// The interval between heartbeats, and between a candidate's `RequestVote` retries.
    pub heartbeat: Duration,
    /// The minimum election timeout. Replicas whose leases end together campaign at random times within half of this.
    pub stagger: Duration,
    // Off by default. Gains a head start in elections. Turn it on for the one replica that should lead. edkv does so
    // for a shard's home, since a put is fast only from the leader's zone.
    /// Whether this replica campaigns before the others, because the host prefers it as leader.
    pub preferred: bool,
    // Off (0) by default, so the lowest id wins. Another value for each group spreads a lost zone's groups evenly over
    // the other zones, on average. That was seen in the simulator, and not measured on real processes. No reason for
    // the default is recorded. Set it when a host runs many groups, as edkv does. See
    // journal/bugs/155-overloads-that-passed-by-their-seed.md.
    /// Decides between pre-votes that cross with equal logs: the lowest id wins, after an exclusive or with this. The
    /// members of a group should agree on it. Groups should differ, or one node would win most of their elections.
    pub tie_break: u32,
    /// Whether a [release](crate::Release) names the last entry that a client was shown, and not the end of the log. Turn
    /// this off while a member runs 0.1.0, which takes a term for whole only if its log ends exactly at the release.
    pub has_short_releases: bool,
    /// How long a voter may be silent, or store nothing, before its leader [writes it off](crate::Standing). `None` means never.
    pub write_off_after: Option<Duration>,
    // Off by default. Gains a group that serves after any reboots of a majority. Off because one disk that is restored from
    // a copy can then lose durable entries. Turn it on where that cannot happen. See journal/3161-two-sound-disks.md.
    /// Whether a leader has each verified member [trusted](crate::Member::is_trusted).
    pub trusts_disks: bool,
    /// The limits on uncommitted writes.
    pub window: Window,
    /// The most entry bytes in one message or write, unless a single entry is larger.
    pub batch_bytes: u64,
    /// The most entry bytes sent to one follower and not yet flushed there.
    pub in_flight_bytes: u64,
    /// The most committed bytes kept in memory for a lagging follower. A follower further behind gets a snapshot.
    pub buffer_bytes: u64,
}

/// Limits on a leader's uncommitted tail. The leader refuses a write that would exceed any of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Window {
    /// The age of the oldest entry: the longest span of acknowledgements that one failure can erase.
    pub age: Duration,
    /// The number of entries.
    pub entries: u64,
    /// The total size of the entries. A single larger write is accepted only when the tail is empty.
    pub bytes: u64,
}

impl Config {
    /// The longest lease that a follower grants. The follower must also wait this long after a restart.
    pub const MAX_LEASE: Duration = Duration::from_secs(60);

    /// The size from which a write counts as large: 16 KiB by default.
    pub fn large_write_bytes(&self) -> u64 {
        self.batch_bytes / 16
    }

    /// How long lease probes may replace heartbeats, and how long a leader that cannot be replaced waits for a quorum.
    /// The limit ensures that a hung leader eventually steps down.
    pub(crate) fn grace_period(&self) -> Duration {
        self.lease * 10
    }

    /// The fewest bytes that count as progress during a shutdown, or as a queue at a follower that hears its leader.
    pub(crate) fn min_progress_bytes(&self) -> u64 {
        self.batch_bytes / 64 + 1
    }

    /// How long a link that is fit for a leader may take to carry one batch.
    pub(crate) fn batch_limit(&self) -> Duration {
        self.lease * 5 / 2
    }

    /// How long a leader waits for a response that may be queued behind a batch.
    pub(crate) fn queue_timeout(&self) -> Duration {
        self.step_down_timeout() + self.batch_limit()
    }

    /// How long a replaceable leader waits for a quorum's response, and how long any leader waits for its successor.
    pub(crate) fn step_down_timeout(&self) -> Duration {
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
            tie_break: 0,
            has_short_releases: true,
            write_off_after: Some(Duration::from_secs(300)),
            trusts_disks: false,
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
