//! What can go wrong. Damage that [`open`](crate::open()) finds is not here: it is repaired and reported instead.

use std::io;

use crate::Owner;
use crate::file_header::FORMAT;

/// The result of this crate's calls.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a data directory cannot be used, or can be used no longer.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The disk refused or failed.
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
        /// Whom the directory names.
        found: Owner,
        /// Who tried to open it.
        expected: Owner,
    },
    /// The directory was written by a later release.
    #[error("the data directory has format {0}, and this build reads only format {FORMAT}: run a newer edkv")]
    NewerFormat(u32),
    /// A checkpoint does not verify.
    #[error("{0} is damaged")]
    Damaged(String),
    /// An earlier write failed, so nobody knows what the disk holds.
    #[error("the log takes no more writes, because an earlier one failed")]
    Poisoned,
}

impl Error {
    /// Whether a write found no room, even in the reserve. That did no harm, and may be tried again. A failed flush is
    /// never such an error.
    pub fn is_disk_full(&self) -> bool {
        matches!(self, Error::Io(error) if error.kind() == io::ErrorKind::StorageFull)
    }
}
