//! Newtypes for the protocol's numbers.

use std::fmt;
use std::ops::{Add, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

macro_rules! number {
    ($(#[$doc:meta])* $name:ident($inner:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

number! {
    /// Identifies a member of a group. It stays the same when the member's disk or machine is replaced.
    NodeId(u32)
}
number! {
    /// Raft's term. A term has at most one leader.
    Term(u64)
}
number! {
    /// A position in the log. The first entry is at 1.
    Index(u64)
}
number! {
    /// A random id for one continuous life of a member's stored state. It changes whenever the disk may be out of date.
    /// Its high 64 bits are its *lineage*, which changes only when the disk is known to have lost data.
    Incarnation(u128)
}
number! {
    /// A random id for a group's log, like Redis's replication id. A group that is recreated or recovered gets a new
    /// one.
    HistoryId(u64)
}
number! {
    /// A reading of the host's clock, in nanoseconds from any origin.
    Time(u64)
}

impl Term {
    /// The term after this one.
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

impl Incarnation {
    /// The lineage of a group's first disks.
    pub(crate) const FIRST_LINEAGE: u64 = 1;

    /// A `random` incarnation in `lineage`, or else the first of a new lineage.
    pub(crate) fn new(random: u64, lineage: Option<u64>) -> Self {
        let lineage = lineage.unwrap_or(random.max(Self::FIRST_LINEAGE + 1));
        Self(u128::from(lineage) << 64 | u128::from(random))
    }

    /// The lineage, or `None` for an incarnation that an earlier build stored, in 64 bits.
    pub fn lineage(self) -> Option<u64> {
        Some((self.0 >> 64) as u64).filter(|&lineage| lineage != 0)
    }
}

impl Add<u64> for Index {
    type Output = Self;

    #[inline]
    fn add(self, entries: u64) -> Self {
        Self(self.0.saturating_add(entries))
    }
}

impl Index {
    /// The index before this one, or zero.
    pub fn previous(self) -> Self {
        Self(self.0.saturating_sub(1))
    }

    /// The number of entries after `earlier`, up to and including this index.
    #[inline]
    pub fn since(self, earlier: Self) -> u64 {
        self.0.saturating_sub(earlier.0)
    }
}

impl Time {
    /// The time that was `length` earlier, or else zero.
    pub(crate) fn before(self, length: Duration) -> Self {
        Self::ZERO + (self - Self::ZERO).saturating_sub(length)
    }

    /// The clock's origin.
    pub const ZERO: Self = Self(0);
    /// Later than any reading.
    pub const NEVER: Self = Self(u64::MAX);

    /// The next multiple of `period`. Groups on one clock reach it together, so their heartbeats share a packet.
    #[inline]
    pub fn next_multiple_of(self, period: Duration) -> Self {
        let period = nanos(period).max(1);
        Self((self.0 / period).saturating_add(1).saturating_mul(period))
    }
}

impl Add<Duration> for Time {
    type Output = Self;

    #[inline]
    fn add(self, span: Duration) -> Self {
        Self(self.0.saturating_add(nanos(span)))
    }
}

impl Sub for Time {
    type Output = Duration;

    #[inline]
    fn sub(self, earlier: Self) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }
}

#[inline]
fn nanos(span: Duration) -> u64 {
    u64::try_from(span.as_nanos()).unwrap_or(u64::MAX)
}

/// Identifies one entry. Ordered as Raft compares logs: by term, and then by index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Position {
    /// The term of the leader that appended the entry.
    pub term: Term,
    /// The entry's index.
    pub index: Index,
}
