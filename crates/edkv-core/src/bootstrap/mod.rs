//! How a node comes to belong to a cluster. Nothing here opens a socket or reads a clock, and files are reached only
//! through [`Disk`], so the simulator runs all of it.
//!
//! ```text
//!              Claim             Keys, Create              Seal, or one member's word
//!    Empty ───────────▶ Claimed ─────────────▶ Created ───────────────────────────────▶ Sealed
//!     │ ▲                  │                      │                                       ▲
//!     │ └──────────────────┴────── Release ───────┘                                       │
//!     └──────────────────── Join, or the word of a majority of the members ───────────────┘
//! ```
//!
//! Only a sealed node runs replicas. [`Init`] decides what `edkv init` asks of the nodes, and [`Newcomer`] what a node
//! does about it. A node that is sealed without having been created holds nothing, so its replicas count as lost until a
//! leader has filled them. [`admit`] decides which callers a sealed node takes for peers.

mod files;
mod init;
mod members;
mod newcomer;
mod resharder;

use std::sync::Arc;
use std::{fmt, io};

use edkv_cluster::{ClusterId, Placement};
use edkv_log::{Disk, Log, Owner, Recovered};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

pub use self::files::{load_placement, save_placement};
pub use self::init::{Init, Outcome, Step};
pub use self::members::{Admission, Answer, ENOUGH_ANSWERS, Shortfall, admit, is_in_touch};
pub use self::newcomer::Newcomer;
pub use self::resharder::Resharder;

/// How far a node has got. It is the reply to every [`Request`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// Its data directory holds nothing.
    Empty {
        /// New whenever the node starts or is released, so that no request from before then can take effect.
        token: u64,
    },
    /// An init has reserved it.
    Claimed(Claim),
    /// Its first replicas are on its disk.
    Created(Claim),
    /// It is a member of this cluster, for as long as its data directory lasts.
    Sealed(ClusterId),
    /// Its data directory has a log, but has lost both files that hold the placement. No init may touch it.
    Unidentified,
}

/// An init that has not finished.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    /// The cluster that it is making.
    pub id: ClusterId,
    /// A checksum of what its cluster file says.
    pub file: u32,
    /// A checksum of the backup that it restores, if any.
    pub backup: Option<u32>,
}

/// What a node is asked, as `ED.INIT`. One that does not fit the node's stage does nothing, so any may be repeated or late.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// Changes nothing.
    Describe,
    /// Reserves the node for a new cluster.
    Claim {
        /// The stage in which the node must still be.
        seen: Stage,
        /// The init.
        claim: Claim,
        /// The cluster's first placement.
        placement: Arc<Placement>,
    },
    /// Some keys of a backup, which the node keeps in memory until it is told to create.
    Keys {
        /// The cluster that has claimed it.
        id: ClusterId,
        /// How many of these requests come before this one.
        number: u64,
        /// Chunks, each with its shard.
        chunks: Vec<(u32, ByteBuf)>,
    },
    /// Writes the node's first replicas.
    Create {
        /// The cluster that has claimed it.
        id: ClusterId,
        /// How many [`Request::Keys`] it must have had.
        keys: u64,
    },
    /// Says that every node of this cluster has been created.
    Seal(ClusterId),
    /// Undoes the claim of this cluster, unless the node is sealed.
    Release(ClusterId),
    /// Makes an empty node a member of a cluster that exists, on an operator's word.
    Join {
        /// The stage in which the node must still be.
        seen: Stage,
        /// A placement that lists the node.
        placement: Arc<Placement>,
    },
}

/// A node's data directory, which may not exist yet.
pub trait Volume {
    /// The directory. If it is missing, this makes it only if `create`, and otherwise fails with `NotFound`.
    fn disk(&self, create: bool) -> io::Result<Arc<dyn Disk>>;
    /// Opens the log in it, with its freshness marker.
    fn open_log(&self, owner: &Owner) -> edkv_log::Result<(Log, Recovered)>;
}

/// Why a node cannot do as it was asked, and will not be able to later.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The data directory cannot be used.
    #[error(transparent)]
    Disk(#[from] edkv_log::Error),
    /// The data directory is another node's, or another cluster's.
    #[error("the data directory belongs to {0}: give this node its own, or start it as the node that it was")]
    WrongOwner(String),
    /// The request is for some other node, or is malformed.
    #[error("{0}")]
    BadRequest(String),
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
    /// The init that holds the node, unless that has finished.
    pub fn claim(self) -> Option<Claim> {
        match self {
            Self::Claimed(claim) | Self::Created(claim) => Some(claim),
            Self::Empty { .. } | Self::Sealed(_) | Self::Unidentified => None,
        }
    }

    /// The cluster that the node belongs to, or is about to.
    pub fn cluster_id(self) -> Option<ClusterId> {
        if let Self::Sealed(id) = self { Some(id) } else { self.claim().map(|claim| claim.id) }
    }
}

impl fmt::Display for Stage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Empty { .. } => f.write_str("empty"),
            Self::Claimed(claim) => write!(f, "claimed for cluster {}", claim.id),
            Self::Created(claim) => write!(f, "created for cluster {}", claim.id),
            Self::Sealed(id) => write!(f, "sealed in cluster {id}"),
            Self::Unidentified => f.write_str("of no known cluster"),
        }
    }
}

/// What the log and the freshness marker of node `number` are marked with.
pub fn owner(placement: &Placement, number: u32) -> Owner {
    Owner { cluster: format!("{} {}", placement.name, placement.cluster_id), node: number }
}
