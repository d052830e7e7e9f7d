//! Why a node could not start, or had to stop.

use edkv_core::bootstrap::{self};
use edkv_core::replica::RecoveryError;
use std::io;
use std::path::PathBuf;

/// Why a node could not start, or had to stop.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The placement in its data directory does not list it.
    #[error("the data directory belongs to a cluster that has no node {0:?}")]
    UnknownNode(String),
    /// It is no longer part of the cluster.
    #[error("node {0} has been removed from the cluster; to use its machine again, add it under a new id")]
    Removed(String),
    /// It has new addresses, and another process with its id still answers at the old.
    #[error("node {0} of this cluster is running at {1}; stop it first, or to copy a cluster use `edkv init --from`")]
    RunningElsewhere(String, String),
    /// One of its addresses cannot be used.
    #[error("cannot listen on the {0} address {1}: {2}; it must be this machine's and free, or else pass --listen-{0}")]
    Listen(&'static str, String, io::Error),
    /// Its peer certificate is not for its cluster.
    #[error("the peer certificate is for a node of the cluster {0:?}, and this one is of {1:?}")]
    OtherCluster(String, String),
    /// Strangers could reach one of its addresses.
    #[error("the {0} address {1} is beyond loopback, and would be open to strangers; pass {2}, or else --insecure")]
    Exposed(&'static str, String, &'static str),
    /// Its data directory cannot be used.
    #[error("cannot use the data directory {0}: {1}")]
    Open(PathBuf, bootstrap::Error),
    /// A shard cannot be rebuilt from the data directory.
    #[error("cannot recover shard {0}: {1}; move the data directory away to rebuild this node from its peers")]
    Recover(u32, RecoveryError),
    /// The disk failed. Nothing was confirmed that rests on the failed write.
    #[error("stopping, because the disk cannot be written: {0}; mend or replace it, and start the node again")]
    Disk(edkv_log::Error),
    /// It was told to stop, and could not get a majority to confirm all that it had acknowledged.
    #[error("stopped with {0} acknowledged writes that no majority confirmed; start the node again, and sync")]
    Unconfirmed(u64),
    /// The operating system refused something else.
    #[error(transparent)]
    Io(#[from] io::Error),
}
