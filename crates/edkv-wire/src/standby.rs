//! Who may write to a shard: its clients, the one source that it follows, or nobody.
//!
//! The placement and every shard's log store these types. Give an enum a new variant at its end, and change no struct.

use std::fmt;
use std::num::{NonZeroU64, ParseIntError};
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// The random name of one *reign*, which is a cluster's time as primary, or of one *link*, which is its time as the standby
/// of one source. It is written in hexadecimal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct RoleId(pub NonZeroU64);

/// Whose writes a shard takes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// Those of every connection that names no link.
    #[default]
    Primary,
    /// Nobody's. A shard stops between two other roles, and after a recovery.
    Stopped,
    /// Only those of its link. The shard is part of a *standby*.
    Following(Source),
    /// Nobody's, and no key expires. A primary ends for a planned switchover, and keeps its reign's id meanwhile.
    Ended,
}

/// What a standby follows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Source {
    /// `edkv import`, which writes by ordinary commands on connections that name the link.
    Import,
    /// Another edkv cluster, whose committed entries the nodes' relays fetch. No connection may write.
    Cluster,
    /// One moment of an archive, which `edkv follow --until` hands to the leaders. No connection may write.
    Archive,
}

/// A role, as the placement orders it and a shard logs it. A cluster that has always been a primary has none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RoleOrder {
    /// One more than the placement version that gave the order. Of two orders, the one with the higher version holds.
    pub version: u64,
    /// The role.
    pub role: Role,
    /// The reign of a primary, the link of a standby, or whichever of those a stopped shard has stopped for.
    pub id: RoleId,
    /// The history with which every shard of the cluster began.
    pub first_history: RoleId,
}

/// What the leader of a shard says of its copy of another cluster's shard. It is only ever sent as JSON.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct CopyStatus {
    /// The source's position that the keys reflect. `None` until the first copy is whole.
    pub position: Option<crate::Receipt>,
    /// The keys have all that was durable in the source this long ago. Without a position, how long this leader has waited.
    pub lag_ms: u64,
    /// The bytes of a snapshot that has arrived so far.
    pub staged_bytes: u64,
    /// Why the shard does not follow just now.
    pub problem: Option<String>,
}

/// What the leader of a primary's shard says of its standby. It is only ever sent as JSON.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct StandbyStatus {
    /// Whether the shard confirms nothing without the standby, as under `durability remote`.
    pub is_needed: bool,
    /// Whether the standby has just asked, and has acked a whole copy and the rule for durable keys.
    pub is_ready: bool,
    /// Whether the reply to a write waits for the standby's ack.
    pub is_awaited: bool,
}

impl crate::Receipt {
    /// Whether this is the position of a copy that shows a moment of an archive. Its index is then the moment's Unix
    /// millisecond. No leader has epoch 0.
    pub fn is_of_archive(&self) -> bool {
        self.epoch == 0
    }
}

impl RoleId {
    /// The id for a random number.
    pub fn from_entropy(number: u64) -> Self {
        Self(NonZeroU64::new(number).unwrap_or(NonZeroU64::MIN))
    }

    /// The reign that a [next link](RoleOrder::next_link) follows, and the other way round.
    pub fn twin(self) -> Self {
        Self::from_entropy(!self.0.get())
    }

    /// The position of a shard that has [ended](Role::Ended) for this link. It stands for the start of the next reign.
    pub fn start_of_reign(self) -> crate::Receipt {
        crate::Receipt { history: self.0.get(), shard: 0, epoch: u64::MAX, index: 0 }
    }
}

impl Role {
    /// The role of a cluster that `edkv import` may change in any way.
    pub const IMPORTING: Self = Self::Following(Source::Import);

    /// The role of a cluster that copies another.
    pub const COPYING: Self = Self::Following(Source::Cluster);

    /// The role of a cluster that shows a moment of an archive.
    pub const RESTORING: Self = Self::Following(Source::Archive);

    /// The role under `order`.
    pub fn under(order: Option<RoleOrder>) -> Self {
        order.map_or(Self::Primary, |order| order.role)
    }

    /// Whether only relayed entries change the keys.
    pub fn is_copy(self) -> bool {
        matches!(self, Self::COPYING | Self::RESTORING)
    }

    /// The word for the role in replies and metrics.
    pub fn name(self) -> &'static str {
        match self {
            Self::Primary => "primary",
            Self::Stopped | Self::Ended => "stopped",
            Self::Following(_) => "following",
        }
    }
}

impl RoleOrder {
    /// The version of `order`, which is 0 if there is none.
    pub fn version_of(order: Option<Self>) -> u64 {
        order.map_or(0, |order| order.version)
    }

    /// If the cluster has [ended](Role::Ended): the link by which it will follow its successor.
    pub fn next_link(&self) -> Option<RoleId> {
        let mixed = self.id.0.get().rotate_left(17) ^ self.version.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (self.role == Role::Ended).then(|| RoleId::from_entropy(mixed))
    }

    /// The bits by which the history in a receipt differs from the shard's own. The first history then shows as [`Self::id`],
    /// and the histories of recoveries stay distinct.
    pub fn history_mask(&self) -> u64 {
        self.id.0.get() ^ self.first_history.0.get()
    }
}

impl fmt::Display for RoleId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl FromStr for RoleId {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        u64::from_str_radix(text, 16)?.to_string().parse().map(Self)
    }
}

impl From<RoleId> for String {
    fn from(id: RoleId) -> Self {
        id.to_string()
    }
}

impl TryFrom<String> for RoleId {
    type Error = ParseIntError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}
