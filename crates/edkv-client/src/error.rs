//! Errors, sorted by what the caller may assume.

use std::fmt;
use std::sync::Arc;

use edkv_wire::{ErrorReply, Loss, NodeInfo, Receipt};

/// Why a call failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// A write was certainly not applied; a read, sync or fate got no answer. It is safe to try again.
    #[error("shard {shard} is unavailable, and nothing was changed: {cause}")]
    Unavailable {
        /// The shard that the call was for.
        shard: u32,
        /// What stood in the way.
        cause: Cause,
    },
    /// A write may have been applied, or may yet be. The client will never send it again.
    #[error("a write to shard {shard} may or may not have been applied: {cause}")]
    Unknown {
        /// The shard that the write was for.
        shard: u32,
        /// Why there is no telling.
        cause: Cause,
    },
    /// A failover may have erased something that the call covered. Asking again fails again.
    #[error(transparent)]
    Lost(Box<Lost>),
    /// The request cannot succeed as it stands. Nothing changed.
    #[error(transparent)]
    Rejected(ErrorReply),
    /// No seed answered [`Client::connect`](crate::Client::connect).
    #[error("cannot reach the cluster: {0}")]
    Connect(String),
}

impl Error {
    pub(crate) fn rejected(words: String) -> Self {
        Self::Rejected(ErrorReply::Err(words.into()))
    }

    pub(crate) fn no_such_shard(shard: u32) -> Self {
        Self::rejected(format!("this cluster has no shard {shard}"))
    }
}

/// What lies behind [`Error::Unavailable`] or [`Error::Unknown`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Cause {
    /// No leader could be reached before the timeout.
    #[error("no leader could be reached in time")]
    NoLeader,
    /// The shard has a leader, by the word of another replica, but this client's own network does not reach it.
    #[error(
        "{} says that the leader {} is up, but this client cannot reach it at {}: {why}",
        named_by.id, leader.id, leader.address
    )]
    Unreachable {
        /// The leader, with the address that it advertises.
        leader: Arc<NodeInfo>,
        /// The replica that named it.
        named_by: Arc<NodeInfo>,
        /// What came of dialling it.
        why: String,
    },
    /// The last thing that a node said about it.
    #[error("the node said \"{0}\"")]
    Node(ErrorReply),
    /// The connection ended before the reply came.
    #[error("the connection ended: {0}")]
    Disconnected(String),
    /// The shard's unanswered calls already take [`backlog_bytes`](crate::Options::backlog_bytes).
    #[error("too many calls are waiting for it")]
    Backlog,
    /// It was refused, but a later write to the same key was not. Sent again, it would have undone or read that one.
    #[error("it was refused, and a later write to the same key overtook it")]
    Overtaken,
    /// The runtime on which the client was connected has shut down.
    #[error("the client's runtime has shut down")]
    Closed,
}

/// What a failover did.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub struct Lost {
    /// The first cut on each shard that had one. Never empty.
    pub losses: Vec<Loss>,
    /// From a scope: its operations since its last successful sync, oldest first.
    pub operations: Vec<Operation>,
    /// Whether there were too many operations to remember, so that the oldest are missing from the list.
    /// [`Client::fate`](crate::Client::fate) can still judge their receipts.
    pub truncated: bool,
}

impl From<Loss> for Error {
    fn from(loss: Loss) -> Self {
        Self::Lost(Box::new(Lost { losses: vec![loss], operations: Vec::new(), truncated: false }))
    }
}

impl fmt::Display for Lost {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.losses.iter().map(Loss::to_string).collect::<Vec<_>>().join("; "))?;
        if !self.operations.is_empty() {
            let survivors = self.operations.iter().filter(|operation| operation.survived == Some(true)).count();
            write!(f, " ({survivors} of the scope's last {} operations are known to be safe)", self.operations.len())?;
        }
        Ok(())
    }
}

/// A read or write that a scope made, or a receipt that it adopted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Operation {
    /// Its key. An adopted receipt has none.
    pub key: Option<Vec<u8>>,
    /// Its receipt.
    pub receipt: Receipt,
    /// Whether it is durable or lost; `None` if its shard has given no verdict.
    pub survived: Option<bool>,
}
