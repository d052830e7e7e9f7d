//! How a node becomes a member of a cluster. This module uses no sockets or clocks, and reaches files only through
//! [`Disk`], so the simulator runs all of it.
//!
//! ```text
//!              Claim             Keys, Create             Seal, or one member's reply
//!    Empty ───────────▶ Claimed ─────────────▶ Created ───────────────────────────────▶ Sealed
//!     │ ▲                  │                      │                                       ▲
//!     │ └──────────────────┴────── Release ───────┘                                       │
//!     └──────────────────── Join, or replies from a majority of the members ──────────────┘
//! ```
//!
//! A *sealed* node belongs to its cluster permanently, and only a sealed node runs replicas. [`Init`] is the side of
//! `edkv init`, and [`Newcomer`] is the node's side. A node that is sealed without the `Created` stage holds no data,
//! so its replicas count as lost until a leader fills them. [`admit`] decides which callers a sealed node accepts as
//! peers.

mod files;
mod init;
mod loader;
mod members;
mod migration;
mod newcomer;
mod resharder;
mod watchwords;

use std::sync::Arc;
use std::{fmt, io};

use edkv_cluster::{ClusterId, Placement};
use edkv_log::{Disk, Log, Owner, Recovered};
use edkv_wire::{Unsupported, Version};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

pub(crate) use self::files::save_adoption;
pub use self::files::{
    damaged_files, load_hint, load_hint_despite_bad_sector, load_placement, placement_files, save_hint, save_placement,
};
pub use self::init::{Init, Outcome, Step};
pub use self::members::{
    Admission, Answer, ENOUGH_ANSWERS, Shortfall, admit, has_heard_a_quorum, is_in_touch, later_placement, needed_of,
};
pub use self::migration::{open_migrated, stored_group};
pub use self::newcomer::{Handling, Newcomer};
pub use self::resharder::{KeyStream, Resharder};
pub use self::watchwords::{Watchword, Watchwords};

/// A node's bootstrap stage. Also the reply to every [`Request`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// The data directory is empty.
    Empty {
        /// Changes whenever the node starts or is released, which invalidates earlier requests.
        token: u64,
        /// The newest cluster version that the node's build has.
        newest: Version,
    },
    /// An init has reserved the node.
    Claimed(Claim),
    /// The node's first replicas are on its disk.
    Created(Claim),
    /// The node is a member of this cluster for as long as its data directory exists, or of one that is refounded from it.
    Sealed(ClusterId),
    /// The data directory has a log, but has lost both files that hold the placement. No init may claim the node.
    Unidentified,
    /// Like [`Empty`](Self::Empty), but the directory [has belonged to a cluster](Volume::was_sealed). Its volume may
    /// only be unmounted, so no init claims the node, except for a restore.
    Emptied {
        /// As in [`Empty`](Self::Empty).
        token: u64,
        /// As in [`Empty`](Self::Empty).
        newest: Version,
    },
}

/// Identifies an unfinished init.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    /// The id of the cluster being created.
    pub id: ClusterId,
    /// A checksum of the cluster file's contents.
    pub file: u32,
    /// A checksum of the backup being restored, if any.
    pub backup: Option<u32>,
    /// The version at which the cluster will start.
    pub version: Version,
}

/// A request to a node, sent as `ED.INIT`. A request that does not fit the node's stage does nothing, so duplicates and
/// late requests are safe.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// Only asks for the stage.
    Describe,
    /// Reserves the node for a new cluster.
    Claim {
        /// The stage in which the node must still be.
        seen: Stage,
        /// The claiming init.
        claim: Claim,
        /// The cluster's first placement.
        placement: Arc<Placement>,
    },
    /// Keys from a backup. They count only once the node is `Created`.
    Keys {
        /// The cluster that claimed the node.
        id: ClusterId,
        /// Which of the backup's files the keys are from.
        stream: u32,
        /// The sequence number of this request in its stream, from zero.
        number: u64,
        /// Chunks of keys, each with its shard.
        chunks: Vec<(u32, ByteBuf)>,
    },
    /// Writes the node's first replicas.
    Create {
        /// The cluster that claimed the node.
        id: ClusterId,
        /// The number of [`Request::Keys`] that the node must have received.
        keys: u64,
    },
    /// Seals the node. Sent once every node of this cluster is `Created`.
    Seal(ClusterId),
    /// Undoes the claim of this cluster, unless the node is sealed.
    Release(ClusterId),
    /// Makes an empty node a member of an existing cluster, on an operator's authority.
    Join {
        /// The stage in which the node must still be.
        seen: Stage,
        /// A placement that lists the node.
        placement: Arc<Placement>,
    },
}

/// A node's data directory, which may not exist yet.
pub trait Volume {
    /// Opens the directory. If the directory is missing, creates it if `create`, and otherwise fails with `NotFound`.
    fn disk(&self, create: bool) -> io::Result<Arc<dyn Disk>>;
    /// Opens the log and its freshness marker.
    fn open_log(&self, owner: &Owner) -> edkv_log::Result<(Log, Recovered)>;
    /// Whether something outside the directory shows that a sealed node has run on it.
    fn was_sealed(&self) -> bool;
}

/// A bootstrap failure that retrying will not fix.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The data directory cannot be used.
    #[error(transparent)]
    Disk(#[from] edkv_log::Error),
    /// The data directory belongs to another node or another cluster.
    #[error("the data directory belongs to {0}: give this node its own, or start it as the node that it was")]
    WrongOwner(String),
    /// The request is for some other node, or is malformed.
    #[error("{0}")]
    BadRequest(String),
    /// This build cannot run in the cluster.
    #[error("cannot join the cluster: {0}")]
    Unsupported(#[from] Unsupported),
    /// The cluster's members agree that the node has been removed.
    #[error("node {0} has been removed from the cluster; to use its machine again, add it under a new id")]
    Removed(String),
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        Self::Disk(error.into())
    }
}

impl Stage {
    /// The unfinished init that has claimed the node, if any.
    pub fn claim(self) -> Option<Claim> {
        match self {
            Self::Claimed(claim) | Self::Created(claim) => Some(claim),
            Self::Empty { .. } | Self::Emptied { .. } | Self::Sealed(_) | Self::Unidentified => None,
        }
    }

    /// A cluster version that the node is known to have, if an init may claim the node.
    fn version(self) -> Option<Version> {
        match self {
            Self::Empty { newest, .. } | Self::Emptied { newest, .. } => Some(newest),
            _ => self.claim().map(|claim| claim.version),
        }
    }

    /// Whether the data directory is empty, whatever it may have held.
    pub fn is_empty(self) -> bool {
        matches!(self, Self::Empty { .. } | Self::Emptied { .. })
    }

    /// The cluster that the node belongs to, or is claimed for.
    pub fn cluster_id(self) -> Option<ClusterId> {
        if let Self::Sealed(id) = self { Some(id) } else { self.claim().map(|claim| claim.id) }
    }
}

impl fmt::Display for Stage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Empty { .. } | Self::Emptied { .. } => f.write_str("empty"),
            Self::Claimed(claim) => write!(f, "claimed for cluster {}", claim.id),
            Self::Created(claim) => write!(f, "created for cluster {}", claim.id),
            Self::Sealed(id) => write!(f, "sealed in cluster {id}"),
            Self::Unidentified => f.write_str("of no known cluster"),
        }
    }
}

/// The owner that is recorded in the log and the freshness marker of node `number`.
pub fn owner(placement: &Placement, number: u32) -> Owner {
    Owner { cluster: format!("{} {}", placement.name, placement.first_id()), node: number }
}
