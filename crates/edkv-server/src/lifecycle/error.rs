//! The errors of [`serve`](crate::serve) and [`inspect`](fn@crate::inspect).

use edkv_core::bootstrap::{self};
use edkv_core::replica::RecoveryError;
use std::io;
use std::path::PathBuf;

/// Why a node could not start, or had to stop.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The placement in the data directory does not list this node.
    #[error("the data directory belongs to a cluster that has no node {0:?}")]
    UnknownNode(String),
    /// The node has been removed from the cluster.
    #[error("node {0} has been removed from the cluster; to use its machine again, add it under a new id")]
    Removed(String),
    /// The node has new addresses, but a process with the same id still answers at the old peer address.
    #[error("node {0} of this cluster is running at {1}; stop it first, or to copy a cluster use `edkv init --from`")]
    RunningElsewhere(String, String),
    /// The node learned only after its start that it had been given new addresses.
    #[error("node {0} was given new addresses while it was down; start it again, to listen on them")]
    NewAddresses(String),
    /// This witness has seen more of the node's log than the disk has. The next start is a known loss.
    #[error(
        "node {0} has heard of writes that the data directory lacks: the disk or the machine has gone back in time"
    )]
    Accused(String),
    /// The boot clock has fallen this far behind that peer's. The next start counts as a reboot.
    #[error("this machine has lost {1:.1?} by the clock of node {0}, so it may have been restored from a snapshot")]
    LostTime(String, std::time::Duration),
    /// The node would have started again by itself, after SIGTERM or SIGINT.
    #[error("the node was told to stop, so it exits instead; its last writes may be lost")]
    ToldToStop,
    /// An empty node with a certificate has been given no node to believe.
    #[error("with peer certificates, --join must name the nodes to believe: pass --join ID=HOST:PORT,ID=HOST:PORT")]
    UnnamedSeeds,
    /// The machine could not remember its cluster through a reboot.
    #[error(
        "cannot keep the member file in {0}: {1}. After a reboot, an unmounted volume would pass for a new node's. Name \
         a writable directory on another volume with --state-dir or EDKV_STATE_DIR, or put the `id` line in the cluster file"
    )]
    StateDir(PathBuf, io::Error),
    /// The VMClock device cannot be watched.
    #[error("cannot use --vmclock {0}: {1}")]
    VmClock(PathBuf, io::Error),
    /// An address cannot be bound.
    #[error("cannot listen on the {0} address {1}: {2}; it must be this machine's and free, or else pass --listen-{0}")]
    Listen(&'static str, String, io::Error),
    /// The peer certificate is for another cluster.
    #[error("the peer certificate is for a node of the cluster {0:?}, and this one is of {1:?}")]
    OtherCluster(String, String),
    /// An address beyond loopback would accept unauthenticated connections.
    #[error(
        "the {0} address {1} is beyond loopback, and would accept anybody without authentication; pass {2}, or else --insecure"
    )]
    Exposed(&'static str, String, &'static str),
    /// An address beyond loopback would take passwords without TLS.
    #[error(
        "the {0} address {1} is beyond loopback, and passwords would cross the network in clear text; pass --tls-cert \
         and --tls-key, or to go on without TLS, pass --plaintext-clients or set EDKV_PLAINTEXT_CLIENTS=true"
    )]
    ClearText(&'static str, String),
    /// The data directory cannot be used.
    #[error("cannot use the data directory {0}: {1}")]
    Open(PathBuf, bootstrap::Error),
    /// A shard cannot be rebuilt from the data directory.
    #[error(
        "cannot recover shard {0}: {1}. If the other nodes serve every shard, move the data directory away to rebuild \
         this node from them"
    )]
    Recover(u32, RecoveryError),
    /// The node has met something that only a newer build can read.
    #[error("{0}. Nothing is damaged, so keep the data directory as it is")]
    Unreadable(String),
    /// A write to the disk failed. Nothing that depends on that write was confirmed.
    #[error("stopping, because the disk cannot be written: {0}; mend or replace it, and start the node again")]
    Disk(edkv_log::Error),
    /// At shutdown, no majority had confirmed this many acknowledged writes.
    #[error("stopped with {0} acknowledged writes that no majority confirmed; start the node again, and sync")]
    Unconfirmed(u64),
    /// Any other error from the operating system.
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl Error {
    /// Why `shard` cannot be rebuilt from the data directory. Data of a newer build is not damage.
    pub(super) fn of_shard(shard: u32, error: RecoveryError) -> Self {
        match error.is_from_newer_build() {
            true => Self::Unreadable(format!("cannot recover shard {shard}: {error}")),
            false => Self::Recover(shard, error),
        }
    }
}
