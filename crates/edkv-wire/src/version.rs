//! The *cluster version*: one number that says which formats a cluster may store and send.
//!
//! Each build reads a [range](Versions) of versions. A cluster stays at its version until an operator *finalizes* an
//! upgrade, so until then every node can go back to the previous build. `CONTRIBUTING.md` says how to add a version.

use std::fmt;
use std::str::FromStr;
#[cfg(feature = "test-hooks")]
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use serde::{Deserialize, Serialize};

/// A cluster version. Each version has all the formats of the versions before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version(pub u32);

impl Version {
    /// Strings, hashes, and everything that a cluster needs to run.
    pub const FIRST: Self = Self(1);
    /// Adds sorted sets and the change feed.
    pub const SECOND: Self = Self(2);
    /// Adds lists, sets and streams. Every node then has the present [layout](Self::LAYOUT).
    pub const THIRD: Self = Self(3);
    /// Not yet released, so its formats may still change. It keeps the layout of version 3, so the upgrade is a rolling one.
    pub const FOURTH: Self = Self(4);

    /// The version that last changed the layout of the placement, of a data directory and of peer messages. A node
    /// converts its directory to this layout when it starts, whatever the cluster's version, so no build from before
    /// this version can open the directory again.
    pub const LAYOUT: Self = Self::THIRD;

    /// What a cluster gains by going from this version to `later`, for an operator to read.
    pub fn features_until(self, later: Self) -> Vec<&'static str> {
        let added = FEATURES.iter().filter(|(version, _)| self < *version && *version <= later);
        added.map(|(_, feature)| *feature).collect()
    }
}

const FEATURES: &[(Version, &str)] = &[
    (Version::SECOND, "sorted sets and geo commands"),
    (Version::SECOND, "the change feed (feed.keep)"),
    (Version::THIRD, "lists, sets and streams"),
    (Version::THIRD, "expiry of hash fields"),
    (Version::THIRD, "durable keys"),
    (Version::THIRD, "balancing by load"),
    (Version::THIRD, "rolling upgrades to later builds"),
    (Version::FOURTH, "the refusal of a scan or a feed that could miss half of a split shard"),
    (Version::FOURTH, "fewer needless reports of a loss after a leader stops"),
    (Version::FOURTH, "incremental checkpoints, for quicker restarts"),
    (Version::FOURTH, "replication over several connections to a peer"),
    (Version::FOURTH, "standbys, which `edkv import --replace` and `--delete` need"),
    (Version::FOURTH, "reboots during an outage (`edkv node prepare-reboot`, and volume_rollbacks)"),
    (Version::FOURTH, "an archive, and restores to any moment"),
    (Version::FOURTH, "a reserve of memory for durable keys"),
    (Version::FOURTH, "writes that are safe to repeat (ED.ONCE)"),
    (Version::FOURTH, "sick nodes that step aside"),
];

/// A range of cluster versions, written `1-2`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Versions {
    /// The first version in the range.
    pub oldest: Version,
    /// The last version in the range.
    pub newest: Version,
}

const NEWEST: Version = Version::FOURTH;

/// Only [`Versions::pretend`] changes this.
#[cfg(feature = "test-hooks")]
static PRETENDED: AtomicU32 = AtomicU32::new(NEWEST.0);

impl Versions {
    /// The versions that this build can run.
    #[inline]
    pub fn of_build() -> Self {
        #[cfg(not(feature = "test-hooks"))]
        let newest = NEWEST;
        #[cfg(feature = "test-hooks")]
        let newest = Version(PRETENDED.load(Relaxed));
        Self { oldest: Version::FIRST, newest }
    }

    /// Makes this process act as a build that has no version after `newest`. Tests of upgrades use it as the old build.
    #[cfg(feature = "test-hooks")]
    pub fn pretend(newest: Version) {
        PRETENDED.fetch_min(newest.0, Relaxed);
    }

    /// The versions at which a node of this build can work with a peer, once the node knows that its cluster has
    /// reached `version`.
    pub fn since(version: Version) -> Self {
        Self { oldest: version, ..Self::of_build() }
    }

    /// Whether some version is in both ranges.
    pub fn overlaps(self, other: Self) -> bool {
        self.oldest.max(other.oldest) <= self.newest.min(other.newest)
    }
}

/// Something has a version that this build cannot run. The data is not damaged, and must be left as it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unsupported {
    /// The version is after this build's range.
    #[error("it is of cluster version {0}, and this build reads up to version {newest}; run a newer edkv", newest = Versions::of_build().newest)]
    Newer(Version),
    /// The version is before this build's range.
    #[error("it is of cluster version {0}, which this build no longer reads; upgrade one release at a time")]
    Older(Version),
}

impl Version {
    /// Fails unless this build can run this version.
    #[inline]
    pub fn check(self) -> Result<(), Unsupported> {
        match Versions::of_build() {
            Versions { newest, .. } if self > newest => Err(Unsupported::Newer(self)),
            Versions { oldest, .. } if self < oldest => Err(Unsupported::Older(self)),
            _ => Ok(()),
        }
    }
}

impl fmt::Display for Version {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl FromStr for Version {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.parse().map(Self)
    }
}

impl fmt::Display for Versions {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.oldest, self.newest)
    }
}

impl FromStr for Versions {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (oldest, newest) = text.split_once('-').unwrap_or((text, text));
        Ok(Self { oldest: oldest.parse()?, newest: newest.parse()? })
    }
}
