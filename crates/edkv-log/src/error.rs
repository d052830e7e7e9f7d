//! The log's errors. Damage found by [`open`](crate::open()) is not an error: `open` repairs and reports the damage.

use std::io;

use crate::Owner;

/// The result of this crate's calls.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a data directory cannot be opened, or can no longer be used.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// An I/O error.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// Another process has the directory open.
    #[error("the data directory is locked by another process: stop that one, or give this node its own directory")]
    Locked,
    /// The directory was made by another node.
    #[error(
        "the data directory belongs to {found}, not to {expected}: give this node its own directory, or if this is \
         it, the id and the cluster file that it was made with"
    )]
    WrongOwner {
        /// The owner that the directory records.
        found: Owner,
        /// The node that tried to open the directory.
        expected: Owner,
    },
    /// A file of the directory, or its freshness marker, was written by a later release.
    #[error("a file is of cluster version {0}, whose files this build cannot read; run a newer edkv")]
    NewerFormat(u32),
    /// An intact frame of the log has an entry that only a later release writes.
    #[error("the log has an entry of kind {0}, which is unknown to this build; run a newer edkv")]
    UnknownEntry(u8),
    /// A checkpoint or a segment fails its checksum.
    #[error("{0} is damaged")]
    Damaged(String),
    /// An earlier write failed, so the contents of the disk are unknown. Or the log has been closed.
    #[error("the log takes no more writes, because an earlier one failed")]
    Poisoned,
}

impl Error {
    /// Whether a write found no space, even in the reserve. Such a write did no harm, and may be retried. A failed
    /// flush never counts as a full disk.
    pub fn is_disk_full(&self) -> bool {
        matches!(self, Error::Io(error) if error.kind() == io::ErrorKind::StorageFull)
    }
}
